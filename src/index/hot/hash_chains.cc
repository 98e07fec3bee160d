#include "index/hot/hash_chains.h"

#include <array>
#include <random>

namespace kestrel::hot {

const std::uint64_t kProcessHashSeed = [] {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}();

HashChains::HashChains(std::size_t max_item_count)
    : heads_(max_item_count / kItemsPerBucket + 1), links_(max_item_count) {
  reserve_items(0);
}

void HashChains::reserve_items(std::size_t item_count) {
  heads_.resize(item_count / kItemsPerBucket + 1);
}

void HashChains::add_item(std::uint64_t hash,
                          absl::FunctionRef<std::uint64_t(std::uint32_t)> get_hash) {
  const std::uint32_t item = links_.size();
  links_.resize(item + 1);
  link_item(item, hash);
  if (item >= first_item_ + heads_.size() * kItemsPerBucket) split_next_bucket(get_hash);
}

// A reader that is at an unlinked item continues through its link, which stays.
void HashChains::unlink_items(std::uint64_t hash,
                              absl::FunctionRef<bool(std::uint32_t)> is_removed) {
  std::atomic<std::uint32_t>* tail = &heads_[get_bucket(hash, heads_.size())];
  for (std::uint32_t link = *tail; is_present(link, first_item_); link = *tail) {
    if (is_removed(get_item(link))) {
      tail->store(links_[get_item(link)], std::memory_order_release);
    } else {
      tail = &links_[get_item(link)];
    }
  }
}

void HashChains::rehash_items(absl::FunctionRef<std::uint64_t(std::uint32_t)> get_hash) {
  for (auto& head : std::span(heads_.data(), heads_.size()))
    head.store(0, std::memory_order_relaxed);
  std::array<std::uint64_t, 64> hashes;
  for (std::uint32_t first = 0; first < links_.size(); first += hashes.size()) {
    const std::size_t count = std::min(hashes.size(), links_.size() - first);
    for (std::uint32_t rank = 0; rank < count; ++rank) hashes[rank] = get_hash(first + rank);
    for (std::uint32_t rank = 0; rank < count; ++rank) prefetch_bucket(hashes[rank]);
    for (std::uint32_t rank = 0; rank < count; ++rank) link_item(first + rank, hashes[rank]);
  }
}

void HashChains::link_item(std::uint32_t item, std::uint64_t hash) {
  std::atomic<std::uint32_t>& head = heads_[get_bucket(hash, heads_.size())];
  links_[item].store(head.load(std::memory_order_relaxed), std::memory_order_release);
  head.store(get_tag(hash) << kItemBits | item, std::memory_order_release);
}

void HashChains::prefetch_bucket(std::uint64_t hash) const {
  __builtin_prefetch(&heads_[get_bucket(hash, heads_.size())]);
}

bool HashChains::was_split(std::size_t bucket, std::size_t bucket_count) const {
  const std::size_t announced_count = announced_bucket_count_;
  for (std::size_t added = bucket_count; added < announced_count; ++added) {
    if (added - std::bit_floor(added) == bucket) return true;
  }
  return false;
}

void HashChains::split_next_bucket(absl::FunctionRef<std::uint64_t(std::uint32_t)> get_hash) {
  const std::size_t added = heads_.size();
  const std::size_t split_bit = std::bit_floor(added);
  announced_bucket_count_ = added + 1;
  std::array tails = {&heads_[added - split_bit], &heads_[added]};
  for (std::uint32_t link = *tails[0]; is_present(link, first_item_);
       link = links_[get_item(link)]) {
    auto*& tail = tails[(get_hash(get_item(link)) & split_bit) == 0 ? 0 : 1];
    tail->store(link, std::memory_order_release);
    tail = &links_[get_item(link)];
  }
  for (auto* tail : tails) tail->store(0, std::memory_order_release);
  heads_.resize(added + 1);
}

}  // namespace kestrel::hot

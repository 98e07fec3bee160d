#include "cluster/visibility/filter_resolver.h"

#include <mutex>

namespace kestrel::visibility {
namespace {

// A search waits for at most this many tree updates of a large write.
constexpr std::size_t kWordsPerLock = 256;

void toggle_bits(const SetWord& word, std::span<std::uint64_t> bitmap) {
  bitmap[word.get_index() / 2] ^= std::uint64_t{word.bits} << (word.get_index() % 2 * 32);
}

}  // namespace

void FilterResolver::add_version(LogPosition position, std::shared_ptr<const RuleSet> rules) {
  if (rules == rules_) return;
  std::vector<SetWord> words = compute_difference(rules_ ? *rules_ : RuleSet(), *rules);
  std::unique_lock lock(mutex_);
  const std::size_t word_count = count_merchant_ordinals() / 64 + 1;
  for (std::vector<std::uint64_t>& bitmap : keyless_sets_) bitmap.resize(word_count);
  differences_.push_back({position, std::move(words)});
  Difference& difference = differences_.back();
  for (const SetWord& word : difference.words) {
    toggle_word(word);
    if (++difference.applied_count % kWordsPerLock != 0) continue;
    lock.unlock();
    lock.lock();
  }
  lock.unlock();
  if (!rules_) expire_versions(position);
  rules_ = std::move(rules);
}

void FilterResolver::expire_versions(LogPosition oldest_position) {
  std::vector<Difference> expired_differences;  // Freed after the lock is released.
  const std::lock_guard lock(mutex_);
  while (!differences_.empty() && differences_.front().position <= oldest_position) {
    oldest_position_ = differences_.front().position;
    expired_differences.push_back(std::move(differences_.front()));
    differences_.pop_front();
  }
}

void FilterResolver::toggle_word(const SetWord& word) {
  if (word.get_kind() < kKeylessKindCount) return toggle_bits(word, keyless_sets_[word.get_kind()]);
  const auto [stored, is_new] = keyed_sets_.insert(word);
  if (!is_new && (stored->bits ^= word.bits) == 0) keyed_sets_.erase(stored);
}

void FilterResolver::read_set(SetName name, LogPosition read_position,
                              std::span<std::uint64_t> bitmap) const {
  if (name.kind < kKeylessKindCount) {
    std::ranges::copy(keyless_sets_[name.kind], bitmap.begin());
  } else {
    std::ranges::fill(bitmap, 0);
    const auto end = keyed_sets_.end();
    for (auto word = keyed_sets_.lower_bound(SetWord(name, 0));
         word != end && word->belongs_to(name); ++word) {
      toggle_bits(*word, bitmap);
    }
  }
  for (auto later = differences_.rbegin();
       later != differences_.rend() && later->position > read_position; ++later) {
    const auto applied_words = std::span(later->words).first(later->applied_count);
    for (const SetWord& word : find_set_words(applied_words, name)) toggle_bits(word, bitmap);
  }
}

std::optional<MerchantFilter> FilterResolver::resolve_filter(LogPosition read_position,
                                                             BuyerId buyer_id,
                                                             std::string_view region) const {
  const BuyerSets sets = list_buyer_sets(buyer_id, region);
  thread_local std::array<std::vector<std::uint64_t>, std::tuple_size_v<BuyerSets>> bitmaps;
  {
    const std::shared_lock lock(mutex_);
    if (read_position < oldest_position_) return std::nullopt;
    for (std::size_t index = 0; index < sets.size(); ++index) {
      bitmaps[index].resize(keyless_sets_[0].size());
      read_set(sets[index], read_position, bitmaps[index]);
    }
  }
  const auto& [is_public, is_approved_only, is_excluding, is_approving, is_blocking] = bitmaps;
  std::vector<std::uint64_t> words;
  words.reserve(is_public.size() + 1);
  words.resize(is_public.size());
  for (std::size_t index = 0; index < words.size(); ++index) {
    words[index] = compute_visibility(is_public[index], is_approved_only[index],
                                      is_excluding[index], is_approving[index], is_blocking[index]);
  }
  return MerchantFilter(std::move(words));
}

}  // namespace kestrel::visibility

// A hash multimap from keys to the consecutive items 0, 1, 2, ..., at under 5 bytes per item. It
// stores no keys: the caller supplies hashes and compares the keys of the candidates.
//
// The table grows by linear hashing, one bucket at a time, so no insertion rehashes the table and
// memory is proportional to the item count. One writer at a time adds items, and readers take no
// lock.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/bytes.h"
#include "index/simd/growing_array.h"

namespace kestrel::hot {

// Tables in memory use a random seed, so that no client can choose keys that share a bucket.
// Snapshot files use kStoredHashSeed.
extern const std::uint64_t kProcessHashSeed;
inline constexpr std::uint64_t kStoredHashSeed = 0;

inline std::uint64_t hash_id(std::uint64_t id, std::uint64_t seed = kProcessHashSeed) {
  return mix_bits(id ^ seed);
}

class HashChains {
 public:
  static constexpr int kItemBits = 28;

  // Requires max_item_count <= 2^kItemBits.
  explicit HashChains(std::size_t max_item_count);

  // Avoids the splits for the first `item_count` items. Requires an empty table without readers.
  void reserve_items(std::size_t item_count);
  // Adds the next item. `get_hash` returns the hash of any item, including this one.
  void add_item(std::uint64_t hash, absl::FunctionRef<std::uint64_t(std::uint32_t)> get_hash);
  // Unlinks the items of the bucket of `hash` for which is_removed(item) is true.
  void unlink_items(std::uint64_t hash, absl::FunctionRef<bool(std::uint32_t)> is_removed);
  // These two may overlap the writer. The first hides the items below `first_item`. The second
  // frees them, and requires that every call which began before they were hidden has ended.
  void drop_items(std::uint32_t first_item) { first_item_ = first_item; }
  void release_dropped_items() { links_.release_prefix(first_item_); }

  // Calls visit(item), newest first, until it returns false. The items include all that have
  // `hash`. A concurrent split restarts the sequence, so a reader's `visit` must be idempotent.
  template <typename Visit>
  void visit_candidates(std::uint64_t hash, const Visit& visit) const {
    const std::uint32_t first_item = first_item_;
    std::size_t bucket_count = 0;
    std::size_t bucket = 0;
    do {
      bucket_count = heads_.size();
      bucket = get_bucket(hash, bucket_count);
      for (std::uint32_t link = heads_[bucket]; is_present(link, first_item);
           link = links_[get_item(link)]) {
        if (link >> kItemBits == get_tag(hash) && !visit(get_item(link))) break;
      }
    } while (was_split(bucket, bucket_count));
  }

  std::size_t size() const { return links_.size(); }
  void prefetch_bucket(std::uint64_t hash) const;

  // Links every item again. Calls get_hash(item) once for each, in ascending order. Requires no
  // readers and no dropped items.
  void rehash_items(absl::FunctionRef<std::uint64_t(std::uint32_t)> get_hash);

  template <typename Visit>
  void visit_arrays(const Visit& visit) {
    visit(heads_);
    visit(links_);
  }

 private:
  // A link holds an item in its low bits and the tag of that item's hash. 0 ends a chain.
  // Links always lead to a lower item, so a traversal terminates even during a split.
  static constexpr std::size_t kItemsPerBucket = 6;

  static std::uint32_t get_tag(std::uint64_t hash) {
    return std::max<std::uint32_t>(hash >> (32 + kItemBits), 1);
  }
  static std::uint32_t get_item(std::uint32_t link) { return link % (1U << kItemBits); }
  static bool is_present(std::uint32_t link, std::uint32_t first_item) {
    return link != 0 && get_item(link) >= first_item;
  }
  static std::size_t get_bucket(std::uint64_t hash, std::size_t bucket_count) {
    const std::size_t half = std::bit_floor(bucket_count);
    const std::size_t bucket = hash & (2 * half - 1);
    return bucket < bucket_count ? bucket : bucket - half;
  }
  // True if a split of `bucket` began after the table had `bucket_count` buckets.
  bool was_split(std::size_t bucket, std::size_t bucket_count) const;
  void link_item(std::uint32_t item, std::uint64_t hash);
  void split_next_bucket(absl::FunctionRef<std::uint64_t(std::uint32_t)> get_hash);

  simd::GrowingArray<std::atomic<std::uint32_t>> heads_;  // One link per bucket.
  simd::GrowingArray<std::atomic<std::uint32_t>> links_;  // One link per item.
  // The bucket count after the last split that began. Stored before that split changes any link.
  std::atomic<std::size_t> announced_bucket_count_ = 0;
  std::atomic<std::uint32_t> first_item_ = 0;
};

}  // namespace kestrel::hot

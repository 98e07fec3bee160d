#pragma once

#include <algorithm>
#include <span>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/types.h"

namespace kestrel::log {

// Limits the unapplied changes of one product's attributes. A change costs the search nodes time
// for each of the product's images, whose number the log does not know. Products share hash
// buckets, so the memory is constant. Not thread-safe.
class ChangeTracker {
 public:
  // A product has at most two runs of this many writes that are not applied.
  static constexpr std::uint32_t kRunLength = 64;

  // Returns the total work that the nodes must have applied before a change of these products.
  std::uint64_t find_awaited_work(std::span<const ProductId> product_ids) const {
    std::uint64_t awaited_work = 0;
    for (const ProductId id : product_ids)
      awaited_work = std::max(awaited_work, buckets_[get_bucket_index(id)].awaited_work);
    return awaited_work;
  }

  // `total_work` includes this write.
  void record_write(std::span<const ProductId> product_ids, std::uint64_t total_work) {
    for (const ProductId id : product_ids) {
      Bucket& bucket = buckets_[get_bucket_index(id)];
      if (std::exchange(bucket.last_work, total_work) == total_work) continue;
      if (++bucket.write_count % kRunLength == 0)
        bucket.awaited_work = std::exchange(bucket.run_end_work, total_work);
    }
  }

 private:
  static constexpr std::size_t kBucketCount = 1 << 14;

  struct Bucket {
    // The total work after the last write, the last complete run, and the run before that.
    std::uint64_t last_work = 0;
    std::uint64_t run_end_work = 0;
    std::uint64_t awaited_work = 0;
    std::uint32_t write_count = 0;
  };

  static std::size_t get_bucket_index(ProductId id) { return mix_bits(id) % kBucketCount; }

  std::vector<Bucket> buckets_ = std::vector<Bucket>(kBucketCount);
};

}  // namespace kestrel::log

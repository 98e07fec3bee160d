#pragma once

#include <absl/container/flat_hash_set.h>

#include <bitset>
#include <memory>
#include <vector>

#include "base/types.h"
#include "roles/log/snapshot_sink.h"

namespace kestrel::log {

// A hash set in copy-on-write shards, so neither a snapshot nor a rehash stalls the log for a time
// proportional to the whole set. Not thread-safe.
class ProductSet {
 public:
  ProductSet();

  bool contains(ProductId product_id) const;
  void insert(ProductId product_id) {
    size_ += get_mutable_shard(product_id).insert(product_id).second;
  }
  void erase(ProductId product_id) { size_ -= get_mutable_shard(product_id).erase(product_id); }

  std::size_t get_size() const { return size_; }
  SnapshotPart capture_snapshot();

 private:
  using Shard = absl::flat_hash_set<ProductId>;
  static constexpr std::size_t kShardCount = 16'384;

  Shard& get_mutable_shard(ProductId product_id);

  std::vector<std::shared_ptr<Shard>> shards_;
  std::bitset<kShardCount> is_exclusive_;
  std::size_t size_ = 0;
};

}  // namespace kestrel::log

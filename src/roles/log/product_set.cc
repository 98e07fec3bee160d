#include "roles/log/product_set.h"

#include "base/bytes.h"

namespace kestrel::log {

ProductSet::ProductSet() : shards_(kShardCount, std::make_shared<Shard>()) {}

bool ProductSet::contains(ProductId product_id) const {
  return shards_[mix_bits(product_id) % kShardCount]->contains(product_id);
}

ProductSet::Shard& ProductSet::get_mutable_shard(ProductId product_id) {
  const std::size_t shard_index = mix_bits(product_id) % kShardCount;
  std::shared_ptr<Shard>& shard = shards_[shard_index];
  if (!is_exclusive_[shard_index]) shard = std::make_shared<Shard>(*shard);
  is_exclusive_[shard_index] = true;
  return *shard;
}

SnapshotPart ProductSet::capture_snapshot() {
  is_exclusive_.reset();
  std::vector<std::shared_ptr<const Shard>> shards;
  std::copy_if(shards_.begin(), shards_.end(), std::back_inserter(shards),
               [](const auto& shard) { return !shard->empty(); });
  return make_snapshot_part(std::move(shards), 64, [](const Shard& shard, auto& block) {
    block.mutable_delisted_product_ids()->Add(shard.begin(), shard.end());
  });
}

}  // namespace kestrel::log

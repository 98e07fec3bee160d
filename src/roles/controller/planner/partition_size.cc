#include "roles/controller/planner/partition_size.h"

#include <cmath>

#include "roles/controller/planner/resource_pools.h"

namespace kestrel::planner {
namespace {

// A node that answers searches downloads this in seven minutes. A hot partition of this size also
// has fewer nodes than its graph allows, on any data.
constexpr double kMaxFileBytes = 13.5e9;

struct PoolRule {
  double min_share;  // Of the smallest pool, however full the cluster is.
  double max_share;  // Of the median pool.
  // The share of the free space that a partition may take.
  double free_share;
};
// Most nodes should have room for a second copy of a partition. A cold one always needs that, so it
// must fit in the reserve. Memory pools are measured without their reserve.
constexpr double kPoolShare = 1 / (1 - kMemoryReserveShare);
constexpr PerTier<PoolRule> kMemoryRules = {
    PoolRule{kPoolShare / 8, kPoolShare / 2, 1},
    PoolRule{kPoolShare * kMemoryReserveShare, kPoolShare / 2, 1}};
constexpr PoolRule kDiskRule = {1.0 / 6, 1.0 / 3, 1 / (1 + kMinDiskReserveShare)};

// Some pool has at least the mean share free, so a partition of that size can always be restored.
double compute_fitting_bytes(const pb::PoolSizes& sizes, double used_bytes, const PoolRule& rule) {
  if (sizes.smallest_bytes() == 0) return HUGE_VAL;
  const double free_share = 1 - used_bytes / std::max<double>(sizes.degraded_bytes(), 1);
  return std::min(sizes.smallest_bytes() * std::max(free_share * rule.free_share, rule.min_share),
                  sizes.median_bytes() * rule.max_share);
}

}  // namespace

bool is_memory_shared(const pb::MemoryCapacity& capacity) {
  return capacity.total_bytes() < capacity.hot_bytes() + capacity.cold_bytes();
}

double compute_fitting_partition_rows(const pb::MemoryCapacity& capacity, Tier tier,
                                      const Footprint& row, const PerTier<Footprint>& totals) {
  const double used_bytes = is_memory_shared(capacity)
                                ? totals[Tier::kHot].memory_bytes + totals[Tier::kCold].memory_bytes
                                : totals[tier].memory_bytes;
  const double memory_bytes =
      compute_fitting_bytes(tier == Tier::kHot ? capacity.hot_memory() : capacity.cold_memory(),
                            used_bytes, kMemoryRules[tier]);
  // A hot node needs no disk for its snapshots.
  if (tier == Tier::kHot) return std::min(memory_bytes, kMaxFileBytes) / row.memory_bytes;
  const double disk_bytes =
      compute_fitting_bytes(capacity.cold_disk(), totals[tier].disk_bytes, kDiskRule);
  return std::min(memory_bytes / row.memory_bytes,
                  std::min(disk_bytes, kMaxFileBytes) / row.disk_bytes);
}

}  // namespace kestrel::planner

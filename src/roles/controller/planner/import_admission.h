// Divides an import between the tiers and into partitions, by the limits in the manifest.
#pragma once

#include "base/status.h"
#include "cluster/manifest/layout.h"
#include "index/common/row_costs.h"

namespace kestrel::planner {

// What the cost of an import's merchants and categories depends on. Every partition may hold all.
struct ImportKeys {
  index::KeyCounts counts;
  PerTier<std::uint64_t> partition_counts = {};  // 0 means ImportLimits::count_partitions.
  double attribute_bytes_per_row = 0;            // An estimate of their memory in either tier.
};

struct ImportLimits {
  std::uint64_t max_hot_row_count = 0;  // Leaves the headroom free.
  PerTier<std::uint64_t> partition_max_rows = {};
  PerTier<double> bytes_per_row = {};  // The memory that the limits assume.

  // The partitions that `row_count` rows of `tier` should be divided into.
  std::uint64_t count_partitions(Tier tier, std::uint64_t row_count) const;
};

// For `row_count` rows in both tiers together, of which `recent_row_count` are new enough to be
// hot. `hot_bytes_per_row` excludes the cost of `keys`.
ImportLimits compute_import_limits(const pb::Manifest& manifest, std::uint64_t row_count,
                                   std::uint64_t recent_row_count, double hot_bytes_per_row,
                                   const ImportKeys& keys = {});

// Returns kResourceExhausted if the cold nodes' memory cannot hold every replica of the rows.
Status check_cold_capacity(const pb::Manifest& manifest, std::uint64_t cold_row_count,
                           double bytes_per_row = index::kResidentBytesPerRow[Tier::kCold]);

}  // namespace kestrel::planner

// Divides an import between the tiers and into partitions, by the limits in the manifest.
#pragma once

#include "base/status.h"
#include "cluster/manifest/layout.h"

namespace kestrel::planner {

struct ImportLimits {
  std::uint64_t max_hot_row_count = 0;  // Leaves the headroom free.
  PerTier<std::uint64_t> partition_max_rows = {};

  // The partitions that `row_count` rows of `tier` should be divided into.
  std::uint64_t count_partitions(Tier tier, std::uint64_t row_count) const;
};

// For `row_count` rows in both tiers together, of which `recent_row_count` are new enough to be
// hot.
ImportLimits compute_import_limits(const pb::Manifest& manifest, std::uint64_t row_count,
                                   std::uint64_t recent_row_count, double hot_bytes_per_row);

// Returns kResourceExhausted if the cold nodes' memory cannot hold every replica of the rows.
Status check_cold_capacity(const pb::Manifest& manifest, std::uint64_t cold_row_count);

}  // namespace kestrel::planner

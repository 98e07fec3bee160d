#include "roles/controller/planner/import_admission.h"

#include <cmath>

#include "index/common/row_costs.h"
#include "roles/controller/planner/capacity.h"
#include "roles/controller/planner/partition_size.h"

namespace kestrel::planner {
namespace {

// The mean partition's fraction of its limit, which leaves room for imbalance and growth.
constexpr double kPartitionFill = 0.8;
constexpr double kSinglePartitionFill = 0.9;
// The relative step by which a row size that was too low is raised beyond its need.
constexpr double kRowSizeStep = 1.001;

// The hot rows that fit beside `spare_bytes` of free memory and the other rows in the cold tier.
double count_fitting_rows(const pb::MemoryCapacity& capacity, double row_count,
                          PerTier<double> bytes_per_row, double spare_bytes) {
  const double beside_cold_count =
      (capacity.total_bytes() - spare_bytes - row_count * bytes_per_row[Tier::kCold]) /
      std::max(bytes_per_row[Tier::kHot] - bytes_per_row[Tier::kCold], 1.0);
  const double hot_count = (capacity.hot_bytes() - spare_bytes) / bytes_per_row[Tier::kHot];
  // Cold rows take nothing from the hot tier unless the tiers share memory.
  return std::max(is_memory_shared(capacity) ? std::min(hot_count, beside_cold_count) : hot_count,
                  0.0);
}

std::uint64_t compute_max_hot_rows(const pb::Manifest& manifest, std::uint64_t row_count,
                                   PerTier<double> bytes_per_row) {
  const pb::MemoryCapacity& capacity = manifest.memory_capacity();
  if (capacity.hot_bytes() == 0 || capacity.hot_max_rows() > 0)
    return manifest.hot_capacity_rows() - get_hot_headroom_rows(manifest);
  // Later uploads may have one photo per product. The controller hands off earlier for larger ones.
  const double headroom_bytes =
      compute_headroom_rows(count_fitting_rows(capacity, row_count, bytes_per_row, 0)) *
      std::max<double>(index::kResidentBytesPerRow[Tier::kHot], bytes_per_row[Tier::kHot]);
  return count_fitting_rows(capacity, row_count, bytes_per_row, headroom_bytes);
}

ImportLimits divide_rows(const pb::Manifest& manifest, std::uint64_t row_count,
                         std::uint64_t recent_row_count, PerTier<double> bytes_per_row) {
  ImportLimits limits{.max_hot_row_count = compute_max_hot_rows(manifest, row_count, bytes_per_row),
                      .bytes_per_row = bytes_per_row};
  const std::uint64_t hot_row_count = std::min(recent_row_count, limits.max_hot_row_count);
  // The file of a cold segment holds its resident structures too.
  const double cold_disk_bytes = index::kColdDiskBytesPerRow + bytes_per_row[Tier::kCold] -
                                 index::kResidentBytesPerRow[Tier::kCold];
  const PerTier<Footprint> rows = {Footprint{1, bytes_per_row[Tier::kHot]},
                                   Footprint{1, bytes_per_row[Tier::kCold], cold_disk_bytes}};
  const PerTier<Footprint> totals = {rows[Tier::kHot] * hot_row_count,
                                     rows[Tier::kCold] * (row_count - hot_row_count)};
  const pb::MemoryCapacity& capacity = manifest.memory_capacity();
  const PerTier<std::uint64_t> buildable_rows = {capacity.hot_partition_max_rows(),
                                                 capacity.cold_partition_max_rows()};
  for (const Tier tier : kTiers) {
    limits.partition_max_rows[tier] =
        buildable_rows[tier] == 0
            ? manifest::get_partition_max_rows(manifest, tier)
            : std::clamp<std::uint64_t>(
                  compute_fitting_partition_rows(capacity, tier, rows[tier], totals), 2,
                  buildable_rows[tier]);
  }
  return limits;
}

}  // namespace

std::uint64_t ImportLimits::count_partitions(Tier tier, std::uint64_t row_count) const {
  if (row_count <= partition_max_rows[tier] * kSinglePartitionFill) return row_count > 0 ? 1 : 0;
  return std::ceil(row_count / (partition_max_rows[tier] * kPartitionFill));
}

// Larger rows need smaller partitions, in which keys cost more per row. So this iterates.
ImportLimits compute_import_limits(const pb::Manifest& manifest, std::uint64_t row_count,
                                   std::uint64_t recent_row_count, double hot_bytes_per_row,
                                   const ImportKeys& keys) {
  const PerTier<double> base_bytes = {hot_bytes_per_row, index::kResidentBytesPerRow[Tier::kCold]};
  for (PerTier<double> bytes_per_row = base_bytes;;) {
    const ImportLimits limits = divide_rows(manifest, row_count, recent_row_count, bytes_per_row);
    const std::uint64_t hot_row_count = std::min(recent_row_count, limits.max_hot_row_count);
    const PerTier<std::uint64_t> row_counts = {hot_row_count, row_count - hot_row_count};
    bool has_grown = false;
    for (const Tier tier : kTiers) {
      if (row_counts[tier] == 0) continue;
      const std::uint64_t partition_count = keys.partition_counts[tier] > 0
                                                ? keys.partition_counts[tier]
                                                : limits.count_partitions(tier, row_counts[tier]);
      const double required_bytes =
          base_bytes[tier] +
          index::compute_key_bytes_per_row(tier, keys.counts, row_counts[tier] / partition_count) +
          keys.attribute_bytes_per_row;
      if (required_bytes <= bytes_per_row[tier]) continue;
      bytes_per_row[tier] = required_bytes * kRowSizeStep;
      has_grown = true;
    }
    if (!has_grown) return limits;
  }
}

Status check_cold_capacity(const pb::Manifest& manifest, std::uint64_t cold_row_count,
                           double bytes_per_row) {
  const std::uint64_t required_bytes = cold_row_count * bytes_per_row;
  const std::uint64_t capacity_bytes = manifest.memory_capacity().cold_bytes();
  // Without a cold node, the import waits for one.
  if (capacity_bytes == 0 || required_bytes <= capacity_bytes) return {};
  return make_error(StatusCode::kResourceExhausted,
                    "the import's {} cold images need {} MB of memory per replica, and the cold "
                    "nodes have {} MB; add cold nodes or memory",
                    cold_row_count, required_bytes >> 20, capacity_bytes >> 20);
}

}  // namespace kestrel::planner

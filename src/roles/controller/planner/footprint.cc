#include "roles/controller/planner/footprint.h"

#include "index/common/row_costs.h"

namespace kestrel::planner {
namespace {

// With fewer rows, the fixed costs of an index dominate.
constexpr double kMinMeasuredRowCount = 100'000;

}  // namespace

Footprint& Footprint::operator+=(const Footprint& other) {
  row_count += other.row_count;
  memory_bytes += other.memory_bytes;
  disk_bytes += other.disk_bytes;
  return *this;
}

Footprint Footprint::operator*(double factor) const {
  return {row_count * factor, memory_bytes * factor, disk_bytes * factor};
}

Footprint measure_segment(const ClusterView& view, Tier tier, const pb::Partition& partition,
                          const pb::Segment& segment) {
  const PartitionUsage usage = view.nodes.get_usage(partition, segment);
  Footprint footprint{.row_count = static_cast<double>(usage.row_count),
                      .memory_bytes = static_cast<double>(usage.memory_bytes),
                      .disk_bytes = static_cast<double>(segment.index_file().size_bytes())};
  if (usage.memory_bytes == 0) {
    const double built_bytes = tier == Tier::kHot ? footprint.disk_bytes : segment.memory_bytes();
    footprint.memory_bytes =
        built_bytes > 0 ? built_bytes : footprint.row_count * index::kResidentBytesPerRow[tier];
    footprint.memory_bytes += segment.attribute_memory_bytes();
  }
  return footprint;
}

std::vector<Footprint> measure_partitions(const ClusterView& view, const pb::Manifest& manifest,
                                          Tier tier, const pb::Job* import_job) {
  const auto& partitions = (import_job == nullptr ? manifest::get_layout(manifest, tier)
                                                  : manifest::get_staged_layout(*import_job, tier))
                               .partitions();
  std::vector<Footprint> footprints;
  Footprint total;
  for (const pb::Partition& partition : partitions) {
    Footprint& footprint = footprints.emplace_back();
    for (const pb::Segment& segment : partition.segments()) {
      footprint += measure_segment(view, tier, partition, segment);
    }
    total += footprint;
  }
  if (import_job == nullptr) return footprints;

  Footprint row = compute_row_footprint(tier, total);
  if (total.row_count < kMinMeasuredRowCount) {
    // The bound is far above most files, and would leave replicas unplaced until the first build.
    row.disk_bytes = 0;
    const std::uint32_t sampled_bytes = import_job->import_plan().hot_bytes_per_row();
    if (tier == Tier::kHot && sampled_bytes > 0) row.memory_bytes = sampled_bytes;
  }
  for (int index = 0; index < partitions.size(); ++index) {
    if (!partitions[index].segments().empty()) continue;
    footprints[index] = row * manifest::estimate_imported_partition_rows(*import_job, tier);
  }
  return footprints;
}

Footprint compute_row_footprint(Tier tier, const Footprint& total) {
  Footprint row{1, static_cast<double>(index::kResidentBytesPerRow[tier]),
                index::kColdDiskBytesPerRow};
  if (total.row_count < kMinMeasuredRowCount) return row;
  row.memory_bytes = std::clamp<double>(total.memory_bytes / total.row_count, 1,
                                        index::kMaxResidentBytesPerRow[tier]);
  row.disk_bytes =
      std::clamp<double>(total.disk_bytes / total.row_count, 1, index::kMaxColdDiskBytesPerRow);
  return row;
}

}  // namespace kestrel::planner

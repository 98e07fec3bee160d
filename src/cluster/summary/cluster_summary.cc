#include "cluster/summary/cluster_summary.h"

#include <algorithm>

#include "cluster/manifest/layout.h"

namespace kestrel::summary {
namespace {

constexpr std::uint64_t kMaxHeartbeatAgeMs = 3000;

}  // namespace

bool is_node_ready(const pb::NodeStatus& node) {
  return node.is_ready() && node.age_ms() <= kMaxHeartbeatAgeMs;
}

bool is_node_silent(const pb::NodeStatus& node) {
  return node.incarnation() == 0 || node.is_disconnected() || node.age_ms() > kMaxHeartbeatAgeMs;
}

std::optional<std::uint64_t> count_served_rows(const pb::NodeStatus& node,
                                               const pb::Partition& partition) {
  if (is_node_silent(node) || !manifest::contains_name(partition.replicas(), node.name()))
    return std::nullopt;
  std::uint64_t row_count = 0;
  for (const pb::Segment& segment : partition.segments()) {
    const auto status =
        std::ranges::find(node.segments(), segment.id(), &pb::SegmentStatus::segment_id);
    if (status == node.segments().end() || !status->is_ready()) return std::nullopt;
    row_count += status->row_count() - std::min(status->row_count(), status->masked_row_count());
  }
  return row_count;
}

std::string find_task_error(const pb::Job& job) {
  const auto failed_task = std::ranges::find_if(job.tasks(), [](const pb::Task& task) {
    return !task.has_result() && !task.last_error().empty();
  });
  return failed_task == job.tasks().end() ? "" : failed_task->last_error();
}

TierSummary summarize_tier(const pb::TierLayout& layout, const pb::ClusterStatus& cluster,
                           std::uint64_t replica_count) {
  TierSummary summary;
  for (const pb::Partition& partition : layout.partitions()) {
    if (partition.segments().empty()) continue;
    std::uint64_t ready_count = 0;
    std::uint64_t max_row_count = 0;
    for (const pb::NodeStatus& node : cluster.nodes()) {
      const std::optional<std::uint64_t> row_count = count_served_rows(node, partition);
      ready_count += row_count.has_value();
      max_row_count = std::max(max_row_count, row_count.value_or(0));
    }
    summary.row_count += ready_count > 0 ? max_row_count : manifest::count_built_rows(partition);
    summary.missing_replica_count += replica_count - std::min(replica_count, ready_count);
    summary.unavailable_partition_count += ready_count == 0;
  }
  return summary;
}

pb::SegmentStatus sum_segments(const pb::NodeStatus& node) {
  pb::SegmentStatus total;
  for (const pb::SegmentStatus& segment : node.segments()) {
    total.set_row_count(total.row_count() + segment.row_count());
    total.set_memory_bytes(total.memory_bytes() + segment.memory_bytes());
    total.set_disk_bytes(total.disk_bytes() + segment.disk_bytes());
  }
  return total;
}

}  // namespace kestrel::summary

#include "roles/controller/planner/capacity.h"

#include "index/common/row_costs.h"

#include <set>

namespace kestrel::planner {
namespace {

// Leaves a builder room for the input of its next task and for growth before a split.
constexpr double kBuildMemoryFraction = 0.75;
// Two six-hour evenings at 1,500 uploads per second.
constexpr std::uint64_t kMaxHeadroomRows = 65'000'000;
// Twice the largest upload, which could otherwise be refused without a handoff ever being due.
constexpr std::uint64_t kMinHeadroomRows = 2000;
constexpr std::uint64_t kMinPartitionsPerNode = 4;

std::vector<const pb::NodeStatus*> list_usable_nodes(const ClusterView& view,
                                                     const pb::Manifest& manifest,
                                                     std::string_view role) {
  auto nodes = view.nodes.list_nodes(role, view.get_node_timeout_ms());
  std::erase_if(nodes, [&](const pb::NodeStatus* node) {
    return manifest::contains_name(manifest.draining_nodes(), node->name());
  });
  return nodes;
}

// A controller that has just started must not mistake missing heartbeats for lost capacity.
bool is_any_node_unknown(const ClusterView& view, const pb::Manifest& manifest) {
  return std::ranges::any_of(manifest.nodes(), [&](const pb::SearchNode& node) {
    return view.nodes.find_status(node.name()) == nullptr && !view.is_node_dead(node.name());
  });
}

std::uint64_t get_memory_capacity_rows(const pb::NodeStatus& node, Tier tier) {
  return node.memory_capacity_bytes() * index::kIndexMemoryShare /
         index::kResidentBytesPerRow[tier];
}

// Ignores free disk space, because a disk that fills for a while must not split every partition.
std::uint64_t compute_partition_max_rows(const ClusterView& view, const pb::Manifest& manifest,
                                         Tier tier) {
  std::uint64_t max_rows =
      std::min(view.settings.partition_max_rows, get_build_limit_rows(view, manifest, tier));
  for (const pb::NodeStatus* node : list_usable_nodes(view, manifest, get_tier_name(tier))) {
    max_rows = std::min(max_rows, get_memory_capacity_rows(*node, tier) / kMinPartitionsPerNode);
  }
  return std::max<std::uint64_t>(max_rows, 2);
}

std::uint64_t compute_hot_capacity_rows(const ClusterView& view, const pb::Manifest& manifest) {
  if (view.settings.hot_capacity_rows > 0) return view.settings.hot_capacity_rows;
  std::uint64_t total_rows = 0;
  std::uint64_t largest_node_rows = 0;
  std::set<std::string> machines;
  for (const pb::NodeStatus* node : list_usable_nodes(view, manifest, "hot")) {
    const std::uint64_t capacity_rows = get_node_capacity_rows(*node, Tier::kHot);
    const std::uint64_t swap_rows = std::min(capacity_rows, manifest.partition_max_rows());
    total_rows += capacity_rows - swap_rows;
    largest_node_rows = std::max(largest_node_rows, capacity_rows - swap_rows);
    machines.insert(node->machine());
  }
  // The log keeps accepting uploads while the whole tier is down.
  if (machines.empty()) return manifest.hot_capacity_rows();
  const std::uint64_t replica_count = std::min(view.settings.partition_replicas, machines.size());
  if (replica_count <= 1) return total_rows;
  // One node holds at most one replica of each row, however large it is.
  return std::min(total_rows / replica_count,
                  (total_rows - largest_node_rows) / (replica_count - 1));
}

// The hot tier holds at most its snapshots' rows plus every upload since the oldest snapshot, less
// the evicted rows. This bound uses no heartbeat, so it holds while nodes lag or the controller is
// down.
std::uint64_t compute_upload_limit(const ClusterView& view, const pb::Manifest& manifest) {
  std::uint64_t reserved_rows = 0;
  std::uint64_t available_rows = manifest.hot_capacity_rows();
  std::uint64_t oldest_upload_count = view.log.uploaded_image_count;
  for (const auto& partition : manifest.hot().partitions()) {
    const pb::Segment& snapshot = partition.segments(0);
    reserved_rows += snapshot.row_count();
    available_rows += snapshot.evicted_row_count();
    oldest_upload_count = std::min(oldest_upload_count, snapshot.uploaded_image_count());
  }
  if (const pb::Job* job = manifest::find_job(manifest, pb::JOB_KIND_IMPORT)) {
    reserved_rows += job->import_plan().row_count() - job->import_plan().cold_row_count();
  }
  return std::max(oldest_upload_count + available_rows, reserved_rows) - reserved_rows;
}

}  // namespace

std::uint64_t get_node_capacity_rows(const pb::NodeStatus& node, Tier tier) {
  const std::uint64_t memory_rows = get_memory_capacity_rows(node, tier);
  if (tier == Tier::kHot) return memory_rows;
  std::uint64_t disk_bytes = node.disk_free_bytes();
  for (const auto& segment : node.segments()) disk_bytes += segment.disk_bytes();
  return std::min(memory_rows, disk_bytes / index::kColdDiskBytesPerRow);
}

std::uint64_t get_build_limit_rows(const ClusterView& view, const pb::Manifest& manifest,
                                   Tier tier) {
  std::uint64_t builder_bytes = 0;
  for (const pb::NodeStatus* node : list_usable_nodes(view, manifest, "builder")) {
    builder_bytes = std::max(builder_bytes, node->memory_capacity_bytes());
  }
  if (builder_bytes == 0) return UINT64_MAX;
  return builder_bytes * kBuildMemoryFraction / index::kBuildBytesPerRow[tier];
}

std::uint64_t get_required_builder_bytes(const pb::Task& task) {
  // A shuffle streams its rows.
  if (task.has_shuffle()) return 0;
  return task.estimated_row_count() * index::kBuildBytesPerRow[manifest::get_tier(task.build())] /
         kBuildMemoryFraction;
}

std::uint64_t get_hot_headroom_rows(const pb::Manifest& manifest) {
  const std::uint64_t capacity_rows = manifest.hot_capacity_rows();
  return std::min(std::clamp(capacity_rows / 5, kMinHeadroomRows, kMaxHeadroomRows),
                  capacity_rows / 2);
}

void update_limits(const ClusterView& view, pb::Manifest& manifest) {
  if (!is_any_node_unknown(view, manifest)) {
    manifest.set_partition_max_rows(compute_partition_max_rows(view, manifest, Tier::kHot));
    manifest.set_cold_partition_max_rows(compute_partition_max_rows(view, manifest, Tier::kCold));
    manifest.set_hot_capacity_rows(compute_hot_capacity_rows(view, manifest));
  }
  manifest.set_upload_limit(compute_upload_limit(view, manifest));
}

}  // namespace kestrel::planner

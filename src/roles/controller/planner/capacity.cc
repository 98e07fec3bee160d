#include "roles/controller/planner/capacity.h"

#include <cmath>
#include <map>
#include <numeric>

#include "index/common/row_costs.h"
#include "roles/controller/planner/partition_size.h"
#include "roles/controller/planner/resource_pools.h"

namespace kestrel::planner {
namespace {

// Leaves a builder room for the rows that arrive before a build starts.
constexpr double kBuildBudgetFraction = 0.97;
// Somewhat less than each index format can hold.
constexpr PerTier<std::uint64_t> kMaxPartitionRows = {120'000'000, 60'000'000};
// Two six-hour evenings at 1,500 uploads per second.
constexpr std::uint64_t kMaxHeadroomRows = 65'000'000;
// Twice the largest upload, which could otherwise be refused without a handoff ever being due.
constexpr std::uint64_t kMinHeadroomRows = 2000;
// For stabilize_limit, as fractions.
constexpr double kPartitionLimitTolerance = 1.0 / 32;
constexpr double kCapacityTolerance = 1.0 / 256;
constexpr double kFreeDiskTolerance = 1.0 / 16;
constexpr double kMemoryLimitTolerance = 1.0 / 64;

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

// Limits that follow measurements lie slightly below them, and change only if they leave that
// range. Each upload would otherwise cause a manifest update.
std::uint64_t stabilize_limit(std::uint64_t current, double measured, double tolerance) {
  if (current <= measured && current >= measured - tolerance) return current;
  return std::max(measured - tolerance / 2, 0.0);
}

std::uint64_t get_allowed_max_rows(const ClusterView& view, Tier tier) {
  return std::min(view.settings.partition_max_rows, kMaxPartitionRows[tier]);
}

std::uint64_t get_buildable_max_rows(const ClusterView& view, const pb::Manifest& manifest,
                                     Tier tier) {
  return std::max<std::uint64_t>(
      std::min(get_allowed_max_rows(view, tier), get_build_limit_rows(view, manifest, tier)), 2);
}

// The memory for swapping a partition that has grown to its limit.
double get_swap_bytes(const ClusterView& view, const ResourcePool& pool) {
  const Tier tier = pool.node_counts[Tier::kHot] > 0 ? Tier::kHot : Tier::kCold;
  return std::min<double>(pool.capacity_bytes * kMemoryReserveShare,
                          get_allowed_max_rows(view, tier) * index::kResidentBytesPerRow[tier]);
}

double get_usable_bytes(const ClusterView& view, const ResourcePool& pool) {
  return pool.capacity_bytes - get_swap_bytes(view, pool);
}

using PoolMember = ResourcePool* NodeResources::*;

// Returns the sum of get_bytes(node), which is that of its `pool`, for each machine of `tier`, in
// ascending order.
template <typename Function>
std::vector<double> list_machine_bytes(const ResourcePools& pools, Tier tier, PoolMember pool,
                                       const Function& get_bytes) {
  std::map<std::string, double> machine_bytes;
  for (const auto& [name, node] : pools.get_nodes()) {
    if (node.tier != tier || !node.is_usable) continue;
    machine_bytes[node.status->machine()] +=
        std::max<double>(get_bytes(node), 0) / (node.*pool)->node_counts[tier];
  }
  std::vector<double> byte_counts;
  byte_counts.reserve(machine_bytes.size());
  for (const auto& [machine, byte_count] : machine_bytes) byte_counts.push_back(byte_count);
  std::ranges::sort(byte_counts);
  return byte_counts;
}

double divide_among_replicas(const ClusterView& view, std::span<const double> machine_bytes) {
  const double total_bytes = std::reduce(machine_bytes.begin(), machine_bytes.end());
  const std::uint64_t replica_count =
      std::min(view.settings.partition_replicas, machine_bytes.size());
  if (replica_count <= 1) return total_bytes;
  // One machine holds at most one replica of each row, however large it is.
  return std::min(total_bytes / replica_count,
                  (total_bytes - machine_bytes.back()) / (replica_count - 1));
}

// Returns what get_bytes(pool), over the memory pools of `tier`, offers to each of its replicas.
template <typename Function>
double sum_replica_bytes(const ClusterView& view, const ResourcePools& pools, Tier tier,
                         const Function& get_bytes) {
  return divide_among_replicas(
      view, list_machine_bytes(pools, tier, &NodeResources::memory,
                               [&](const NodeResources& node) { return get_bytes(*node.memory); }));
}

template <typename Function>
pb::PoolSizes measure_pools(const ClusterView& view, const ResourcePools& pools, Tier tier,
                            PoolMember pool, const Function& get_bytes) {
  std::vector<double> pool_bytes;
  for (const auto& [name, node] : pools.get_nodes()) {
    if (node.tier == tier && node.is_usable && get_bytes(node) > 0)
      pool_bytes.push_back(get_bytes(node));
  }
  pb::PoolSizes sizes;
  if (pool_bytes.empty()) return sizes;
  std::ranges::sort(pool_bytes);
  sizes.set_smallest_bytes(pool_bytes[0]);
  sizes.set_median_bytes(pool_bytes[pool_bytes.size() / 2]);
  std::vector<double> machine_bytes = list_machine_bytes(pools, tier, pool, get_bytes);
  if (machine_bytes.size() > view.settings.partition_replicas) machine_bytes.pop_back();
  sizes.set_degraded_bytes(divide_among_replicas(view, machine_bytes));
  return sizes;
}

pb::PoolSizes measure_free_disks(const ClusterView& view, const ResourcePools& pools,
                                 const pb::PoolSizes& current) {
  const auto stabilize = [](std::uint64_t current_bytes, double measured_bytes) {
    return stabilize_limit(current_bytes, measured_bytes, measured_bytes * kFreeDiskTolerance);
  };
  pb::PoolSizes sizes =
      measure_pools(view, pools, Tier::kCold, &NodeResources::disk,
                    [](const NodeResources& node) { return node.disk->capacity_bytes; });
  sizes.set_smallest_bytes(stabilize(current.smallest_bytes(), sizes.smallest_bytes()));
  sizes.set_median_bytes(stabilize(current.median_bytes(), sizes.median_bytes()));
  sizes.set_degraded_bytes(stabilize(current.degraded_bytes(), sizes.degraded_bytes()));
  return sizes;
}

pb::MemoryCapacity compute_memory_capacity(const ClusterView& view, const pb::Manifest& manifest,
                                           const ResourcePools& pools) {
  const auto get_pool_bytes = std::bind_front(get_usable_bytes, std::cref(view));
  const auto get_shared_bytes = [&](const ResourcePool& pool) {
    return pool.node_counts[Tier::kCold] > 0 ? get_pool_bytes(pool) : 0;
  };
  const auto measure_memory = [&](Tier tier) {
    return measure_pools(view, pools, tier, &NodeResources::memory,
                         [&](const NodeResources& node) { return get_pool_bytes(*node.memory); });
  };
  pb::MemoryCapacity capacity;
  capacity.set_hot_bytes(sum_replica_bytes(view, pools, Tier::kHot, get_pool_bytes));
  capacity.set_cold_bytes(sum_replica_bytes(view, pools, Tier::kCold, get_pool_bytes));
  const std::uint64_t shared_bytes = sum_replica_bytes(view, pools, Tier::kHot, get_shared_bytes);
  capacity.set_total_bytes(capacity.hot_bytes() + capacity.cold_bytes() - shared_bytes);
  capacity.set_hot_partition_max_rows(get_buildable_max_rows(view, manifest, Tier::kHot));
  capacity.set_cold_partition_max_rows(get_buildable_max_rows(view, manifest, Tier::kCold));
  *capacity.mutable_hot_memory() = measure_memory(Tier::kHot);
  *capacity.mutable_cold_memory() = measure_memory(Tier::kCold);
  *capacity.mutable_cold_disk() =
      measure_free_disks(view, pools, manifest.memory_capacity().cold_disk());
  capacity.set_hot_max_rows(view.settings.hot_capacity_rows);
  return capacity;
}

bool has_dead_replica(const ClusterView& view, const pb::Manifest& manifest) {
  return std::ranges::any_of(
      manifest.nodes(), [&](const pb::SearchNode& node) { return view.is_node_dead(node.name()); });
}

// Requires the manifest's new memory_capacity.
std::uint64_t compute_partition_max_rows(const ClusterView& view, const pb::Manifest& manifest,
                                         const ResourcePools& pools, Tier tier) {
  // Uses a disk's size and not its free space: one that fills for a while must not cause splits.
  pb::MemoryCapacity capacity = manifest.memory_capacity();
  *capacity.mutable_cold_disk() =
      measure_pools(view, pools, Tier::kCold, &NodeResources::disk,
                    [](const NodeResources& node) { return node.status->disk_size_bytes(); });
  const std::uint64_t current_rows = manifest::get_partition_max_rows(manifest, tier);
  double max_rows = compute_fitting_partition_rows(
      capacity, tier, compute_row_footprint(tier, pools.get_total(tier)),
      {pools.get_total(Tier::kHot), pools.get_total(Tier::kCold)});
  // Splits that prepare for the next loss wait for the repair of this one.
  if (has_dead_replica(view, manifest) || view.has_hot_outage) {
    max_rows = std::max<double>(max_rows, current_rows);
  }
  return std::clamp<std::uint64_t>(
      stabilize_limit(current_rows, max_rows, max_rows * kPartitionLimitTolerance), 2,
      get_buildable_max_rows(view, manifest, tier));
}

// Present rows count with their real size. Further rows are expected to be like them, but even rows
// of the largest size take only half of the swap reserve.
std::uint64_t compute_hot_capacity_rows(const ClusterView& view, const pb::Manifest& manifest,
                                        const ResourcePools& pools) {
  if (view.settings.hot_capacity_rows > 0) return view.settings.hot_capacity_rows;
  // The log keeps accepting uploads while the whole tier is down.
  if (manifest.memory_capacity().hot_bytes() == 0) return manifest.hot_capacity_rows();
  const Footprint& total = pools.get_total(Tier::kHot);
  const auto count_free_rows = [&](double swap_share, double bytes_per_row) {
    const double byte_count =
        sum_replica_bytes(view, pools, Tier::kHot, [&](const ResourcePool& pool) {
          return pool.capacity_bytes - pool.used_bytes[Tier::kCold] -
                 swap_share * get_swap_bytes(view, pool);
        });
    return (byte_count - total.memory_bytes) / bytes_per_row;
  };
  const double capacity_rows =
      total.row_count +
      std::min(count_free_rows(1, compute_row_footprint(Tier::kHot, total).memory_bytes),
               count_free_rows(0.5, index::kMaxHotBytesPerRow));
  if (view.has_hot_outage && capacity_rows < manifest.hot_capacity_rows()) {
    return manifest.hot_capacity_rows();
  }
  return stabilize_limit(manifest.hot_capacity_rows(), capacity_rows,
                         std::abs(capacity_rows) * kCapacityTolerance);
}

// Hot nodes grow by themselves, so each gets what the cold tier and the others leave of its pool.
void update_hot_memory_limits(const ClusterView& view, const ResourcePools& pools,
                              pb::Manifest& manifest) {
  for (pb::SearchNode& entry : *manifest.mutable_nodes()) {
    const auto found = pools.get_nodes().find(entry.name());
    if (found == pools.get_nodes().end() || view.is_node_dead(entry.name())) continue;
    const NodeResources& node = found->second;
    if (node.tier != Tier::kHot || !node.status->shares_memory()) {
      entry.clear_memory_limit_bytes();
      continue;
    }
    const ResourcePool& pool = *node.memory;
    const double free_bytes =
        pool.capacity_bytes - pool.get_used_bytes() - pool.staged_bytes[Tier::kCold];
    const double limit_bytes =
        node.memory_bytes + free_bytes / std::max(pool.node_counts[Tier::kHot], 1);
    entry.set_memory_limit_bytes(
        std::max<std::uint64_t>(stabilize_limit(entry.memory_limit_bytes(), limit_bytes,
                                                pool.capacity_bytes * kMemoryLimitTolerance),
                                1));
  }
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

std::uint64_t get_build_limit_rows(const ClusterView& view, const pb::Manifest& manifest,
                                   Tier tier) {
  std::uint64_t limit_rows = 0;
  for (const pb::NodeStatus* node : list_usable_nodes(view, manifest, "builder")) {
    limit_rows = std::max(limit_rows, get_builder_limit_rows(*node, tier));
  }
  return limit_rows == 0 ? UINT64_MAX : limit_rows;
}

std::uint64_t get_builder_limit_rows(const pb::NodeStatus& builder, Tier tier) {
  // A cold node may share the disk. Its free space would make the limit vary with every build.
  constexpr double kScratchDiskFraction = 2.0 / 15;
  const double budget_bytes =
      index::compute_build_budget_bytes(builder.memory_capacity_bytes()) * kBuildBudgetFraction;
  const double max_row_count = budget_bytes / index::kBuildBytesPerRow[tier];
  if (tier == Tier::kCold) return max_row_count;
  return std::clamp(
      builder.disk_size_bytes() * kScratchDiskFraction / index::kHotBuildDiskBytesPerRow,
      budget_bytes / index::kInMemoryHotBuildBytesPerRow, max_row_count);
}

std::uint64_t compute_headroom_rows(std::uint64_t capacity_rows) {
  return std::min(std::clamp(capacity_rows / 5, kMinHeadroomRows, kMaxHeadroomRows),
                  capacity_rows / 2);
}

std::uint64_t get_hot_headroom_rows(const pb::Manifest& manifest) {
  return compute_headroom_rows(manifest.hot_capacity_rows());
}

void update_limits(const ClusterView& view, pb::Manifest& manifest) {
  if (!is_any_node_unknown(view, manifest)) {
    const ResourcePools pools(view, manifest);
    *manifest.mutable_memory_capacity() = compute_memory_capacity(view, manifest, pools);
    manifest.set_cold_partition_max_rows(
        compute_partition_max_rows(view, manifest, pools, Tier::kCold));
    manifest.set_partition_max_rows(compute_partition_max_rows(view, manifest, pools, Tier::kHot));
    manifest.set_hot_capacity_rows(compute_hot_capacity_rows(view, manifest, pools));
    update_hot_memory_limits(view, pools, manifest);
  }
  manifest.set_upload_limit(compute_upload_limit(view, manifest));
}

}  // namespace kestrel::planner

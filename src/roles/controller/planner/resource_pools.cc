#include "roles/controller/planner/resource_pools.h"

#include <fmt/format.h>

#include <cmath>

#include "cluster/manifest/append.h"
#include "index/common/row_costs.h"

namespace kestrel::planner {
namespace {

// The share of its reported capacity that a node without node.memory_mb is assumed to need.
// Builders and gateways report less than the host's memory (config/host_sharing.h), and a gateway's
// ID filters take at most 40% of that.
struct RoleAllowance {
  std::string_view role;
  double capacity_share;
  double max_bytes = HUGE_VAL;
};
constexpr RoleAllowance kRoleAllowances[] = {{"log", 1.0 / 8, 4ULL << 30},
                                             {"controller", 1.0 / 64, 256 << 20},
                                             {"gateway", 0.5},
                                             {"builder", 1},
                                             {"hot", 0},
                                             {"cold", 0}};
// A partition can exceed its limit until it is split. A far larger one must not block all others.
constexpr double kMaxDiskReserveShare = 0.25;
// A pool accepts a partition only this far below the level at which it must give one up. A handoff
// adds cold rows before it frees hot ones, and a disk's free space is measured during downloads.
constexpr double kMemoryHysteresisShare = 1.0 / 32;
// The search nodes keep this share of a host whose other nodes claim more than the rest.
constexpr double kMinSearchMemoryShare = 0.25;

bool fits_in_pool(const ResourcePool& pool, double added_bytes, double reserve_share,
                  double max_fill) {
  return pool.get_used_bytes() + added_bytes + pool.reserve_bytes * reserve_share <=
         pool.capacity_bytes * max_fill;
}

bool is_pool_overfull(const ResourcePool& pool, double reserve_share, double max_fill) {
  return pool.get_used_bytes() - pool.leaving_bytes + pool.reserve_bytes * reserve_share >
         pool.capacity_bytes * max_fill;
}

void raise_reserve(ResourcePool& pool, double partition_bytes, double max_share) {
  pool.reserve_bytes =
      std::max(pool.reserve_bytes, std::min(partition_bytes, pool.capacity_bytes * max_share));
}

}  // namespace

std::string get_host_key(const pb::NodeStatus& status) {
  return "@" + status.address().substr(0, status.address().rfind(':'));
}

std::string get_memory_pool_name(const ClusterView& view, const std::string& node_name) {
  const pb::NodeStatus* status = view.nodes.find_status(node_name);
  return status != nullptr && status->shares_memory() ? get_host_key(*status) : node_name;
}

void NodeResources::add_partition(const Footprint& footprint) {
  memory_bytes += footprint.memory_bytes;
  memory->used_bytes[tier] += footprint.memory_bytes;
  if (tier == Tier::kCold) disk->used_bytes[tier] += footprint.disk_bytes;
}

void NodeResources::mark_leaving(const Footprint& footprint) {
  memory->leaving_bytes += footprint.memory_bytes;
  if (tier == Tier::kCold) disk->leaving_bytes += footprint.disk_bytes;
}

bool NodeResources::has_capacity_for(const Footprint& footprint, double max_fill) const {
  return fits_in_pool(*memory, footprint.memory_bytes, 1, max_fill - kMemoryHysteresisShare) &&
         (tier == Tier::kHot || fits_in_pool(*disk, footprint.disk_bytes, 1, max_fill));
}

bool NodeResources::has_capacity_for_repair(const Footprint& footprint) const {
  return fits_in_pool(*memory, footprint.memory_bytes, 1, 1) &&
         (tier == Tier::kHot || fits_in_pool(*disk, footprint.disk_bytes, kMinDiskReserveShare, 1));
}

bool NodeResources::is_overfull(double max_fill) const {
  return is_pool_overfull(*memory, 1, max_fill) ||
         (tier == Tier::kCold && is_pool_overfull(*disk, kMinDiskReserveShare, max_fill));
}

ResourcePools::ResourcePools(const ClusterView& view, const pb::Manifest& manifest) {
  for (const Tier tier : kTiers) {
    for (const auto* status :
         view.nodes.list_nodes(get_tier_name(tier), std::numeric_limits<TimeMs>::max())) {
      add_node(view, manifest, tier, *status);
    }
  }
  subtract_other_nodes(view);
  std::map<const ResourcePool*, double> reserved_bytes;
  for (const auto& [name, node] : nodes_) {
    if (!view.is_node_dead(name))
      reserved_bytes[node.memory] += node.status->reserved_memory_bytes();
  }
  for (auto& [name, pool] : memory_pools_) {
    pool.capacity_bytes =
        index::compute_index_memory_limit(pool.capacity_bytes, reserved_bytes[&pool]);
  }
  // Nodes measure a disk at different times, so the most free space goes with their files.
  std::map<ResourcePool*, double> free_bytes;
  for (const auto& [name, node] : nodes_) {
    if (view.is_node_dead(name)) continue;
    node.disk->capacity_bytes += node.status->cached_bytes();
    free_bytes[node.disk] = std::max<double>(free_bytes[node.disk], node.status->disk_free_bytes());
  }
  for (const auto& [pool, byte_count] : free_bytes) pool->capacity_bytes += byte_count;

  const pb::Job* import_job = manifest::find_job(manifest, pb::JOB_KIND_IMPORT);
  if (import_job != nullptr && !manifest::stages_layouts(*import_job)) import_job = nullptr;
  for (const Tier tier : kTiers) {
    add_layout(tier, manifest::get_layout(manifest, tier),
               measure_partitions(view, manifest, tier));
    for (const pb::Job& job : manifest.jobs()) {
      if (&job == import_job) continue;
      add_staged_layout(view, tier, manifest::get_layout(manifest, tier),
                        manifest::get_staged_layout(job, tier));
    }
    if (import_job == nullptr) continue;
    add_layout(tier, manifest::get_staged_layout(*import_job, tier),
               measure_partitions(view, manifest, tier, import_job));
  }
}

void ResourcePools::add_node(const ClusterView& view, const pb::Manifest& manifest, Tier tier,
                             const pb::NodeStatus& status) {
  const std::string& name = status.name();
  const bool is_dead = view.is_node_dead(name);
  const std::string disk_name =
      status.disk_id() == 0 ? name : fmt::format("{}/{}", get_host_key(status), status.disk_id());
  NodeResources& node = nodes_[name] = {
      .status = &status,
      .tier = tier,
      .is_usable = !is_dead && !manifest::contains_name(manifest.draining_nodes(), name),
      .memory = &memory_pools_[get_memory_pool_name(view, name)],
      .disk = &disk_pools_[disk_name]};
  if (!is_dead) {
    node.memory->capacity_bytes =
        std::max<double>(node.memory->capacity_bytes, status.memory_capacity_bytes());
    // Evicted rows leave room for uploads, but not for another segment.
    for (const pb::SegmentStatus& segment : status.segments()) {
      node.add_partition({.memory_bytes = static_cast<double>(segment.reusable_memory_bytes())});
    }
  }
  node.memory->node_counts[tier] += node.is_usable;
  node.disk->node_counts[tier] += node.is_usable;
}

void ResourcePools::subtract_other_nodes(const ClusterView& view) {
  std::map<ResourcePool*, double> claimed_bytes;
  for (const RoleAllowance& allowance : kRoleAllowances) {
    for (const auto* status : view.nodes.list_nodes(allowance.role, view.get_node_timeout_ms())) {
      const auto pool = memory_pools_.find(get_host_key(*status));
      if (pool == memory_pools_.end()) continue;
      const double byte_count = status->memory_capacity_bytes();
      claimed_bytes[&pool->second] +=
          status->shares_memory()
              ? std::min(byte_count * allowance.capacity_share, allowance.max_bytes)
              : byte_count;
    }
  }
  for (const auto& [pool, byte_count] : claimed_bytes) {
    pool->capacity_bytes =
        std::max(pool->capacity_bytes - byte_count, pool->capacity_bytes * kMinSearchMemoryShare);
  }
}

void ResourcePools::add_staged_bytes(Tier tier, const pb::Partition& partition,
                                     double memory_bytes) {
  for (const auto* names : {&partition.replicas(), &partition.pending_replicas()}) {
    for (const std::string& name : *names) {
      const auto node = nodes_.find(name);
      if (node != nodes_.end()) node->second.memory->staged_bytes[tier] += memory_bytes;
    }
  }
}

void ResourcePools::add_staged_layout(const ClusterView& view, Tier tier,
                                      const pb::TierLayout& committed,
                                      const pb::TierLayout& staged) {
  for (const pb::Partition& partition : staged.partitions()) {
    const pb::Partition* previous = manifest::find_by_id(committed.partitions(), partition.id());
    for (const pb::Segment& segment : partition.segments()) {
      if (previous != nullptr && manifest::find_by_id(previous->segments(), segment.id())) continue;
      add_staged_bytes(tier, partition,
                       measure_segment(view, tier, partition, segment).memory_bytes);
    }
  }
}

void ResourcePools::add_layout(Tier tier, const pb::TierLayout& layout,
                               std::span<const Footprint> footprints) {
  Footprint largest;
  for (int index = 0; index < layout.partitions_size(); ++index) {
    const pb::Partition& partition = layout.partitions(index);
    const Footprint& footprint = footprints[index];
    totals_[tier] += footprint;
    largest.memory_bytes = std::max(largest.memory_bytes, footprint.memory_bytes);
    largest.disk_bytes = std::max(largest.disk_bytes, footprint.disk_bytes);
    for (const auto* names : {&partition.replicas(), &partition.pending_replicas()}) {
      for (const std::string& name : *names) {
        const auto node = nodes_.find(name);
        if (node == nodes_.end()) continue;
        node->second.add_partition(footprint);
        if (name == partition.leaving_replica() || !node->second.is_usable) {
          node->second.mark_leaving(footprint);
        }
      }
    }
  }
  for (auto& [name, node] : nodes_) {
    if (node.tier != tier || !node.is_usable) continue;
    raise_reserve(*node.memory, largest.memory_bytes, kMemoryReserveShare);
    if (tier == Tier::kCold) raise_reserve(*node.disk, largest.disk_bytes, kMaxDiskReserveShare);
  }
}

}  // namespace kestrel::planner

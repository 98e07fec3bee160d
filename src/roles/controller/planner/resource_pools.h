// The memory and disks of the search nodes, and what the manifest assigns to them. Not thread-safe.
//
// A node with node.memory_mb has a memory pool of its own. The other search nodes of a host share
// one pool: the host's memory, less that of its other nodes. Nothing divides a shared pool between
// the tiers except the partitions that are placed in it.
#pragma once

#include <map>

#include "roles/controller/planner/footprint.h"

namespace kestrel::planner {

// The share of a memory pool that stays free for the copy of a partition that is being replaced. A
// larger hot copy waits until a replica has unloaded the original (replica_unloading.h).
inline constexpr double kMemoryReserveShare = 1.0 / 16;
// A disk keeps at least this share of its reserve, even if it restores a lost replica.
inline constexpr double kMinDiskReserveShare = 0.5;

struct ResourcePool {
  double capacity_bytes = 0;
  // For the second copy of the largest partition while it is replaced.
  double reserve_bytes = 0;
  PerTier<double> used_bytes = {};    // Committed and imported partitions, loading ones included.
  double leaving_bytes = 0;           // The part of used_bytes that is being moved away.
  PerTier<double> staged_bytes = {};  // The new segments of other jobs. Only for memory.
  PerTier<int> node_counts = {};      // Neither dead nor draining.

  double get_used_bytes() const { return used_bytes[Tier::kHot] + used_bytes[Tier::kCold]; }
};

// The pools of one search node.
struct NodeResources {
  const pb::NodeStatus* status = nullptr;
  Tier tier = Tier::kHot;
  bool is_usable = false;  // Neither dead nor draining.
  ResourcePool* memory = nullptr;
  ResourcePool* disk = nullptr;
  double memory_bytes = 0;  // This node's part of memory->used_bytes.

  void add_partition(const Footprint& footprint);
  // Requires add_partition.
  void mark_leaving(const Footprint& footprint);
  // True if the partition and the reserves fit in `max_fill` of both pools.
  bool has_capacity_for(const Footprint& footprint, double max_fill = 1) const;
  // Like has_capacity_for, but it may leave the pools at the level at which they are overfull.
  bool has_capacity_for_repair(const Footprint& footprint) const;
  // True if what stays and the reserve exceed `max_fill` of a pool.
  bool is_overfull(double max_fill = 1) const;
};

class ResourcePools {
 public:
  ResourcePools(const ClusterView& view, const pb::Manifest& manifest);
  ResourcePools(const ResourcePools&) = delete;
  ResourcePools& operator=(const ResourcePools&) = delete;

  // Every search node that has sent a heartbeat, by name.
  std::map<std::string, NodeResources>& get_nodes() { return nodes_; }
  const std::map<std::string, NodeResources>& get_nodes() const { return nodes_; }
  // Counts what a job other than an import stages, on the nodes of `partition`.
  void add_staged_bytes(Tier tier, const pb::Partition& partition, double memory_bytes);
  // One replica of each committed and imported partition.
  const Footprint& get_total(Tier tier) const { return totals_[tier]; }

 private:
  void add_node(const ClusterView& view, const pb::Manifest& manifest, Tier tier,
                const pb::NodeStatus& status);
  void subtract_other_nodes(const ClusterView& view);
  void add_layout(Tier tier, const pb::TierLayout& layout, std::span<const Footprint> footprints);
  void add_staged_layout(const ClusterView& view, Tier tier, const pb::TierLayout& committed,
                         const pb::TierLayout& staged);

  std::map<std::string, ResourcePool> memory_pools_;
  std::map<std::string, ResourcePool> disk_pools_;
  std::map<std::string, NodeResources> nodes_;
  PerTier<Footprint> totals_;
};

// Equal for the nodes whose addresses have the same host, and distinct from every node name.
std::string get_host_key(const pb::NodeStatus& status);
// Equal for the nodes that share memory.
std::string get_memory_pool_name(const ClusterView& view, const std::string& node_name);

}  // namespace kestrel::planner

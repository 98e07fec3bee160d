#include "cluster/config/host_sharing.h"

#include <sys/stat.h>

#include <algorithm>

namespace kestrel::config {
namespace {

constexpr std::uint64_t kHostMemoryPerRoleMemory = 4;
// One loop serves tens of thousands of searches per second, and each loop probes every node.
constexpr std::uint64_t kMaxDefaultLoopCount = 4;

std::size_t count_host_nodes(const ClusterConfig& cluster, const NodeConfig& node, Role role) {
  return std::ranges::count_if(cluster.nodes, [&](const NodeConfig& other) {
    return other.role == role && other.get_host() == node.get_host();
  });
}

// The nodes of `kestrel local` have one host, but stand for separate machines.
bool is_same_machine(const NodeConfig& left, const NodeConfig& right) {
  return left.machine == right.machine && left.get_host() == right.get_host();
}

bool has_local_hot_node(const ClusterConfig& cluster, const NodeConfig& node) {
  return std::ranges::any_of(cluster.nodes, [&](const NodeConfig& other) {
    return other.role == Role::kHot && is_same_machine(other, node);
  });
}

}  // namespace

void limit_default_memory(ClusterConfig& cluster) {
  for (NodeConfig& node : cluster.nodes) {
    if ((node.role != Role::kBuilder && node.role != Role::kGateway) || !node.shares_memory)
      continue;
    if (count_host_nodes(cluster, node, Role::kHot) + count_host_nodes(cluster, node, Role::kCold) >
        0) {
      node.settings.node_memory_mb /=
          kHostMemoryPerRoleMemory * count_host_nodes(cluster, node, node.role);
    }
  }
}

bool should_yield_to_hot_node(const ClusterConfig& cluster, const NodeConfig& node) {
  return node.role == Role::kCold && has_local_hot_node(cluster, node);
}

bool is_disk_separate_from_cold_nodes(const ClusterConfig& cluster, const NodeConfig& node) {
  struct stat own = {};
  return count_host_nodes(cluster, node, Role::kCold) > 0 &&
         ::stat(node.data_directory.c_str(), &own) == 0 &&
         std::ranges::all_of(cluster.nodes, [&](const NodeConfig& other) {
           struct stat cold = {};
           return other.role != Role::kCold || other.get_host() != node.get_host() ||
                  (::stat(other.data_directory.c_str(), &cold) == 0 && cold.st_dev != own.st_dev);
         });
}

// Fewer loops find more messages waiting at each wakeup. See journal/local-replica.md.
std::uint64_t choose_gateway_loop_count(const ClusterConfig& cluster, const NodeConfig& node) {
  if (node.settings.gateway_threads > 0) return node.settings.gateway_threads;
  const std::uint64_t thread_count = node.settings.node_threads;
  const std::uint64_t share = has_local_hot_node(cluster, node)
                                  ? std::max<std::uint64_t>(2, thread_count / 4)
                                  : thread_count;
  return std::min({thread_count, share, kMaxDefaultLoopCount});
}

std::vector<std::string> list_local_names(const ClusterConfig& cluster, const NodeConfig& node) {
  std::vector<std::string> names;
  for (const NodeConfig& other : cluster.nodes) {
    if (is_same_machine(other, node)) names.push_back(other.name);
  }
  return names;
}

}  // namespace kestrel::config

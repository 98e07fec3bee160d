// Defaults for nodes whose addresses have the same host. The controller divides the memory that is
// left among the hot and cold nodes.
#pragma once

#include "cluster/config/cluster_config.h"

namespace kestrel::config {

// Builders and gateways size themselves by node.memory_mb. On a host that has a search node, its
// default is a quarter of the memory for each of the two roles.
void limit_default_memory(ClusterConfig& cluster);

// True for a cold node that competes with a hot node for cores.
bool should_yield_to_hot_node(const ClusterConfig& cluster, const NodeConfig& node);

// True if the host of `node` has cold nodes, and the data directory of each exists and is on
// another file system than that of `node`.
bool is_disk_separate_from_cold_nodes(const ClusterConfig& cluster, const NodeConfig& node);

// Applies the default of gateway.threads, which is lower on the machine of a hot node.
std::uint64_t choose_gateway_loop_count(const ClusterConfig& cluster, const NodeConfig& node);

// Returns the names of the nodes on the machine of `node`, including its own.
std::vector<std::string> list_local_names(const ClusterConfig& cluster, const NodeConfig& node);

}  // namespace kestrel::config

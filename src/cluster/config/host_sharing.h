// Defaults for nodes whose addresses have the same host. The controller divides the memory that is
// left among the hot and cold nodes.
#pragma once

#include "cluster/config/cluster_config.h"

namespace kestrel::config {

// Builders without node.memory_mb get a quarter of a host that has a search node.
void limit_builder_memory(ClusterConfig& cluster);

// True for a cold node that competes with a hot node for cores.
bool should_yield_to_hot_node(const ClusterConfig& cluster, const NodeConfig& node);

}  // namespace kestrel::config

#pragma once

#include <memory>
#include <string_view>

#include "cluster/config/cluster_config.h"
#include "io/rpc/credentials.h"
#include "io/store/object_store.h"

namespace kestrel::config {

// What a process needs to reach the cluster.
struct ClusterContext {
  ClusterConfig cluster;
  rpc::Credentials credentials;
  std::shared_ptr<store::ObjectStore> store;
};

// The argument of each role's `Status run_ROLE(const NodeContext&)`, which returns only on a
// fatal error. Nodes are crash-only: SIGTERM ends the process without a shutdown sequence.
struct NodeContext : ClusterContext {
  NodeConfig node;
};

// For operator commands, which use the "admin" certificate.
Result<ClusterContext> open_cluster_context(const Path& config_path);
// Also creates the node's data directory.
Result<NodeContext> open_node_context(const Path& config_path, std::string_view node_name);

}  // namespace kestrel::config

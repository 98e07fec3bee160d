#pragma once

#include <atomic>
#include <memory>
#include <string_view>

#include "cluster/config/cluster_config.h"
#include "cluster/ownership/owned_store.h"
#include "io/rpc/credentials.h"

namespace kestrel::config {

// What a process needs to reach the cluster.
struct ClusterContext {
  ClusterConfig cluster;
  rpc::Credentials credentials;
  std::shared_ptr<ownership::OwnedStore> store;  // Null in a process that does not use it.
};

// The argument of each role's `Status run_ROLE(const NodeContext&)`, which returns only on a
// fatal error. Nodes are crash-only: SIGTERM ends the process at once, but a gateway drains first.
struct NodeContext : ClusterContext {
  NodeConfig node;
  // The node's probe reports it ready until this time, which each heartbeat sets.
  std::shared_ptr<std::atomic<Clock::time_point>> readiness_deadline =
      std::make_shared<std::atomic<Clock::time_point>>();
};

// For operator commands, which use the "admin" certificate.
Result<ClusterContext> open_cluster_context(const Path& config_path);
// Also opens the object store, which needs its credentials.
Result<ClusterContext> open_context_with_store(const Path& config_path);
// Also creates the node's data directory.
Result<NodeContext> open_node_context(const Path& config_path, std::string_view node_name);

// Calls ownership::issue_log_permit with the store settings of the first log node, because only
// that role's credentials may write under log/. Needs no certificate.
Status bootstrap_cluster(const ClusterConfig& cluster);

}  // namespace kestrel::config

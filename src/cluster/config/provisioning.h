// Creates and changes a cluster's configuration directory. A change is validated before it is
// written, and replaces the file atomically. Comments in the file are not preserved.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cluster/config/cluster_config.h"

namespace kestrel::config {

inline constexpr std::string_view kConfigFileName = "cluster.toml";
inline constexpr std::string_view kAdminKeyFileName = "admin.key";

struct NodeDefinition {
  std::string name;
  Role role = Role::kLog;
  std::string address;
  std::string machine;  // Empty: the host of `address`.
  // Empty: nodes/NAME beside the configuration file, or for an added node, beside other nodes'.
  Path data_directory;
  std::string zone;  // Empty: node.zone is not set for this node.
};

// Returns `node` with the named role. The role "search" stands for both tiers on one machine:
// NAME-hot, and NAME-cold on the next port. Their data directories end in "-hot" and "-cold" too.
Result<std::vector<NodeDefinition>> define_nodes(NodeDefinition node, std::string_view role_name);

// Parses NAME=ROLE@HOST:PORT[,DATA_DIRECTORY], with the roles of define_nodes.
Result<std::vector<NodeDefinition>> parse_node_definitions(const std::string& text);

struct ConfigChange {
  // A new node gets a certificate. For an existing node only the address changes.
  std::vector<NodeDefinition> nodes;
  std::vector<std::string> removed_node_names;
  // Each is [NODE_OR_ROLE:]KEY=VALUE. The name of a search machine stands for both of its nodes.
  std::vector<std::string> setting_assignments;
  // The names of `nodes` belonged to removed nodes, so their files in tls/ are not foreign.
  bool reuses_names = false;
  // change_cluster_config calls it once the change is found valid. An error cancels the change.
  std::function<Status()> before_write = [] { return Status(); };
};

// Creates a new cluster identity in `directory`: the configuration file, the admin key and the
// certificates. Returns kAlreadyExists if the directory has a configuration file.
Result<ClusterConfig> create_cluster(const Path& directory, const ConfigChange& change);

// Overwrites tls/admin.crt and tls/admin.key with a new identity. Requires tls/ca.key.
Status issue_operator_certificate(const ClusterConfig& cluster);

// Waits for an exclusive lock on tls/, which change_cluster_config takes too.
Result<File> lock_config(const Path& config_path);

// Adding a node requires tls/ca.key.
Result<ClusterConfig> change_cluster_config(const Path& config_path, const ConfigChange& change);

}  // namespace kestrel::config

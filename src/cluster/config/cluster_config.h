// The cluster's configuration file. Relative paths in it are relative to its directory, which
// also holds admin.key and tls/{ca,admin,NODE}.{crt,key}.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/status.h"
#include "cluster/config/resource_limits.h"
#include "cluster/config/settings.h"
#include "io/rpc/credentials.h"
#include "io/store/object_store.h"

namespace kestrel::config {

enum class Role { kLog, kHot, kCold, kGateway, kController, kBuilder };
inline constexpr std::array<std::string_view, 6> kRoleNames = {"log",     "hot",        "cold",
                                                               "gateway", "controller", "builder"};

std::string_view get_role_name(Role role);
Result<Role> parse_role(std::string_view name);

struct NodeConfig {
  std::string name;
  Role role = Role::kLog;
  // "host:port" to advertise: HTTP(S) for a gateway, RPC for other roles.
  std::string address;
  // Failure domain. Defaults to the host of `address`; `kestrel local` uses the node name.
  std::string machine;
  Path data_directory;
  // The cluster's settings with this node's overrides.
  Settings settings;
  // True if settings.node_memory_mb is the memory of the whole host, because it was not set.
  bool shares_memory = false;

  // The host of `address`.
  std::string get_host() const;
  // node.listen_address, which defaults to `address` and may omit the port.
  std::string get_listen_address() const;
};

struct ClusterConfig {
  Path directory;
  std::string cluster_id;
  // Hexadecimal SHA-256 of the first admin key. The first manifest takes it as key "admin".
  std::string admin_key_sha256;
  Settings settings;
  // The log replicas at creation. Later membership is recorded in the log.
  std::vector<std::string> initial_log_members;
  std::vector<NodeConfig> nodes;
  // The file that load_cluster_config read. Empty for any other origin.
  Path file_path;

  Result<NodeConfig> find_node(std::string_view name) const;
  std::vector<std::string> get_addresses(Role role) const;
  // `name` is a node name, "ca" or "admin".
  Path get_certificate_path(std::string_view name) const;
  Path get_private_key_path(std::string_view name) const;
  Result<rpc::Identity> read_identity(std::string_view name) const;
};

store::StoreOptions make_store_options(const Settings& settings);

Result<ClusterConfig> load_cluster_config(const Path& path);

}  // namespace kestrel::config

#include "cluster/config/cluster_config.h"

#include <fmt/ranges.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>

#include "cluster/config/config_document.h"

namespace kestrel::config {

std::string_view get_role_name(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

Result<Role> parse_role(std::string_view name) {
  const auto* match = std::ranges::find(kRoleNames, name);
  if (match != kRoleNames.end()) return static_cast<Role>(match - kRoleNames.begin());
  return make_error(StatusCode::kInvalidArgument, "unknown role '{}'; valid roles: {}", name,
                    fmt::join(kRoleNames, ", "));
}

Result<NodeConfig> ClusterConfig::find_node(std::string_view name) const {
  const auto node = std::ranges::find(nodes, name, &NodeConfig::name);
  if (node != nodes.end()) return *node;
  return make_error(StatusCode::kNotFound, "the configuration has no node '{}'", name);
}

std::vector<std::string> ClusterConfig::get_addresses(Role role) const {
  std::vector<std::string> addresses;
  for (const NodeConfig& node : nodes) {
    if (node.role == role) addresses.push_back(node.address);
  }
  return addresses;
}

Path ClusterConfig::get_certificate_path(std::string_view name) const {
  return directory / "tls" / fmt::format("{}.crt", name);
}

Path ClusterConfig::get_private_key_path(std::string_view name) const {
  return directory / "tls" / fmt::format("{}.key", name);
}

Result<rpc::Identity> ClusterConfig::read_identity(std::string_view name) const {
  rpc::Identity identity;
  ASSIGN_OR_RETURN(identity.certificate_pem, read_file(get_certificate_path(name)));
  ASSIGN_OR_RETURN(identity.private_key_pem, read_file(get_private_key_path(name)));
  return identity;
}

std::uint64_t get_core_count() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof(cores), &cores);
  return CPU_COUNT(&cores);
}

std::uint64_t get_physical_memory_mb() {
  return (::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE)) >> 20;
}

Result<ClusterConfig> load_cluster_config(const Path& path) {
  ASSIGN_OR_RETURN(const toml::table document, read_config_document(path));
  return parse_config_document(document, path);
}

}  // namespace kestrel::config

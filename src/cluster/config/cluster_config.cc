#include "cluster/config/cluster_config.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/config/config_document.h"
#include "io/rpc/address.h"

namespace kestrel::config {

std::string_view get_role_name(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

Result<Role> parse_role(std::string_view name) {
  const auto* match = std::ranges::find(kRoleNames, name);
  if (match != kRoleNames.end()) return static_cast<Role>(match - kRoleNames.begin());
  return make_error(StatusCode::kInvalidArgument, "unknown role '{}'; valid roles: {}", name,
                    fmt::join(kRoleNames, ", "));
}

std::string NodeConfig::get_host() const { return rpc::parse_address(address).value().host; }

std::string NodeConfig::get_listen_address() const {
  const std::string& listen_address = settings.node_listen_address;
  if (listen_address.empty()) return address;
  const bool has_port =
      listen_address.find(':') != std::string::npos && !listen_address.ends_with(']');
  return has_port ? listen_address : listen_address + address.substr(address.rfind(':'));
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
  // While a pair is being replaced, the key file holds its certificate too.
  const std::size_t offset = identity.private_key_pem.find("-----BEGIN CERTIFICATE-----");
  if (offset != std::string::npos)
    identity.certificate_pem = identity.private_key_pem.substr(offset);
  return identity;
}

store::StoreOptions make_store_options(const Settings& settings) {
  return {.url = settings.store_url,
          .region = settings.store_region,
          .credentials_file = settings.store_credentials_file,
          .ca_file = settings.store_ca_file,
          .is_virtual_host = settings.store_virtual_host};
}

Result<ClusterConfig> load_cluster_config(const Path& path) {
  ASSIGN_OR_RETURN(const toml::table document, read_config_document(path));
  ASSIGN_OR_RETURN(ClusterConfig cluster, parse_config_document(document, path));
  cluster.file_path = std::filesystem::absolute(path);
  return cluster;
}

}  // namespace kestrel::config

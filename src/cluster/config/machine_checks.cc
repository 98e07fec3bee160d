#include "cluster/config/machine_checks.h"

#include <fmt/ranges.h>
#include <sys/socket.h>

#include <algorithm>
#include <set>

#include "base/run_with_timeout.h"
#include "cluster/archive/markers.h"
#include "io/rpc/descriptor.h"
#include "io/rpc/host_lookup.h"

namespace kestrel::config {
namespace {

// Only an address of this machine can be bound. Sends nothing to `address`.
bool is_local_address(const boost::asio::ip::address& address) {
  const rpc::Endpoint endpoint(address, 0);
  const rpc::Descriptor socket(
      ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  return ::bind(socket.get_value(), endpoint.data(), endpoint.size()) == 0;
}

bool is_local_host(const std::string& host) {
  const Result<rpc::IpAddresses> addresses = rpc::resolve_host(host);
  return addresses.ok() && std::ranges::any_of(*addresses, is_local_address);
}

bool is_called_by_nodes(const NodeConfig& node) {
  return node.role != Role::kGateway && node.role != Role::kController &&
         node.role != Role::kBuilder;
}

bool is_loopback_or_wildcard(const std::string& host) {
  return host.starts_with("127.") || host == "localhost" || host == "::1" || host == "0.0.0.0" ||
         host == "::";
}

bool is_inside(const Path& path, const Path& directory) {
  const Path relative = path.lexically_relative(directory);
  return !relative.empty() && *relative.begin() != "..";
}

// Resolves symbolic links, unless the store's file system hangs: a node must start without it.
Path resolve_store_path(const Path& path) {
  constexpr std::chrono::seconds kTimeout{2};
  const auto resolve_links = [path] {
    std::error_code error;
    return std::filesystem::weakly_canonical(path, error);
  };
  return run_with_timeout(kTimeout, resolve_links)
      .value_or(std::filesystem::absolute(path).lexically_normal());
}

}  // namespace

Status check_multi_machine_layout(const ClusterConfig& cluster, bool has_shared_store) {
  std::set<std::string> hosts;
  const NodeConfig* unreachable_node = nullptr;
  for (const NodeConfig& node : cluster.nodes) {
    // A gateway neither uses the store nor is called by other nodes.
    if (node.role == Role::kGateway) continue;
    hosts.insert(node.get_host());
    if (is_called_by_nodes(node) && is_loopback_or_wildcard(node.get_host()))
      unreachable_node = &node;
  }
  if ((has_shared_store && unreachable_node == nullptr) || hosts.size() < 2 ||
      std::ranges::all_of(hosts, is_local_host)) {
    return {};
  }
  if (!has_shared_store) {
    return make_error(StatusCode::kInvalidArgument,
                      "the nodes run on several hosts ({}), which need a shared object store: set "
                      "store.url to an S3 bucket, or to the absolute path of a shared file system",
                      fmt::join(hosts, ", "));
  }
  return make_error(StatusCode::kInvalidArgument,
                    "other machines cannot reach node {} at address={}: give its own host, and set "
                    "node.listen_address to listen elsewhere",
                    unreachable_node->name, unreachable_node->address);
}

Status check_listen_address(const ClusterConfig& cluster, const NodeConfig& node) {
  // Without that setting, a node binds its own address, which therefore locates its machine.
  const auto binds_own_address = [](const NodeConfig& candidate) {
    return candidate.settings.node_listen_address.empty();
  };
  if (!is_called_by_nodes(node) || !binds_own_address(node) ||
      is_loopback_or_wildcard(node.get_host())) {
    return {};
  }
  ASSIGN_OR_RETURN(const rpc::IpAddresses addresses, rpc::wait_for_host(node.get_host()));
  if (!std::ranges::all_of(addresses, &boost::asio::ip::address::is_loopback)) return {};
  std::set<std::string> checked_hosts = {node.get_host()};
  for (const NodeConfig& peer : cluster.nodes) {
    if (!binds_own_address(peer) || !checked_hosts.insert(peer.get_host()).second) continue;
    const Result<rpc::IpAddresses> peer_addresses = rpc::resolve_host(peer.get_host());
    if (!peer_addresses.ok() || std::ranges::any_of(*peer_addresses, is_local_address)) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "host={} of node {} resolves to the loopback address {} here, so node {} on "
                      "another machine could not reach it: remove that entry from /etc/hosts, or "
                      "set node.listen_address to 0.0.0.0",
                      node.get_host(), node.name, addresses[0].to_string(), peer.name);
  }
  return {};
}

Status check_data_directory(const NodeConfig& node) {
  const Path directory = std::filesystem::weakly_canonical(node.data_directory);
  bool has_store = std::ranges::any_of(
      std::array{archive::kOwnerMarkerKey, archive::kCreationMarkerKey,
                 archive::kBackupDescriptorKey},
      [&](const char* key) { return std::filesystem::is_regular_file(directory / key); });
  if (!store::is_s3_url(node.settings.store_url)) {
    const Path root = resolve_store_path(node.settings.store_url);
    has_store |= is_inside(root / "builds", directory / "builds") ||
                 is_inside(root, directory / "segments") || is_inside(directory, root / "builds");
  }
  if (!has_store) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "data_dir={} of node {} overlaps an object store or a backup",
                    node.data_directory.string(), node.name);
}

}  // namespace kestrel::config

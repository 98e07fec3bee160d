#include "cluster/config/machine_checks.h"

#include <fmt/ranges.h>
#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/run_with_timeout.h"
#include "cluster/archive/markers.h"

namespace kestrel::config {
namespace {

// Only an address of this machine can be bound. Sends nothing to `host`.
bool is_local_host(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* address = nullptr;
  if (::getaddrinfo(host.c_str(), "0", &hints, &address) != 0) return false;
  const int descriptor = ::socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const bool is_local = ::bind(descriptor, address->ai_addr, address->ai_addrlen) == 0;
  ::close(descriptor);
  ::freeaddrinfo(address);
  return is_local;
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
    const bool is_called = node.role != Role::kController && node.role != Role::kBuilder;
    if (is_called && is_loopback_or_wildcard(node.get_host())) unreachable_node = &node;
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

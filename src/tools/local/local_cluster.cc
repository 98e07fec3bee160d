#include "tools/local/local_cluster.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "cluster/config/node_context.h"
#include "cluster/config/provisioning.h"
#include "io/rpc/server.h"
#include "tools/local/supervisor.h"

namespace kestrel::local {
namespace {

using config::Role;

constexpr int kPortCount = 100;
// Exists from before a directory's configuration is written until its store holds the log permit.
constexpr char kPendingBootstrapFileName[] = "bootstrap-pending";

// How many nodes a role has, and the fraction of the machine that they may use together.
struct RoleAllocation {
  Role role;
  std::uint32_t node_count;
  double core_fraction;
  double memory_fraction;
};

Result<std::vector<RoleAllocation>> allocate_roles(const std::vector<std::string>& node_counts) {
  std::vector<RoleAllocation> allocations = {
      {Role::kGateway, 2, 0.5, 0.1}, {Role::kLog, 3, 0.25, 0.1},     {Role::kHot, 2, 0.75, 0.5},
      {Role::kCold, 2, 0.5, 0.2},    {Role::kController, 2, 0, 0.1}, {Role::kBuilder, 1, 1, 0.3}};
  for (const std::string& text : node_counts) {
    const std::pair<std::string, std::string> assignment = absl::StrSplit(text, '=');
    ASSIGN_OR_RETURN(const Role role, config::parse_role(assignment.first));
    std::uint32_t& count = std::ranges::find(allocations, role, &RoleAllocation::role)->node_count;
    if (!absl::SimpleAtoi(assignment.second, &count) || count == 0) {
      return make_error(StatusCode::kInvalidArgument, "'{}' is not ROLE=COUNT, COUNT > 0", text);
    }
  }
  return allocations;
}

std::string format_loopback_address(int port) { return fmt::format("127.0.0.1:{}", port); }

// Each role has its own share of the cores and memory, which would override a cluster-wide value.
std::vector<std::string> expand_assignments(const std::vector<std::string>& assignments) {
  std::vector<std::string> expanded;
  for (const std::string& text : assignments) {
    if (!text.starts_with("node.threads=") && !text.starts_with("node.memory_mb=")) continue;
    for (const std::string_view role : config::kRoleNames) {
      expanded.push_back(fmt::format("{}:{}", role, text));
    }
  }
  std::ranges::copy(assignments, std::back_inserter(expanded));
  return expanded;
}

Result<config::ClusterConfig> create_config(const LocalClusterOptions& options) {
  ASSIGN_OR_RETURN(const auto allocations, allocate_roles(options.node_counts));
  config::ConfigChange change;
  for (const RoleAllocation& allocation : allocations) {
    const std::string_view role_name = config::get_role_name(allocation.role);
    if (change.nodes.size() + allocation.node_count > kPortCount) {
      return make_error(StatusCode::kInvalidArgument, "a local cluster has at most {} nodes",
                        kPortCount);
    }
    for (std::uint32_t index = 0; index < allocation.node_count; ++index) {
      const std::string name = fmt::format("{}-{}", role_name, index);
      const std::string address = format_loopback_address(options.first_port + change.nodes.size());
      change.nodes.push_back({name, allocation.role, address, name});
    }
    const std::uint64_t thread_count =
        config::get_core_count() * allocation.core_fraction / allocation.node_count;
    const std::uint64_t memory_mb =
        config::get_usable_memory_mb() * allocation.memory_fraction / allocation.node_count;
    change.setting_assignments.push_back(
        fmt::format("{}:node.threads={}", role_name, std::max<std::uint64_t>(thread_count, 2)));
    change.setting_assignments.push_back(fmt::format("{}:node.memory_mb={}", role_name, memory_mb));
  }
  std::ranges::copy(expand_assignments(options.settings),
                    std::back_inserter(change.setting_assignments));
  return config::create_cluster(options.directory, change);
}

// Moves the nodes to the requested port range if the first gateway is not at its start.
Result<config::ClusterConfig> reopen_config(const LocalClusterOptions& options, const Path& path) {
  ASSIGN_OR_RETURN(config::ClusterConfig cluster, config::load_cluster_config(path));
  std::stable_partition(cluster.nodes.begin(), cluster.nodes.end(),
                        [](const auto& node) { return node.role == Role::kGateway; });
  config::ConfigChange change{.setting_assignments = expand_assignments(options.settings)};
  for (const config::NodeConfig& node : cluster.nodes) {
    if (!node.address.starts_with("127.0.0.1:")) {
      return make_error(StatusCode::kFailedPrecondition, "{} is not a local cluster: address={}",
                        path.string(), node.address);
    }
    change.nodes.push_back(
        {node.name, node.role, format_loopback_address(options.first_port + change.nodes.size())});
  }
  if (change.nodes.at(0).address == cluster.nodes[0].address) change.nodes.clear();
  return config::change_cluster_config(path, change);
}

Status check_ports_are_free(const config::ClusterConfig& cluster) {
  rpc::EventLoop loop;
  loop.stop();
  for (const config::NodeConfig& node : cluster.nodes) {
    RETURN_IF_ERROR(rpc::Server({&loop}, nullptr).listen(node.address).status());
  }
  return {};
}

}  // namespace

Status run_local_cluster(const LocalClusterOptions& options) {
  const Path config_path = std::filesystem::absolute(options.directory) / config::kConfigFileName;
  RETURN_IF_ERROR(create_directories_durably(config_path.parent_path()));
  ASSIGN_OR_RETURN(const File lock, lock_directory(options.directory));
  const bool is_new = !std::filesystem::exists(config_path);
  const Path pending_path = config_path.parent_path() / kPendingBootstrapFileName;
  if (is_new) RETURN_IF_ERROR(write_file_atomically(pending_path, ""));
  ASSIGN_OR_RETURN(const config::ClusterConfig cluster,
                   is_new ? create_config(options) : reopen_config(options, config_path));
  if (std::filesystem::exists(pending_path)) {
    RETURN_IF_ERROR(config::bootstrap_cluster(cluster));
    std::filesystem::remove(pending_path);
    RETURN_IF_ERROR(sync_directory(pending_path.parent_path()));
  }
  if (!options.should_start) return {};
  RETURN_IF_ERROR(check_ports_are_free(cluster));
  fmt::print(stderr, "Starting {} nodes. API: http://{} Key: {}\n", cluster.nodes.size(),
             format_loopback_address(options.first_port),
             (cluster.directory / config::kAdminKeyFileName).string());
  return supervise_nodes(cluster, config_path, options.should_restart);
}

}  // namespace kestrel::local

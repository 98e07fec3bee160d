#include <map>

#include "cluster/config/provisioning.h"
#include "io/rpc/address.h"
#include "tools/admin/text_format.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

struct InitOptions {
  std::string directory;
  std::vector<std::string> nodes;
  std::vector<std::string> settings;
  bool allows_nonredundant_log = false;
};

// A cluster on one machine cannot outlast it anyway, and is accepted.
Status check_log_redundancy(const std::vector<config::NodeDefinition>& nodes) {
  std::map<std::string, std::size_t> replica_counts;
  std::size_t total_count = 0;
  for (const config::NodeDefinition& node : nodes) {
    ASSIGN_OR_RETURN(const rpc::Address address, rpc::parse_address(node.address));
    replica_counts[address.host] += node.role == config::Role::kLog;
    total_count += node.role == config::Role::kLog;
  }
  for (const auto& [host, replica_count] : replica_counts) {
    if (replica_counts.size() == 1 || replica_count == 0 || 2 * replica_count < total_count)
      continue;
    return make_error(StatusCode::kInvalidArgument,
                      "host={} has {} of {} log nodes, so its loss stops the log and may lose "
                      "acknowledged writes: put log nodes on three or more machines, or pass "
                      "--allow-nonredundant-log",
                      host, replica_count, total_count);
  }
  return {};
}

Status initialize_cluster(const InitOptions& options) {
  config::ConfigChange change{.setting_assignments = options.settings};
  for (const std::string& text : options.nodes) {
    ASSIGN_OR_RETURN(const auto nodes, config::parse_node_definitions(text));
    change.nodes.insert(change.nodes.end(), nodes.begin(), nodes.end());
  }
  if (!options.allows_nonredundant_log) RETURN_IF_ERROR(check_log_redundancy(change.nodes));
  ASSIGN_OR_RETURN(const auto cluster, config::create_cluster(options.directory, change));
  fmt::print(
      "Created cluster {0} in {1}.\n"
      "Copy {4} to each node's machine, and run there:\n"
      "  kestrel serve --config {2} --node NODE\n"
      "Permit its first start once, unless you restore a backup into it:\n"
      "  kestrel bootstrap --config {5}\n"
      "Keep {3}, tls/admin.key and tls/ca.key on the operator's machine.\n",
      cluster.cluster_id, cluster.directory.string(), config::kConfigFileName,
      config::kAdminKeyFileName, admin::format_node_files(cluster, config::kConfigFileName, "NODE"),
      (cluster.directory / config::kConfigFileName).string());
  return {};
}

}  // namespace

void add_init_command(CLI::App& app) {
  auto options = std::make_shared<InitOptions>();
  CLI::App* command =
      app.add_subcommand("init", "Create a cluster's configuration, certificates and admin key");
  command->add_option("--directory", options->directory, "Output directory")->required();
  command
      ->add_option("--node", options->nodes,
                   "NAME=ROLE@HOST:PORT[,DATA_DIRECTORY]. The role search defines NAME-hot, and "
                   "NAME-cold on PORT+1")
      ->required();
  command->add_option("--set", options->settings, "Setting, as [NODE_OR_ROLE:]KEY=VALUE");
  command->add_flag("--allow-nonredundant-log", options->allows_nonredundant_log,
                    "Accept a log that the loss of one of several machines stops");
  set_action(*command, [options] { return initialize_cluster(*options); });
}

}  // namespace kestrel::cli

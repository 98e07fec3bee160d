#include "cluster/log_client/log_client.h"
#include "tools/admin/status_report.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

struct StatusArguments {
  std::string config_path;
  bool is_json = false;
};

Status print_status(const StatusArguments& arguments) {
  ASSIGN_OR_RETURN(const auto context, config::open_cluster_context(arguments.config_path));
  log_client::LogClient client(context);
  const Deadline deadline = make_deadline(std::chrono::seconds(5));
  const Result<pb::ClusterStatus> cluster = client.get_cluster_status(deadline);
  if (!cluster.ok()) {
    fmt::print(stderr, "{}", admin::format_log_replicas(client, context.cluster));
    return cluster.status();
  }
  ASSIGN_OR_RETURN(const pb::ManifestResponse state, client.get_manifest(deadline));
  fmt::print("{}", arguments.is_json
                       ? admin::format_status_json(*cluster, state.manifest())
                       : admin::format_status_text(*cluster, state.manifest(),
                                                   context.cluster.settings.partition_replicas));
  return {};
}

}  // namespace

void add_status_command(CLI::App& app) {
  auto arguments = std::make_shared<StatusArguments>();
  CLI::App* command = app.add_subcommand("status", "Show the cluster's tiers, nodes and builds");
  command->add_option("--config", arguments->config_path, "Cluster configuration file")->required();
  command->add_flag("--json", arguments->is_json, "Print every heartbeat and the manifest as JSON");
  set_action(*command, [arguments] { return print_status(*arguments); });
}

}  // namespace kestrel::cli

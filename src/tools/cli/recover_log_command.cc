#include "cluster/log_client/log_client.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

using namespace std::chrono_literals;

struct RecoverLogOptions {
  std::string config_path;
  bool accepts_data_loss = false;
};

// Prints each replica's state and returns the addresses of those that are recovering.
std::vector<std::string> survey_replicas(const config::ClusterConfig& cluster,
                                         log_client::LogClient& client) {
  std::vector<std::string> recovering_addresses;
  for (const config::NodeConfig& node : cluster.nodes) {
    if (node.role != config::Role::kLog) continue;
    const auto description = client.describe_replica(node.address, make_deadline(2s));
    const bool is_recovering = description.ok() && description->is_recovering();
    if (is_recovering) recovering_addresses.push_back(node.address);
    const char* state = is_recovering ? "recovering" : "running";
    fmt::print("{} at {}: {}\n", node.name, node.address, description.ok() ? state : "unreachable");
  }
  return recovering_addresses;
}

Status recover_log(const RecoverLogOptions& options) {
  ASSIGN_OR_RETURN(const auto context, config::open_cluster_context(options.config_path));
  log_client::LogClient client(context);
  const bool is_available = client.confirm_commit(make_deadline(3s)).ok();
  const std::vector<std::string> addresses = survey_replicas(context.cluster, client);
  if (is_available) {
    fmt::print("The log is available. No recovery was forced.\n");
    return {};
  }
  if (addresses.empty()) {
    return absl::FailedPreconditionError(
        "no replica is recovering; start a majority of the replicas");
  }
  if (!options.accepts_data_loss) {
    return absl::FailedPreconditionError(
        "start the unreachable replicas, or pass --accept-data-loss to discard any acknowledged "
        "writes that only they hold");
  }
  for (const auto& address : addresses)
    RETURN_IF_ERROR(client.force_recovery(address, make_deadline(5s)));
  ASSIGN_OR_RETURN(const auto confirmation, client.confirm_commit(make_deadline(30s)));
  fmt::print("The log is available at position {}.\n", confirmation.commit_position());
  return {};
}

}  // namespace

void add_recover_log_command(CLI::App& app) {
  auto options = std::make_shared<RecoverLogOptions>();
  CLI::App* command = app.add_subcommand(
      "recover-log", "End the recovery of log replicas that wait for an unreachable one");
  command->add_option("--config", options->config_path, "Cluster configuration file")->required();
  command->add_flag("--accept-data-loss", options->accepts_data_loss,
                    "Discard acknowledged writes that only unreachable replicas hold");
  set_action(*command, [options] { return recover_log(*options); });
}

}  // namespace kestrel::cli

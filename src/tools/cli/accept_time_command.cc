#include "cluster/log_client/log_client.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

Status accept_time(const std::string& config_path) {
  ASSIGN_OR_RETURN(const auto context, config::open_cluster_context(config_path));
  log_client::LogClient client(context);
  const Deadline deadline = make_deadline(std::chrono::seconds(60));
  ASSIGN_OR_RETURN(const pb::ClusterStatus status, client.get_cluster_status(deadline));
  if (status.withheld_time_ms() == 0) {
    fmt::print("Log time follows the clocks. There is no step to accept.\n");
    return {};
  }
  RETURN_IF_ERROR(client.accept_time(deadline));
  fmt::print("Log time has advanced by {:.1f} days.\n", status.withheld_time_ms() / 86'400'000.0);
  return {};
}

}  // namespace

void add_accept_time_command(CLI::App& app) {
  auto config_path = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand(
      "accept-time", "Let log time follow a forward step of the clocks, as after long downtime");
  command->add_option("--config", *config_path, "Cluster configuration file")->required();
  set_action(*command, [config_path] { return accept_time(*config_path); });
}

}  // namespace kestrel::cli

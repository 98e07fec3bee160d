#include "cluster/config/node_context.h"
#include "cluster/ownership/log_permit.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

Status run_bootstrap(const std::string& config_path) {
  ASSIGN_OR_RETURN(const auto cluster, config::load_cluster_config(config_path));
  RETURN_IF_ERROR(config::bootstrap_cluster(cluster));
  fmt::print("Cluster {} creates its log once all log nodes run. The permit expires in {} hours.\n",
             cluster.cluster_id, ownership::kLogPermitLifetime.count());
  return {};
}

}  // namespace

void add_bootstrap_command(CLI::App& app) {
  auto config_path = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand("bootstrap", "Permit a new cluster to create its log");
  command->add_option("--config", *config_path, "Cluster configuration file")->required();
  set_action(*command, [config_path] { return run_bootstrap(*config_path); });
}

}  // namespace kestrel::cli

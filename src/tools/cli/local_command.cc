#include "tools/cli/command.h"
#include "tools/local/local_cluster.h"

namespace kestrel::cli {

void add_local_command(CLI::App& app) {
  auto options = std::make_shared<local::LocalClusterOptions>();
  CLI::App* command =
      app.add_subcommand("local", "Run a cluster on this machine, one process per node");
  command->add_option("--data-dir", options->directory, "Directory to create or reopen")
      ->required();
  command->add_option("--port", options->first_port, "First of 100 ports; gateways come first")
      ->check(CLI::Range(1, 65'436))
      ->capture_default_str();
  command->add_option("--set", options->settings, "Setting, as [NODE_OR_ROLE:]KEY=VALUE");
  command->add_option("--nodes", options->node_counts, "ROLE=COUNT for a new cluster");
  command->add_flag("!--no-restart", options->should_restart, "Do not restart a node that exits");
  command->add_flag("!--init-only", options->should_start, "Write the configuration and exit");
  set_action(*command, [options] { return local::run_local_cluster(*options); });
}

}  // namespace kestrel::cli

#include "cluster/config/provisioning.h"
#include "tools/admin/text_format.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

struct InitOptions {
  std::string directory;
  std::vector<std::string> nodes;
  std::vector<std::string> settings;
};

Status initialize_cluster(const InitOptions& options) {
  config::ConfigChange change{.setting_assignments = options.settings};
  for (const std::string& text : options.nodes) {
    ASSIGN_OR_RETURN(const auto nodes, config::parse_node_definitions(text));
    change.nodes.insert(change.nodes.end(), nodes.begin(), nodes.end());
  }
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
  set_action(*command, [options] { return initialize_cluster(*options); });
}

}  // namespace kestrel::cli

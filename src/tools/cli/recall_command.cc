#include "tools/admin/recall_request.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

struct RecallArguments {
  std::string config_path;
  admin::RecallOptions options;
  bool is_json = false;
};

Status print_recall(const RecallArguments& arguments) {
  ASSIGN_OR_RETURN(const auto context, config::open_cluster_context(arguments.config_path));
  log_client::LogClient client(context);
  ASSIGN_OR_RETURN(const auto tiers, admin::measure_recall(client, arguments.options));
  fmt::print("{}", arguments.is_json ? admin::format_recall_json(tiers)
                                     : admin::format_recall_text(tiers));
  return {};
}

}  // namespace

void add_recall_command(CLI::App& app) {
  auto arguments = std::make_shared<RecallArguments>();
  CLI::App* command =
      app.add_subcommand("recall", "Measure each tier's recall@10 against an exact search");
  command->add_option("--config", arguments->config_path, "Cluster configuration file")->required();
  command->add_flag("--json", arguments->is_json, "Print JSON");
  command->add_option("--timeout-s", arguments->options.timeout_s, "Stop sampling after this time")
      ->check(CLI::Range(1, 86'400))
      ->capture_default_str();
  command
      ->add_option("--cpu-percent", arguments->options.cpu_percent,
                   "The share of each tier's threads to use, on idle capacity only")
      ->check(CLI::Range(0.01, 100.0))
      ->capture_default_str();
  set_action(*command, [arguments] { return print_recall(*arguments); });
}

}  // namespace kestrel::cli

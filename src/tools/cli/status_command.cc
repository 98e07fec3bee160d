#include "base/run_with_timeout.h"
#include "cluster/log_client/log_client.h"
#include "cluster/ownership/log_permit.h"
#include "tools/admin/status_report.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

struct StatusArguments {
  std::string config_path;
  bool is_json = false;
};

// A new log does not open without its object store and a permit.
Status explain_log_outage(log_client::LogClient& client, const config::ClusterContext& context,
                          const Status& error) {
  const summary::LogSurvey survey = summary::survey_log(client, context.cluster);
  fmt::print(stderr, "{}", admin::format_log_survey(survey));
  const auto check_store = [cluster = context.cluster]() -> Status {
    ASSIGN_OR_RETURN(const auto store,
                     store::open_object_store(config::make_store_options(cluster.settings)));
    ownership::OwnedStore owned_store(store, cluster.cluster_id);
    return ownership::may_create_log(owned_store).status();
  };
  const Status store_status =
      run_with_timeout(std::chrono::seconds(10), check_store)
          .value_or(absl::UnavailableError("the object store does not answer"));
  if (!store_status.ok()) fmt::print(stderr, "From this machine, {}\n", get_message(store_status));
  return make_error(error.code(), "{}: {}", get_message(error), survey.format_summary());
}

Status print_status(const StatusArguments& arguments) {
  ASSIGN_OR_RETURN(const auto context, config::open_cluster_context(arguments.config_path));
  log_client::LogClient client(context);
  const Deadline deadline = make_deadline(std::chrono::seconds(5));
  const Result<pb::ClusterStatus> cluster = client.get_cluster_status(deadline);
  if (!cluster.ok()) return explain_log_outage(client, context, cluster.status());
  ASSIGN_OR_RETURN(const pb::ManifestResponse state, client.get_manifest(deadline));
  const auto format_status =
      arguments.is_json ? admin::format_status_json : admin::format_status_text;
  fmt::print("{}", format_status(*cluster, state.manifest(), context.cluster));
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

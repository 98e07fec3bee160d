#include <spdlog/spdlog.h>
#include <unistd.h>

#include <thread>

#include "base/version.h"
#include "cluster/config/host_sharing.h"
#include "cluster/config/machine_checks.h"
#include "cluster/config/node_context.h"
#include "cluster/log_client/log_client.h"
#include "roles/builder/builder.h"
#include "roles/controller/controller.h"
#include "roles/gateway/gateway.h"
#include "roles/log/log_node.h"
#include "roles/search_node/node_main.h"
#include "tools/cli/command.h"
#include "tools/cli/probe_server.h"

namespace kestrel::cli {
namespace {

constexpr std::chrono::seconds kStoreCheckInterval{5};
constexpr std::chrono::milliseconds kStartupCheckInterval{200};
// A thread of a hot node then gets nine times the CPU time of a cold one on the same core.
constexpr int kColdNiceIncrement = 10;

struct ServeOptions {
  std::string config_path;
  std::string node_name;
};

Status run_role(const config::NodeContext& context) {
  switch (context.node.role) {
    case config::Role::kLog:
      return log::run_log(context);
    case config::Role::kHot:
      return search_node::run_hot(context);
    case config::Role::kCold:
      return search_node::run_cold(context);
    case config::Role::kGateway:
      return gateway::run_gateway(context);
    case config::Role::kController:
      return controller::run_controller(context);
    case config::Role::kBuilder:
      return builder::run_builder(context);
  }
  return absl::InternalError("role has no entry point");
}

void wait_until_log_is_open(const config::NodeContext& context) {
  log_client::LogClient client(context);
  while (!client.confirm_commit(make_deadline(kStoreCheckInterval)).ok()) {
    std::this_thread::sleep_for(kStartupCheckInterval);
  }
}

// Keeps the store error in the node's heartbeats current while the role does not use the store.
[[noreturn]] void check_store_periodically(const config::NodeContext& context) {
  // The store of a new cluster has no marker until its log opens.
  wait_until_log_is_open(context);
  for (Status previous;; std::this_thread::sleep_for(kStoreCheckInterval)) {
    const Status status = context.store->check_owner();
    if (status.ok() && !previous.ok()) spdlog::info("the object store is available again");
    if (!status.ok() && previous.ok()) spdlog::error("{}", get_message(status));
    previous = status;
  }
}

Status serve_node(const ServeOptions& options) {
  ASSIGN_OR_RETURN(const config::NodeContext context,
                   config::open_node_context(options.config_path, options.node_name));
  const config::NodeConfig& node = context.node;
  ASSIGN_OR_RETURN(const File lock, lock_directory(node.data_directory));
  spdlog::info("starting node={} role={} address={} version={} threads={} memory_mb={}", node.name,
               config::get_role_name(node.role), node.address, get_version(),
               node.settings.node_threads, node.settings.node_memory_mb);
  // On Linux it applies to this thread and to those that it starts from here on.
  if (config::should_yield_to_hot_node(context.cluster, node)) {
    std::ignore = ::nice(kColdNiceIncrement);
  }
  ProbeServer probe_server(context);
  if (!node.settings.node_probe_address.empty()) RETURN_IF_ERROR(probe_server.start_serving());
  // After the probe server starts, because this waits for a name server.
  RETURN_IF_ERROR(config::check_listen_address(context.cluster, node));
  // Detached, because a fatal error must end the process even while the store hangs.
  if (context.store) std::thread(check_store_periodically, context).detach();
  return run_role(context);
}

}  // namespace

void add_serve_command(CLI::App& app) {
  auto options = std::make_shared<ServeOptions>();
  CLI::App* command = app.add_subcommand("serve", "Run one node");
  command->add_option("--config", options->config_path, "Cluster configuration file")->required();
  command->add_option("--node", options->node_name, "Name of the node to run")->required();
  command->callback([options] {
    const int exit_code = report_status(serve_node(*options));
    // The role's threads still run, so exit handlers would free the libraries' state under them.
    std::_Exit(exit_code);
  });
}

}  // namespace kestrel::cli

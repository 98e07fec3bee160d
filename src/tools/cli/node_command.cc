#include "tools/admin/node_membership.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

struct NodeArguments {
  std::string config_path;
  std::uint32_t timeout_s = 3600;
  std::string existing_name;
  config::NodeDefinition new_node;
  std::string role_name;
  bool should_cancel = false;
};

Status add_node(admin::NodeMembership& membership, const NodeArguments& arguments) {
  ASSIGN_OR_RETURN(const auto nodes, config::define_nodes(arguments.new_node, arguments.role_name));
  for (const config::NodeDefinition& node : nodes) RETURN_IF_ERROR(membership.add_node(node));
  return {};
}

Status drain_node(admin::NodeMembership& membership, const NodeArguments& arguments) {
  return arguments.should_cancel ? membership.cancel_drain(arguments.existing_name)
                                 : membership.drain_node(arguments.existing_name);
}

Status remove_node(admin::NodeMembership& membership, const NodeArguments& arguments) {
  return membership.remove_node(arguments.existing_name);
}

Status replace_node(admin::NodeMembership& membership, const NodeArguments& arguments) {
  return membership.replace_node(arguments.existing_name, arguments.new_node);
}

void add_definition_options(CLI::App& command, config::NodeDefinition& node) {
  command.add_option("new_name", node.name, "Name of the new node")->required();
  command.add_option("--address", node.address, "HOST:PORT")->required();
  command.add_option("--machine", node.machine, "Failure domain (default: HOST)");
  command.add_option("--data-dir", node.data_directory, "Data directory (default: as other nodes)");
}

}  // namespace

void add_node_command(CLI::App& app) {
  auto arguments = std::make_shared<NodeArguments>();
  CLI::App* group =
      app.add_subcommand("node", "Change a running cluster's nodes")->require_subcommand(1);
  group->add_option("--config", arguments->config_path, "Cluster configuration file")->required();
  group->add_option("--timeout", arguments->timeout_s, "Seconds to wait")->capture_default_str();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    CLI::App* command = group->add_subcommand(name, description)->fallthrough();
    set_action(*command, [arguments, action]() -> Status {
      ASSIGN_OR_RETURN(const auto context, config::open_cluster_context(arguments->config_path));
      admin::NodeMembership membership(arguments->config_path, context,
                                       make_deadline(std::chrono::seconds(arguments->timeout_s)));
      return action(membership, *arguments);
    });
    return command;
  };
  CLI::App* add = add_command("add", "Add a node", add_node);
  CLI::App* drain = add_command("drain", "Move a node's work to other nodes", drain_node);
  CLI::App* remove = add_command(
      "remove", "Drain a node, revoke its certificate and delete its configuration", remove_node);
  CLI::App* replace = add_command("replace", "Add a node, then remove another", replace_node);
  for (CLI::App* command : {drain, remove, replace}) {
    command->add_option("name", arguments->existing_name, "Name of the node")->required();
  }
  add->add_option("--role", arguments->role_name,
                  "log, gateway, controller, builder, hot, cold, or search for NAME-hot and, on "
                  "PORT+1, NAME-cold")
      ->required();
  drain->add_flag("--cancel", arguments->should_cancel, "Let the node receive work again");
  add_definition_options(*add, arguments->new_node);
  add_definition_options(*replace, arguments->new_node);
}

}  // namespace kestrel::cli

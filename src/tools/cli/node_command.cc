#include "tools/admin/node_membership.h"
#include "tools/admin/node_readiness.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

struct NodeArguments {
  std::string config_path;
  std::uint32_t timeout_s = 3600;
  std::vector<std::string> names;
  std::vector<std::uint64_t> replaced_incarnations;
  config::NodeDefinition new_node;
  std::string role_name;
  bool should_cancel = false;
};

struct NodeCommand {
  const NodeArguments& arguments;
  const config::ClusterContext& context;
  Deadline deadline = make_deadline(std::chrono::seconds(arguments.timeout_s));
  admin::NodeMembership membership{arguments.config_path, context, deadline};

  // The name that defined a hot and a cold node with the role "search" stands for those that
  // remain.
  Result<std::vector<config::NodeConfig>> find_nodes() const {
    std::vector<config::NodeConfig> nodes;
    for (const std::string& name : arguments.names) {
      const Result<config::NodeConfig> node = context.cluster.find_node(name);
      const std::size_t previous_count = nodes.size();
      std::ranges::copy_if(
          context.cluster.nodes, std::back_inserter(nodes), [&](const auto& other) {
            const bool is_search_node =
                other.role == config::Role::kHot || other.role == config::Role::kCold;
            if (node.ok()) return other.name == name;
            return is_search_node &&
                   other.name == fmt::format("{}-{}", name, config::get_role_name(other.role));
          });
      if (nodes.size() == previous_count) return node.status();
    }
    return nodes;
  }

  // Checks both nodes of a pair before either changes.
  Result<std::vector<config::NodeConfig>> find_drainable_nodes() {
    ASSIGN_OR_RETURN(auto nodes, find_nodes());
    if (nodes.size() == 1) return nodes;
    for (const auto& node : nodes) RETURN_IF_ERROR(membership.check_remaining_nodes(node));
    return nodes;
  }

  Status add_nodes() {
    ASSIGN_OR_RETURN(const auto nodes,
                     config::define_nodes(arguments.new_node, arguments.role_name));
    for (const config::NodeDefinition& node : nodes) RETURN_IF_ERROR(membership.add_node(node));
    return {};
  }

  Status drain_nodes() {
    ASSIGN_OR_RETURN(const auto nodes,
                     arguments.should_cancel ? find_nodes() : find_drainable_nodes());
    for (const config::NodeConfig& node : nodes) {
      RETURN_IF_ERROR(arguments.should_cancel ? membership.cancel_drain(node.name)
                                              : membership.drain_node(node.name));
    }
    return {};
  }

  Status remove_nodes() {
    ASSIGN_OR_RETURN(const auto nodes, find_drainable_nodes());
    for (const config::NodeConfig& node : nodes) RETURN_IF_ERROR(membership.remove_node(node.name));
    return {};
  }

  Status replace_nodes() {
    ASSIGN_OR_RETURN(const auto old_nodes, find_nodes());
    config::NodeDefinition definition = arguments.new_node;
    if (definition.zone.empty()) definition.zone = old_nodes[0].settings.node_zone;
    if (old_nodes[0].name == arguments.names[0]) {
      return membership.replace_node(arguments.names[0], definition);
    }
    if (arguments.new_node.name == arguments.names[0]) {
      return absl::InvalidArgumentError("the new node needs a new name");
    }
    ASSIGN_OR_RETURN(const auto new_nodes, config::define_nodes(definition, "search"));
    for (const config::NodeDefinition& node : new_nodes) RETURN_IF_ERROR(membership.add_node(node));
    for (const config::NodeConfig& old_node : old_nodes) {
      const auto new_node =
          std::ranges::find(new_nodes, old_node.role, &config::NodeDefinition::role);
      RETURN_IF_ERROR(membership.finish_replacement(old_node.name, *new_node));
    }
    return {};
  }

  Status wait_for_nodes() {
    ASSIGN_OR_RETURN(const auto nodes, find_nodes());
    std::vector<std::string> names(nodes.size());
    std::ranges::transform(nodes, names.begin(), &config::NodeConfig::name);
    log_client::LogClient client(context);
    ASSIGN_OR_RETURN(
        const auto statuses,
        admin::wait_until_serving(client, names, arguments.replaced_incarnations, deadline));
    for (const pb::NodeStatus& status : statuses) {
      fmt::print(stderr, "{} serves with release {}.\n", status.name(), status.version());
      fmt::print("{}\n", status.incarnation());
    }
    return {};
  }
};

void add_definition_options(CLI::App& command, config::NodeDefinition& node) {
  command.add_option("new_name", node.name, "Name of the new node")->required();
  command.add_option("--address", node.address, "HOST:PORT")->required();
  command.add_option("--machine", node.machine, "Failure domain (default: HOST)");
  command.add_option("--zone", node.zone, "Sets node.zone (default: that of a replaced node)");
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
      NodeCommand node_command{*arguments, context};
      return std::invoke(action, node_command);
    });
    return command;
  };
  CLI::App* add = add_command("add", "Add a node", &NodeCommand::add_nodes);
  CLI::App* drain =
      add_command("drain", "Move a node's work to other nodes", &NodeCommand::drain_nodes);
  CLI::App* remove =
      add_command("remove", "Drain a node, revoke its certificate and delete its configuration",
                  &NodeCommand::remove_nodes);
  CLI::App* replace =
      add_command("replace", "Add a node, then remove another", &NodeCommand::replace_nodes);
  for (CLI::App* command : {drain, remove, replace}) {
    command
        ->add_option_function<std::string>(
            "name", [arguments](const std::string& name) { arguments->names = {name}; },
            "Name of the node, or of a search machine's pair")
        ->required();
  }
  CLI::App* wait = add_command("wait", "Wait until nodes serve, and print their incarnations",
                               &NodeCommand::wait_for_nodes);
  wait->add_option("name", arguments->names, "Names of nodes, or of search machines' pairs")
      ->required();
  wait->add_option("--replaces", arguments->replaced_incarnations,
                   "Incarnations that do not count, as printed before a restart");
  add->add_option("--role", arguments->role_name,
                  "log, gateway, controller, builder, hot, cold, or search for NAME-hot and, on "
                  "PORT+1, NAME-cold")
      ->required();
  drain->add_flag("--cancel", arguments->should_cancel, "Let the node receive work again");
  add_definition_options(*add, arguments->new_node);
  add_definition_options(*replace, arguments->new_node);
}

}  // namespace kestrel::cli

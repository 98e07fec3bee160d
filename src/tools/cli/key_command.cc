#include <cstring>

#include "tools/admin/api_keys.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

struct KeyArguments {
  std::string config_path;
  std::string name;
  std::vector<std::string> scopes;
};

Status create_key(log_client::LogClient& client, const KeyArguments& arguments) {
  ASSIGN_OR_RETURN(const std::string secret,
                   admin::create_api_key(client, arguments.name, arguments.scopes));
  fmt::print("{}\n", secret);
  if (std::fflush(stdout) == 0) return {};
  return make_error(StatusCode::kDataLoss,
                    "cannot print the key: {}. Revoke name={}, and create it again",
                    std::strerror(errno), arguments.name);
}

Status list_keys(log_client::LogClient& client, const KeyArguments&) {
  ASSIGN_OR_RETURN(const std::string table, admin::format_api_keys(client));
  fmt::print("{}", table);
  return {};
}

Status revoke_key(log_client::LogClient& client, const KeyArguments& arguments) {
  return admin::revoke_api_key(client, arguments.name);
}

}  // namespace

void add_key_command(CLI::App& app) {
  auto arguments = std::make_shared<KeyArguments>();
  CLI::App* group = app.add_subcommand("key", "Manage API keys")->require_subcommand(1);
  group->add_option("--config", arguments->config_path, "Cluster configuration file")->required();
  const auto add_command = [&](const char* name, const char* description, auto action) {
    CLI::App* command = group->add_subcommand(name, description)->fallthrough();
    set_action(*command, [arguments, action]() -> Status {
      ASSIGN_OR_RETURN(const auto context, config::open_cluster_context(arguments->config_path));
      log_client::LogClient client(context);
      return action(client, *arguments);
    });
    return command;
  };
  CLI::App* create = add_command("create", "Create a key and print it once", create_key);
  create->add_option("name", arguments->name, "Name of the key")->required();
  create->add_option("--scope", arguments->scopes, "search, read, write or admin; may be repeated")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->required();
  add_command("list", "List names and scopes", list_keys);
  add_command("revoke", "Revoke a key", revoke_key)
      ->add_option("name", arguments->name, "Name of the key")
      ->required();
}

}  // namespace kestrel::cli

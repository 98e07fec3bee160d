#include <cstring>

#include "base/secrets.h"
#include "cluster/manifest/requests.h"
#include "tools/admin/api_keys.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

struct KeyArguments {
  std::string config_path;
  std::string name;
  std::string kept_secret_id;
  std::vector<std::string> scopes;
  std::vector<std::string> enabled_names;
};

// `remedy` says what to do if the only copy of the secret is lost.
Status print_secret(const std::string& secret, std::string_view remedy) {
  fmt::print("{}\n", secret);
  if (std::fflush(stdout) == 0) return {};
  return make_error(StatusCode::kDataLoss, "cannot print the key: {}. {}", std::strerror(errno),
                    remedy);
}

Status create_key(log_client::LogClient& client, const KeyArguments& arguments) {
  ASSIGN_OR_RETURN(const std::string secret,
                   admin::create_api_key(client, arguments.name, arguments.scopes));
  return print_secret(secret, fmt::format("Revoke name={}, and create it again", arguments.name));
}

Status rotate_key(log_client::LogClient& client, const KeyArguments& arguments) {
  ASSIGN_OR_RETURN(const std::string secret, admin::rotate_api_key(client, arguments.name));
  RETURN_IF_ERROR(print_secret(secret, fmt::format("Rotate name={} again", arguments.name)));
  fmt::print(stderr,
             "Once its clients use this secret, run: kestrel key retire {} --keep {} --config {}\n",
             arguments.name, manifest::get_secret_id(compute_sha256(secret)),
             arguments.config_path);
  return {};
}

Status retire_secrets(log_client::LogClient& client, const KeyArguments& arguments) {
  return admin::retire_other_secrets(client, arguments.name, arguments.kept_secret_id);
}

Status enable_keys(log_client::LogClient& client, const KeyArguments& arguments) {
  return admin::enable_api_keys(client, arguments.enabled_names);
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
  CLI::App* enable = add_command("enable", "Enable keys that a restore has disabled", enable_keys);
  CLI::App* selection = enable->add_option_group("Keys")->require_option(1);
  selection->add_option("names", arguments->enabled_names, "Names of the keys");
  selection->add_flag("--all")->description(
      "Every key, also those that were revoked after the backup");
  add_command("list", "List names and scopes", list_keys);
  CLI::App* retire = add_command("retire", "Revoke all secrets of a key but one", retire_secrets);
  retire
      ->add_option("--keep", arguments->kept_secret_id, "ID of that secret, which `rotate` prints")
      ->required();
  for (CLI::App* command :
       {add_command("rotate", "Print a new secret for a key, whose old ones stay valid",
                    rotate_key),
        retire, add_command("revoke", "Revoke a key with all its secrets", revoke_key)}) {
    command->add_option("name", arguments->name, "Name of the key")->required();
  }
}

}  // namespace kestrel::cli

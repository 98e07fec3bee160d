#include "tools/backup/backup.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

using BackupOperation = std::function<Result<pb::BackupDescriptor>(
    const config::ClusterContext&, const std::shared_ptr<store::ObjectStore>&)>;

struct BackupOptions {
  std::string config_path;
  store::StoreOptions location{.retry_timeout = store::kLongRetryTimeout};
};

Status run_operation(const BackupOptions& options, const BackupOperation& operation,
                     std::string_view past_tense_verb) {
  ASSIGN_OR_RETURN(const auto cluster, config::open_context_with_store(options.config_path));
  ASSIGN_OR_RETURN(const auto location, store::open_object_store(options.location));
  ASSIGN_OR_RETURN(const pb::BackupDescriptor descriptor, operation(cluster, location));
  std::uint64_t size_bytes = 0;
  for (const auto& object : descriptor.objects()) size_bytes += object.size_bytes();
  fmt::print("{} cluster {} at log position {}: {} objects, {} bytes.\n", past_tense_verb,
             descriptor.cluster_id(), descriptor.position(), descriptor.objects_size(), size_bytes);
  return {};
}

std::shared_ptr<BackupOptions> add_backup_options(CLI::App& command, const char* location_option) {
  auto options = std::make_shared<BackupOptions>();
  store::StoreOptions& location = options->location;
  command.add_option("--config", options->config_path, "Cluster configuration file")->required();
  command.add_option(location_option, location.url, "The backup's directory or S3 URL")->required();
  command.add_option("--region", location.region, "The backup's S3 region")->capture_default_str();
  command.add_option("--credentials-file", location.credentials_file,
                     "File with ACCESS_KEY:SECRET_KEY[:SESSION_TOKEN] for the backup's bucket");
  command.add_option("--ca-file", location.ca_file, "PEM file with the S3 server's authority");
  command.add_flag("--virtual-host", location.is_virtual_host, "The URL's host names the bucket");
  return options;
}

}  // namespace

void add_backup_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("backup", "Back up a running cluster at one log position");
  set_action(*command, [options = add_backup_options(*command, "--output")] {
    return run_operation(*options, backup::create_backup, "Backed up");
  });
}

void add_restore_command(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("restore", "Load a backup into a cluster before its first start");
  set_action(*command, [options = add_backup_options(*command, "--input")]() -> Status {
    const auto restore = [](auto& cluster, auto& input) {
      return backup::restore_backup(cluster, *input);
    };
    RETURN_IF_ERROR(run_operation(*options, restore, "Restored"));
    fmt::print(stderr,
               "Only the new admin key works until `kestrel key enable` enables the others.\n");
    return {};
  });
}

}  // namespace kestrel::cli

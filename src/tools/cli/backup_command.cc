#include "tools/admin/text_format.h"
#include "tools/backup/backup.h"
#include "tools/backup/restore.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

struct BackupOptions {
  std::string config_path;
  store::StoreOptions location{.retry_timeout = store::kLongRetryTimeout};
  std::optional<LogPosition> max_position;
  bool allows_other_model = false;
};

void print_descriptor(std::string_view past_tense_verb, const pb::BackupDescriptor& descriptor) {
  std::uint64_t size_bytes = 0;
  for (const auto& object : descriptor.objects()) size_bytes += object.size_bytes();
  fmt::print("{} cluster {} at log position {}: {} objects, {} bytes.\n", past_tense_verb,
             descriptor.cluster_id(), descriptor.position(), descriptor.objects_size(), size_bytes);
}

Status run_backup(const BackupOptions& options) {
  ASSIGN_OR_RETURN(const auto cluster, config::open_context_with_store(options.config_path));
  ASSIGN_OR_RETURN(const auto location, store::open_object_store(options.location));
  ASSIGN_OR_RETURN(const pb::BackupDescriptor descriptor, backup::create_backup(cluster, location));
  print_descriptor("Backed up", descriptor);
  return {};
}

void report_restored_state(const pb::BackupDescriptor& descriptor) {
  print_descriptor("Restored", descriptor);
  fmt::print("position={} time={}\n", descriptor.position(),
             admin::format_time(descriptor.time_ms()));
  std::fflush(stdout);
  fmt::print(stderr,
             "Only the new admin key works until `kestrel key enable` enables the others.\n");
  if (descriptor.has_checkpoint())
    fmt::print(stderr, "The cluster may start now, while this command copies the older records.\n");
}

Status run_restore(const BackupOptions& options) {
  ASSIGN_OR_RETURN(const auto cluster, config::open_context_with_store(options.config_path));
  ASSIGN_OR_RETURN(const auto location, store::open_object_store(options.location));
  return backup::restore_backup(
             cluster, *location,
             {options.max_position, report_restored_state, options.allows_other_model})
      .status();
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
  set_action(*command,
             [options = add_backup_options(*command, "--output")] { return run_backup(*options); });
}

void add_restore_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand(
      "restore", "Load a backup or a lost cluster's store into a cluster before its first start");
  const auto options = add_backup_options(*command, "--input");
  command->add_option("--to-position", options->max_position,
                      "Give up the later records of a lost cluster's store");
  command->add_flag("--allow-other-model", options->allows_other_model,
                    "Accept a backup of a cluster with another embedding.model");
  set_action(*command, [options] { return run_restore(*options); });
}

}  // namespace kestrel::cli

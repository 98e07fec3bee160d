#include <absl/time/time.h>

#include "tools/admin/text_format.h"
#include "tools/backup/backup.h"
#include "tools/backup/restore.h"
#include "tools/cli/command.h"

namespace kestrel::cli {
namespace {

struct BackupCommandOptions {
  std::string config_path;
  store::StoreOptions location{.retry_timeout = store::kLongRetryTimeout};
  backup::BackupOptions backup;
  backup::RestoreOptions restore;
  std::optional<std::string> max_time;
  std::optional<std::string> archive_url;
  std::optional<std::string> archive_credentials_file;
};

void print_descriptor(std::string_view past_tense_verb, const pb::BackupDescriptor& descriptor) {
  std::uint64_t size_bytes = 0;
  for (const auto& object : descriptor.objects()) size_bytes += object.size_bytes();
  fmt::print("{} cluster {} at log position {}: {} objects, {} bytes.\n", past_tense_verb,
             descriptor.cluster_id(), descriptor.position(), descriptor.objects_size(), size_bytes);
}

Status run_backup(const BackupCommandOptions& options) {
  ASSIGN_OR_RETURN(const auto cluster, config::open_context_with_store(options.config_path));
  ASSIGN_OR_RETURN(const auto location, store::open_object_store(options.location));
  ASSIGN_OR_RETURN(const auto result, backup::create_backup(cluster, location, options.backup));
  print_descriptor("Backed up", result.descriptor);
  if (options.backup.is_incremental)
    fmt::print("Earlier backups share {} of those bytes.\n", result.shared_bytes);
  return {};
}

void report_restored_state(const pb::BackupDescriptor& descriptor) {
  print_descriptor("Restored", descriptor);
  fmt::print("position={} time={}\n", descriptor.position(),
             admin::format_time(descriptor.time_ms()));
  std::fflush(stdout);
  fmt::print(stderr,
             "Only the new admin key works until `kestrel key enable` enables the others.\n");
}

Result<TimeMs> parse_restore_time(const std::string& text) {
  absl::Time time;
  if (absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) return absl::ToUnixMillis(time);
  return make_error(
      StatusCode::kInvalidArgument,
      "--to-time={} is not an RFC 3339 time with an offset, such as 2027-01-08T19:00:00Z", text);
}

Status run_restore(const BackupCommandOptions& options) {
  backup::RestoreOptions restore = options.restore;
  restore.on_ready = report_restored_state;
  if (options.max_time) {
    ASSIGN_OR_RETURN(restore.point.max_time_ms, parse_restore_time(*options.max_time));
  }
  ASSIGN_OR_RETURN(const auto cluster, config::open_context_with_store(options.config_path));
  ASSIGN_OR_RETURN(const auto location, store::open_object_store(options.location));
  if (options.archive_url) {
    store::StoreOptions archive = options.location;
    archive.url = *options.archive_url;
    if (options.archive_credentials_file)
      archive.credentials_file = *options.archive_credentials_file;
    ASSIGN_OR_RETURN(restore.archive, store::open_object_store(archive));
  }
  return backup::restore_backup(cluster, *location, restore).status();
}

std::shared_ptr<BackupCommandOptions> add_backup_options(CLI::App& command,
                                                         const char* location_option) {
  auto options = std::make_shared<BackupCommandOptions>();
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
  const auto options = add_backup_options(*command, "--output");
  CLI::Option* incremental =
      command->add_flag("--incremental", options->backup.is_incremental,
                        "Add a backup that shares the objects of those in the output");
  command->add_option("--keep", options->backup.keep_count, "Then delete all but this many backups")
      ->check(CLI::Range(1, 1'000'000))
      ->needs(incremental);
  set_action(*command, [options] { return run_backup(*options); });
}

void add_restore_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand(
      "restore", "Load a backup or a lost cluster's store into a cluster before its first start");
  const auto options = add_backup_options(*command, "--input");
  CLI::Option* archive = command->add_option(
      "--archive", options->archive_url,
      "The object store of the backup's cluster, whose later records are restored too");
  command
      ->add_option("--archive-credentials-file", options->archive_credentials_file,
                   "Default: --credentials-file")
      ->needs(archive);
  CLI::Option* position = command->add_option("--to-position", options->restore.point.max_position,
                                              "Restore no record after this position");
  command->add_option("--to-time", options->max_time, "Restore no record after this RFC 3339 time")
      ->needs(archive)
      ->excludes(position);
  command->add_flag("--allow-other-model", options->restore.allows_other_model,
                    "Accept a backup of a cluster with another embedding.model");
  set_action(*command, [options] { return run_restore(*options); });
}

}  // namespace kestrel::cli

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "tools/cli/command.h"
#include "tools/cli/import_file_options.h"
#include "tools/import/importer.h"
#include "tools/import/synthetic_source.h"

namespace kestrel::cli {
namespace {

struct ImportArguments {
  std::string config_path;
  std::string synthetic_range;
  double span_days = 600;
  std::string shard = "0/1";
  bulk_import::ImportOptions options{.thread_count = config::get_core_count()};
  import_file::FileSourceOptions files;
  bool should_abort = false;
  bool is_dry_run = false;
  bool sends_uploads = false;
};

Result<bulk_import::ImportOptions> parse_options(const ImportArguments& arguments) {
  bulk_import::ImportOptions options = arguments.options;
  const std::vector<std::string> fields = absl::StrSplit(arguments.shard, '/');
  if (fields.size() != 2 || !absl::SimpleAtoi(fields[0], &options.shard_index) ||
      !absl::SimpleAtoi(fields[1], &options.shard_count) ||
      options.shard_index >= options.shard_count) {
    return make_error(StatusCode::kInvalidArgument, "--shard '{}' is not I/N with 0 <= I < N",
                      arguments.shard);
  }
  return options;
}

Result<std::unique_ptr<bulk_import::RowSource>> open_source(const ImportArguments& arguments) {
  if (arguments.files.json_lines_paths.empty() && arguments.files.vector_paths.empty()) {
    return bulk_import::make_synthetic_source(arguments.synthetic_range, arguments.span_days);
  }
  return import_file::open_file_source(arguments.files);
}

Status run_import(const ImportArguments& arguments) {
  ASSIGN_OR_RETURN(const bulk_import::ImportOptions options, parse_options(arguments));
  if (arguments.is_dry_run) {
    ASSIGN_OR_RETURN(const auto source, open_source(arguments));
    return source->get_fingerprint() ? Status() : bulk_import::check_rows(*source, options);
  }
  if (arguments.config_path.empty()) return absl::InvalidArgumentError("--config is required");
  ASSIGN_OR_RETURN(const auto context, config::open_cluster_context(arguments.config_path));
  if (arguments.should_abort) return bulk_import::abort_import(context);
  if (!arguments.sends_uploads) RETURN_IF_ERROR(bulk_import::record_import_start(context));
  ASSIGN_OR_RETURN(const auto source, open_source(arguments));
  return arguments.sends_uploads ? bulk_import::import_as_uploads(context, *source, options)
                                 : bulk_import::import_rows(context, *source, options);
}

}  // namespace

void add_import_command(CLI::App& app) {
  auto arguments = std::make_shared<ImportArguments>();
  CLI::App* command = app.add_subcommand("import", "Load images in bulk; run it again to resume");
  command->add_option("--config", arguments->config_path, "Cluster configuration file");
  CLI::App* source = command->add_option_group("Source")->require_option(1);
  source->add_option("--synthetic", arguments->synthetic_range,
                     "Image IDs, as FIRST:END (END excluded)");
  source->add_flag("--abort", arguments->should_abort, "Discard the import in progress");
  add_import_file_options(*command, *source, arguments->files);
  command->add_flag("--dry-run", arguments->is_dry_run, "Only check the input; needs no cluster")
      ->excludes(source->get_option("--abort"));
  command
      ->add_flag("--as-uploads", arguments->sends_uploads,
                 "Send ordinary uploads: they get the current time, and replace or restore images")
      ->excludes(source->get_option("--abort"));
  command->add_option("--span-days", arguments->span_days, "Age of the oldest synthetic image")
      ->capture_default_str();
  command->add_option("--shard", arguments->shard, "I/N: run as process I of N, counting from 0")
      ->capture_default_str();
  command->add_option("--threads", arguments->options.thread_count, "Threads that prepare rows")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  command->add_option("--hot-partitions", arguments->options.hot_partition_count,
                      "Default: derived from partition.max_rows");
  command->add_option("--cold-partitions", arguments->options.cold_partition_count,
                      "Default: derived from partition.max_rows");
  set_action(*command, [arguments] { return run_import(*arguments); });
}

}  // namespace kestrel::cli

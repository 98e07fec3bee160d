#include <absl/strings/numbers.h>

#include "tools/cli/command.h"
#include "tools/cli/corpus_option.h"
#include "tools/cli/import_file_options.h"
#include "tools/cli/shard_option.h"
#include "tools/import/file/export_descriptor.h"
#include "tools/import/importer.h"
#include "tools/import/schema_import.h"
#include "tools/import/synthetic_source.h"

namespace kestrel::cli {
namespace {

struct ImportArguments {
  std::string config_path;
  std::string synthetic_range;
  std::vector<std::string> export_directories;
  std::vector<std::pair<std::string, std::string>> assumed_attributes;  // Names and types.
  double span_days = 600;
  synthetic::Corpus corpus = synthetic::Corpus::kReference;
  std::string shard = "0/1";
  bulk_import::ImportOptions options{.thread_count = config::get_core_count()};
  import_file::FileSourceOptions files;
  bool has_synthetic_attributes = false;
  bool should_abort = false;
  bool is_dry_run = false;
  bool sends_uploads = false;
  bool allows_other_model = false;
};

Result<attributes::SharedSchema> assume_attributes(const ImportArguments& arguments) {
  pb::AttributeSchema declarations;
  for (const auto& [name, type_name] : arguments.assumed_attributes) {
    pb::Attribute& declaration = *declarations.add_attributes();
    declaration.set_name(name);
    for (const pb::AttributeType type :
         {pb::ATTRIBUTE_TYPE_INTEGER, pb::ATTRIBUTE_TYPE_BOOLEAN, pb::ATTRIBUTE_TYPE_TAGS}) {
      if (attributes::get_type_name(type) == type_name) declaration.set_type(type);
    }
    if (declaration.type() != pb::ATTRIBUTE_TYPE_UNSPECIFIED) continue;
    return make_error(StatusCode::kInvalidArgument,
                      "--attribute {}: the type is {}, expected integer, boolean or tags", name,
                      type_name);
  }
  return bulk_import::merge_schema(arguments.files.schema, declarations);
}

// Without a cluster, only --attribute and an export declare attributes.
Result<std::unique_ptr<bulk_import::RowSource>> open_source(
    const ImportArguments& arguments, const config::ClusterContext* cluster = nullptr) {
  import_file::FileSourceOptions files = arguments.files;
  ASSIGN_OR_RETURN(files.schema, assume_attributes(arguments));
  if (cluster != nullptr && arguments.synthetic_range.empty()) {
    log_client::LogClient client(*cluster);
    ASSIGN_OR_RETURN(files.schema, bulk_import::fetch_schema(client));
  }
  if (!arguments.export_directories.empty()) {
    const bool checks_model = cluster != nullptr && !arguments.allows_other_model;
    RETURN_IF_ERROR(import_file::add_export_files(
        arguments.export_directories, files,
        checks_model ? cluster->cluster.settings.embedding_model : ""));
    // They would make the events stale that change the images which the import skips.
    if (arguments.options.appends && !std::exchange(files.version_paths, {}).empty())
      fmt::print("The export's versions are not imported with --append.\n");
    // An export has no more than a log could store.
    if (arguments.files.version_paths.empty()) files.max_version_count = SIZE_MAX;
  } else if (files.json_lines_paths.empty() && files.vector_paths.empty()) {
    return bulk_import::make_synthetic_source(arguments.synthetic_range, arguments.span_days,
                                              arguments.corpus, arguments.has_synthetic_attributes);
  }
  return import_file::open_file_source(std::move(files));
}

// CLI11 would read a negative, octal or hexadecimal number as another one.
CLI::Option* add_uint64_option(CLI::App& command, const std::string& name,
                               std::optional<std::uint64_t>& value,
                               const std::string& description) {
  const auto set_value = [name, &value](const std::string& text) {
    if (!absl::SimpleAtoi(text, &value.emplace()))
      throw CLI::ValidationError(name, text + " is not an unsigned 64-bit decimal integer");
  };
  return command.add_option_function<std::string>(name, set_value, description)->type_name("UINT");
}

Status run_import(const ImportArguments& arguments) {
  bulk_import::ImportOptions options = arguments.options;
  RETURN_IF_ERROR(parse_shard(arguments.shard, options.shard_index, options.shard_count));
  if (options.base_position && !options.appends && !arguments.sends_uploads)
    return absl::InvalidArgumentError("--base-position needs --append or --as-uploads");
  if (arguments.is_dry_run) {
    ASSIGN_OR_RETURN(const auto source, open_source(arguments));
    if (source->get_fingerprint() || source->get_file_sizes().empty()) return {};
    return bulk_import::check_rows(*source, options);
  }
  if (arguments.config_path.empty()) return absl::InvalidArgumentError("--config is required");
  ASSIGN_OR_RETURN(const auto context, config::open_context_with_store(arguments.config_path));
  if (arguments.should_abort) return bulk_import::abort_import(context);
  ASSIGN_OR_RETURN(const auto source, open_source(arguments, &context));
  options.snapshot_version =
      std::max(options.snapshot_version, source->get_catalog_state().snapshot_version);
  if (source->get_file_sizes().empty())
    return bulk_import::import_catalog_state(context, *source, options);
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
  source->add_option("--export", arguments->export_directories,
                     "The directories of a `kestrel export`, with its rules and delistings");
  add_import_file_options(*command, *source, arguments->files);
  command->add_flag("--dry-run", arguments->is_dry_run, "Only check the input; needs no cluster")
      ->excludes(source->get_option("--abort"));
  command
      ->add_option("--attribute", arguments->assumed_attributes,
                   "Check as if this attribute of products were declared")
      ->type_name("NAME TYPE")
      ->needs("--dry-run");
  command
      ->add_flag("--as-uploads", arguments->sends_uploads,
                 "Upload the rows with the current time, except those that clients have written")
      ->excludes(source->get_option("--abort"));
  command
      ->add_flag("--overwrite", arguments->options.overwrites_earlier_writes,
                 "Also replace or restore the images that clients wrote before this command")
      ->needs("--as-uploads");
  command
      ->add_flag("--append", arguments->options.appends,
                 "Add the rows to the cold tier of any cluster, except existing and deleted ones")
      ->excludes(source->get_option("--abort"), "--as-uploads", "--versions");
  add_uint64_option(*command, "--base-position", arguments->options.base_position,
                    "The files reflect the log through this position; needed once it has expired");
  add_uint64_option(*command, "--snapshot-version", arguments->options.snapshot_version,
                    "Make every versioned write at or below this version stale, for good")
      ->excludes(source->get_option("--abort"), "--versions");
  command
      ->add_flag("--allow-other-model", arguments->allows_other_model,
                 "Accept an export of a cluster with another embedding.model")
      ->needs(source->get_option("--export"));
  command->add_option("--span-days", arguments->span_days, "Age of the oldest synthetic image")
      ->capture_default_str();
  add_corpus_option(*command, arguments->corpus)->needs(source->get_option("--synthetic"));
  command
      ->add_flag("--with-attributes", arguments->has_synthetic_attributes,
                 "Give the synthetic products a price, a minimum order, a stock flag and a color")
      ->needs(source->get_option("--synthetic"));
  command->add_option("--shard", arguments->shard, kShardDescription)->capture_default_str();
  command->add_option("--threads", arguments->options.thread_count, "Threads that prepare rows")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  command
      ->add_option("--hot-partitions", arguments->options.hot_partition_count,
                   "Default: derived from partition.max_rows")
      ->excludes("--append");
  command->add_option("--cold-partitions", arguments->options.cold_partition_count,
                      "Default: derived from partition.max_rows");
  set_action(*command, [arguments] { return run_import(*arguments); });
}

}  // namespace kestrel::cli

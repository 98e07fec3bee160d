#include <spdlog/spdlog.h>
#include <spdlog/stopwatch.h>

#include <regex>

#include "tools/cli/command.h"
#include "tools/cli/shard_option.h"
#include "tools/export/exporter.h"

namespace kestrel::cli {
namespace {

struct ExportArguments {
  std::string config_path;
  std::string shard = "0/1";
  catalog_export::ExportOptions options{.thread_count = config::get_core_count()};
};

Status run_export(const ExportArguments& arguments) {
  const spdlog::stopwatch stopwatch;
  catalog_export::ExportOptions options = arguments.options;
  RETURN_IF_ERROR(parse_shard(arguments.shard, options.shard_index, options.shard_count));
  ASSIGN_OR_RETURN(const auto cluster, config::open_context_with_store(arguments.config_path));
  ASSIGN_OR_RETURN(const auto descriptor, catalog_export::export_catalog(cluster, options));
  std::uint64_t image_count = 0;
  for (const import_file::ExportPart& part : descriptor.parts) image_count += part.image_count;
  fmt::print("Exported {} images at log position {} in {:.1f} s.\n", image_count,
             descriptor.log_position, stopwatch);
  return {};
}

}  // namespace

void add_export_command(CLI::App& app) {
  auto arguments = std::make_shared<ExportArguments>();
  CLI::App* command =
      app.add_subcommand("export", "Write the catalog at one log position as files for import");
  command->add_option("--config", arguments->config_path, "Cluster configuration file")->required();
  command->add_option("--output", arguments->options.output_directory, "Output directory")
      ->required();
  command->add_option("--shard", arguments->shard, kShardDescription)->capture_default_str();
  command
      ->add_flag("--resume", arguments->options.should_resume,
                 "Repeat an interrupted shard in another directory")
      ->needs("--shard");
  const auto check_name = [](const std::string& name) -> std::string {
    const bool is_valid = std::regex_match(name, std::regex("[A-Za-z0-9._:+-]{1,64}"));
    return is_valid ? "" : "expected 1 to 64 letters, digits, '.', '_', ':', '+' or '-'";
  };
  command
      ->add_option("--export-id", arguments->options.export_name,
                   "A new name that every shard of this export gets; a shard joins no other export")
      ->check(check_name)
      ->excludes("--resume");
  command->add_option("--threads", arguments->options.thread_count, "Threads that write files")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  set_action(*command, [arguments] { return run_export(*arguments); });
}

}  // namespace kestrel::cli

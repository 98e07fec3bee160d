// The options of `kestrel import` that describe input files.
#pragma once

#include <CLI/CLI.hpp>

#include "tools/import/file/file_source.h"

namespace kestrel::cli {

// `source_group` holds the mutually exclusive sources.
inline void add_import_file_options(CLI::App& command, CLI::App& source_group,
                                    import_file::FileSourceOptions& options) {
  source_group.add_option("--jsonl", options.json_lines_paths, "JSON Lines files");
  CLI::Option* vectors =
      source_group.add_option("--vectors", options.vector_paths, ".npy or .fbin files");
  command
      .add_option("--csv", options.csv_paths, "IDs and upload times, one file per --vectors file")
      ->needs(vectors);
  CLI::Option* synthetic = source_group.get_option("--synthetic");
  command.add_option("--visibility", options.rules_paths, "JSON Lines files of merchants' rules")
      ->excludes(synthetic);
  command.add_option("--delisted", options.delisted_paths, "JSON Lines files of delisted products")
      ->excludes(synthetic);
  command.add_option("--versions", options.version_paths, "JSON Lines files of stored versions")
      ->excludes(synthetic);
  command.add_flag("--keep-existing-rules", options.keeps_existing_rules,
                   "Ignore the files' rules for merchants that have a mode in the cluster");
  command.add_flag("--allow-missing-times", options.parsing.allows_missing_times,
                   "Give rows without uploaded_at the time of the import");
  command.add_flag("--allow-ambiguous-times", options.parsing.allows_ambiguous_times,
                   "Read a time that --time-zone repeats or skips with the earlier UTC offset");
  command.add_option("--ignore-field", options.parsing.ignored_names,
                     "Ignore these fields, columns or NAME=VALUE path components");
  command.add_flag("--ignore-other-fields", options.parsing.ignores_other_fields,
                   "Ignore every field that the import does not store, even one that hides rows");
  command.add_flag("--allow-unterminated-row", options.parsing.allows_unterminated_row,
                   "Accept a CSV file that ends within a value, without a line terminator");
  const auto set_time_zone = [&options](const std::string& name) {
    if (!absl::LoadTimeZone(name, &options.parsing.time_zone.emplace())) {
      throw CLI::ValidationError("--time-zone", "unknown time zone " + name);
    }
  };
  command.add_option_function<std::string>(
      "--time-zone", set_time_zone, "Zone of times without an offset, such as Europe/Berlin");
  static const std::map<std::string, pb::MerchantMode> kModes = {
      {"public", pb::MERCHANT_MODE_PUBLIC},
      {"approved_only", pb::MERCHANT_MODE_APPROVED_ONLY},
      {"suspended", pb::MERCHANT_MODE_SUSPENDED}};
  const auto set_mode = [&options](const std::string& name) {
    options.merchant_mode = kModes.at(name);
  };
  command
      .add_option_function<std::string>("--merchant-mode", set_mode,
                                        "Visibility mode for the files' merchants that have none")
      ->check(CLI::IsMember(kModes));
}

}  // namespace kestrel::cli

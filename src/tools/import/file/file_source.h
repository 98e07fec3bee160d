// Users' files as the source of an import. docs/import-files.md describes the formats.
#pragma once

#include "tools/import/file/row_parser.h"

namespace kestrel::import_file {

// Imported versions expire together after 7 days. The log refuses versioned uploads from 41.25
// million on, so this leaves room for a day of a change feed's 5 million.
inline constexpr std::size_t kMaxImportedVersionCount = 36'000'000;

struct FileSourceOptions {
  std::vector<std::string> json_lines_paths;
  // csv_paths[i] describes the rows of vector_paths[i].
  std::vector<std::string> csv_paths;
  std::vector<std::string> vector_paths;
  ParseOptions parsing;
  // The mode for the files' merchants that have none.
  pb::MerchantMode merchant_mode = pb::MERCHANT_MODE_UNSPECIFIED;
  // See read_catalog_state.
  std::vector<std::string> rules_paths = {};
  std::vector<std::string> delisted_paths = {};
  std::vector<std::string> version_paths = {};
  bool keeps_existing_rules = false;
  std::vector<std::string> merchant_attribute_paths = {};
  // The cluster's, with the declarations and tags of an export.
  attributes::SharedSchema schema = std::make_shared<attributes::Schema>();
  std::size_t max_version_count = kMaxImportedVersionCount;
};

// Reads only the start and the end of each file of rows. An import reads its input twice, so a pipe
// is copied to the temporary directory. An error of the source names the file, the row and the
// field.
Result<std::unique_ptr<bulk_import::RowSource>> open_file_source(FileSourceOptions options);

}  // namespace kestrel::import_file

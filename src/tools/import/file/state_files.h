// JSON Lines files of visibility rules, delisted products, versions and merchants' attributes.
// Unknown fields are errors, because an ignored rule would show what it hides. An error names the
// file, the row and the field.
#pragma once

#include "tools/import/file/file_source.h"
#include "tools/import/file/input_path.h"

namespace kestrel::import_file {

// By pb::VersionKind.
inline constexpr std::array<std::string_view, pb::VersionKind_ARRAYSIZE> kVersionKindNames = {
    "images", "listing", "rules", "image_deletion", "merchant_deletion", "mode", "overflow"};
// The type of the line that holds pb::Manifest.snapshot_version.
inline constexpr std::string_view kSnapshotVersionName = "snapshot";

struct StateFiles {
  std::vector<InputPath> delistings;
  std::vector<InputPath> rules;
  std::vector<InputPath> versions;
  std::vector<InputPath> merchant_attributes;
};

// The lists of several lines of one merchant are combined. A component `mode=` of a rules file's
// path applies to its lines. Adds unrelated components to `unknown_fields`. Prints a summary.
Result<bulk_import::CatalogState> read_catalog_state(const StateFiles& files,
                                                     const FileSourceOptions& options,
                                                     UnknownFields& unknown_fields);

}  // namespace kestrel::import_file

#pragma once

#include "base/file.h"
#include "tools/import/file/input_file.h"

namespace kestrel::import_file {

// Reads the JSON object on each non-blank line. An error names the row. `options` and
// `ignored_fields` must outlive the reader.
Result<std::unique_ptr<bulk_import::BlockReader>> open_json_lines_file(
    const Path& path, const ParseOptions& options, IgnoredFields& ignored_fields);

// Names the usual reasons why a trimmed `line` is not one JSON object.
Status check_object_line(std::string_view line);

}  // namespace kestrel::import_file

#pragma once

#include "base/file.h"
#include "tools/import/file/input_file.h"

namespace kestrel::import_file {

// Reads the JSON object on each non-blank line. An error names the row.
Result<std::unique_ptr<bulk_import::BlockReader>> open_json_lines_file(const Path& path,
                                                                       const FileContext& context);

// Names the usual reasons why a trimmed `line` is not one JSON object.
Status check_object_line(std::string_view line);

}  // namespace kestrel::import_file

#pragma once

#include "base/file.h"
#include "tools/import/file/row_parser.h"

namespace kestrel::import_file {

// Visits the JSON object on each non-blank line. An error names the row.
Status read_json_lines_file(const Path& path, const RowVisitor& visit);

}  // namespace kestrel::import_file

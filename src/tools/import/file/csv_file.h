#pragma once

#include "tools/import/file/row_parser.h"
#include "tools/import/file/vector_file.h"

namespace kestrel::import_file {

// Visits data row i of a CSV file together with row i of `vectors`. The header is the first line
// with an image_id column, and determines the delimiter. An error names the row.
Status read_csv_file(const Path& path, VectorFile& vectors, const RowVisitor& visit);

}  // namespace kestrel::import_file

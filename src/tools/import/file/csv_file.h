#pragma once

#include "tools/import/file/input_file.h"
#include "tools/import/file/vector_file.h"

namespace kestrel::import_file {

// Pairs data row i of a CSV file with row i of `vectors`. The header is the first record with an
// image_id column, and determines the delimiter. An error names the row.
Result<std::unique_ptr<bulk_import::BlockReader>> open_csv_file(const Path& path,
                                                                VectorFile vectors,
                                                                const FileContext& context);

}  // namespace kestrel::import_file

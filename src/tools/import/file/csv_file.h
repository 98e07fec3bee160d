#pragma once

#include "tools/import/file/input_file.h"
#include "tools/import/file/vector_file.h"

namespace kestrel::import_file {

// Pairs data row i of a CSV file with row i of `vectors`. The header is the first line with an
// image_id column, and determines the delimiter. An error names the row. `options` and
// `ignored_fields` must outlive the reader.
Result<std::unique_ptr<bulk_import::BlockReader>> open_csv_file(const Path& path,
                                                                VectorFile vectors,
                                                                const ParseOptions& options,
                                                                IgnoredFields& ignored_fields);

}  // namespace kestrel::import_file

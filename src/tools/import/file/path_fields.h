// Spark, Hive and DuckDB move the fields by which they partition a table out of its rows, into path
// components such as `category_id=12/`.
#pragma once

#include "tools/import/file/attribute_parser.h"

namespace kestrel::import_file {

struct PathField {
  std::string name;
  std::string value;  // Decoded, and empty for a null.
};

// Those tools escape an equals sign in a value, so a name extends to the last one: `a=1_b=2` is no
// value of `a`.
std::vector<PathField> list_path_fields(const std::string& path);

// Adds each component NAME=VALUE of `path` to `values` if it is a field of a row, and otherwise to
// `unknown_fields`. Returns kInvalidArgument if a field gets two values.
Status read_path_fields(const std::string& path, const IgnoreOptions& options,
                        const ImportSchema& schema, PathValues& values,
                        UnknownFields& unknown_fields);

}  // namespace kestrel::import_file

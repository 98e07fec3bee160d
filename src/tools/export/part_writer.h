// Writes one pair of NAME.npy and NAME.csv, under temporary names. Not thread-safe.
#pragma once

#include <span>

#include "base/file.h"
#include "base/row_batch.h"
#include "tools/export/attribute_columns.h"

namespace kestrel::catalog_export {

// The name that a file of the export has until the whole shard is written. It is unique to this
// process, so a stalled run can neither change nor publish the files of another.
Path make_temporary_path(const Path& path);

class PartWriter {
 public:
  // `stem` is the files' path without its extension. A part without rows creates no file.
  // Borrows `columns`.
  PartWriter(Path stem, const AttributeColumns& columns)
      : stem_(std::move(stem)), columns_(columns) {}

  Status add_rows(const RowBatch& batch);
  // Makes the files durable, and returns their row count.
  Result<std::uint64_t> finish_files();

 private:
  Status write_buffers();

  const Path stem_;
  const AttributeColumns& columns_;
  File vector_file_;
  File csv_file_;
  std::string vector_buffer_;
  std::string csv_buffer_;
  std::uint64_t vector_offset_ = 0;
  std::uint64_t csv_offset_ = 0;
  std::uint64_t row_count_ = 0;
};

}  // namespace kestrel::catalog_export

#pragma once

#include <span>
#include <vector>

#include "base/file.h"
#include "base/image_row.h"

namespace kestrel::import_file {

// An array of rows in an unlinked file in the temporary directory.
class RowSpool {
 public:
  static Result<RowSpool> create();

  Status append_row(const ImageRow& row);
  Status flush_rows();
  // Reads flushed rows. Thread-safe.
  Status read_rows(std::uint64_t first_index, std::span<ImageRow> rows) const;

 private:
  File file_;
  std::uint64_t flushed_row_count_ = 0;
  std::vector<ImageRow> pending_rows_;
};

}  // namespace kestrel::import_file

// Reads a source on several threads. Each thread takes a file of its own while there are any, and
// then shares the blocks of an unfinished one, so both many files and one large file use all cores.
#pragma once

#include "tools/import/row_source.h"

namespace kestrel::bulk_import {

inline constexpr std::uint64_t kEndOfFile = kMaxRowsPerFile;

// The rows [begin, end) of one file.
struct FileSlice {
  std::size_t file_index = 0;
  std::uint64_t begin = 0;
  std::uint64_t end = kEndOfFile;
};

// Not thread-safe. `source` must outlive it.
class ParallelReader {
 public:
  // Runs concurrently, in any order. rows[i] is at first_location + i.
  using Visitor = std::function<Status(RowLocation first_location, std::span<ImageRow> rows,
                                       const AttributeTable&)>;

  ParallelReader(const RowSource& source, TimeMs start_time_ms, std::size_t thread_count)
      : source_(source), start_time_ms_(start_time_ms), thread_count_(thread_count) {}

  // Of several errors in one file, returns the first. A file is read from its start, unless the
  // previous call's last slice ended at or before the slice. Fails, after the visits, if a file was
  // modified.
  Status read_slices(std::span<const FileSlice> slices, const Visitor& visit);

 private:
  struct OpenFile {
    std::shared_ptr<BlockReader> reader;
    RowLocation next_location = 0;
  };
  class SliceCursor;

  const RowSource& source_;
  const TimeMs start_time_ms_;
  const std::size_t thread_count_;
  OpenFile last_file_;
};

}  // namespace kestrel::bulk_import

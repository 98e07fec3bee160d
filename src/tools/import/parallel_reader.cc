#include "tools/import/parallel_reader.h"

#include <deque>
#include <mutex>
#include <utility>

#include "base/parallel.h"

namespace kestrel::bulk_import {
namespace {

constexpr std::uint64_t kRowsPerBlock = 2048;

// Keeps the error with the lowest location. Thread-safe.
class FirstError {
 public:
  void add_status(RowLocation location, const Status& status) {
    if (status.ok()) return;
    const std::lock_guard lock(mutex_);
    if (!is_set_.exchange(true) || location < location_) {
      location_ = location;
      status_ = status;
    }
  }
  bool is_set() const { return is_set_; }
  Status get_status() {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  std::mutex mutex_;
  std::atomic<bool> is_set_ = false;
  RowLocation location_ = 0;
  Status status_;
};

}  // namespace

// Hands out the blocks of one slice. Thread-safe.
class ParallelReader::SliceCursor {
 public:
  SliceCursor(const ParallelReader& owner, const FileSlice& slice, OpenFile file)
      : owner_(owner),
        slice_(slice),
        base_(slice.file_index * kMaxRowsPerFile),
        file_(file.next_location > base_ && file.next_location <= base_ + slice.begin
                  ? std::move(file)
                  : OpenFile{nullptr, base_}) {}

  // Sets `origin` to the block's reader, which it needs for parsing, and first location.
  Result<RowBlock> take_block(OpenFile& origin) {
    const std::lock_guard lock(mutex_);
    if (is_finished_) return RowBlock();
    Result<RowBlock> block = read_next_block(origin);
    is_finished_ = !block.ok() || block->row_count == 0;
    return block;
  }

  // Closes the file once no block needs it.
  OpenFile release_file() {
    const std::lock_guard lock(mutex_);
    is_finished_ = true;
    return std::exchange(file_, {});
  }

 private:
  Result<RowBlock> read_next_block(OpenFile& origin) {
    origin = file_;
    if (!file_.reader) {
      ASSIGN_OR_RETURN(file_.reader,
                       owner_.source_.open_file(slice_.file_index, owner_.start_time_ms_));
    }
    while (file_.next_location < base_ + slice_.end) {
      origin = file_;
      const std::uint64_t index = file_.next_location - base_;
      const std::uint64_t end = index < slice_.begin ? slice_.begin : slice_.end;
      ASSIGN_OR_RETURN(RowBlock block,
                       file_.reader->read_block(std::min(end - index, kRowsPerBlock)));
      file_.next_location += block.row_count;
      if (block.row_count == 0 && slice_.end != kEndOfFile) {
        return make_error(
            StatusCode::kInvalidArgument,
            "input file {} ends after {} rows: it changed after it was first read, or "
            "differs between shards",
            slice_.file_index + 1, index);
      }
      if (block.row_count == 0 || index >= slice_.begin) return block;
    }
    return RowBlock();
  }

  const ParallelReader& owner_;
  const FileSlice slice_;
  const RowLocation base_;
  std::mutex mutex_;
  OpenFile file_;             // Guarded by mutex_.
  bool is_finished_ = false;  // Guarded by mutex_.
};

Status ParallelReader::read_slices(std::span<const FileSlice> slices, const Visitor& visit) {
  if (slices.empty()) return {};
  std::deque<SliceCursor> cursors;
  for (const FileSlice& slice : slices) {
    cursors.emplace_back(*this, slice, std::exchange(last_file_, {}));
  }
  FirstError error;
  const auto read_slice = [&](SliceCursor& cursor, std::vector<ImageRow>& rows) {
    while (!error.is_set()) {
      OpenFile origin;
      const Result<RowBlock> block = cursor.take_block(origin);
      error.add_status(origin.next_location, block.status());
      if (!block.ok() || block->row_count == 0) break;
      rows.resize(block->row_count);
      AttributeTable attributes;
      const Status status = block->parse_rows(rows, attributes);
      error.add_status(origin.next_location,
                       status.ok() ? visit(origin.next_location, rows, attributes) : status);
    }
    if (&cursor != &cursors.back()) cursor.release_file();
  };
  std::atomic<std::size_t> next_index = 0;
  run_in_parallel(thread_count_, thread_count_, 1, [&](std::size_t, std::size_t, std::size_t) {
    std::vector<ImageRow> rows;
    for (std::size_t index = 0; (index = next_index++) < cursors.size();) {
      read_slice(cursors[index], rows);
    }
    for (SliceCursor& cursor : cursors) read_slice(cursor, rows);
  });
  RETURN_IF_ERROR(source_.check_files_unmodified());
  RETURN_IF_ERROR(error.get_status());
  last_file_ = cursors.back().release_file();
  return source_.check_unknown_fields();
}

}  // namespace kestrel::bulk_import

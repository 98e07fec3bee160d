// The chunks of a segment that hold rows of some merchants. It lets a search skip from each near
// cell to those rows, without scanning the cell's codes or reading the rows of far cells.
#pragma once

#include <span>
#include <vector>

#include "index/cold/search/segment_filter.h"

namespace kestrel::cold {

// Borrows `file` and `filter`. Not thread-safe.
class ChunkSelection {
 public:
  // Requires that the merchants have lists and are visible.
  ChunkSelection(const SegmentFile& file, const SegmentFilter& filter,
                 std::span<const std::uint32_t> merchant_indexes);

  // Queues the selected chunks of a cell and of its copies. Returns false, and queues nothing, if
  // they are so many that a scan of the cell's signs is faster.
  bool queue_cell(std::uint32_t cell_index);
  std::size_t count_queued_chunks() const { return ranges_.size(); }
  // Returns the visible rows of the queued chunks, which are valid until the next call.
  std::span<const std::uint32_t> take_visible_rows();

  index::WorkUnits get_work() const { return work_; }

 private:
  struct RowRange {
    std::uint32_t begin;
    std::uint32_t end;
  };

  // Adds the parts of `range` that lie in selected chunks to ranges_.
  void add_ranges(RowRange range);

  const SegmentFile& file_;
  const SegmentFilter& filter_;
  const int chunk_bits_;
  std::vector<std::uint64_t> words_;           // One bit per chunk.
  std::vector<std::uint64_t> merchant_words_;  // One bit per merchant index.
  std::vector<RowRange> ranges_;
  std::vector<std::uint32_t> rows_;
  index::WorkUnits work_ = 0;
};

}  // namespace kestrel::cold

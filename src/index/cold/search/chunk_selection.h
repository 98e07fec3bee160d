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

  // True if a selected merchant owns every row of the cell. A scan of its signs is faster then.
  bool fills_cell(std::uint32_t cell_index) const;
  // These two return visible rows, which are valid until the next call. Copies lie in no cell.
  std::span<const std::uint32_t> list_cell_rows(std::span<const std::uint32_t> cell_indexes);
  std::span<const std::uint32_t> list_copy_rows();

  index::WorkUnits get_work() const { return work_; }

 private:
  struct RowRange {
    std::uint32_t begin;
    std::uint32_t end;
  };

  // Adds the parts of `range` that lie in selected chunks to ranges_.
  void add_ranges(RowRange range);
  std::span<const std::uint32_t> take_visible_rows();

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

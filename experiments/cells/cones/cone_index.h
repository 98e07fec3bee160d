// The selected design: the group and cell stages over ConeData. Each admits a centroid if its
// radius reaches a ball, and if its distance is within get_center_limit. See
// journal/cell-design.md.
#pragma once

#include "cells/cones/cone_data.h"
#include "cells/nodes/cell_index.h"

namespace kestrel::cells {

class ConeIndex final : public CellIndex {
 public:
  // Borrows `data`.
  explicit ConeIndex(const ConeData& data) : CellIndex(data.set), data_(data) {}

  StageTest make_stage_test() const override;
  std::size_t get_memory_bytes() const override { return data_.get_memory_bytes(); }

 protected:
  void scan_cells(NodeScorer& scorer) const override;

 private:
  const ConeData& data_;
};

}  // namespace kestrel::cells

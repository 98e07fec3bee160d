// The selected design, which is the library of src/index/cells.
#pragma once

#include "cells/nodes/design.h"

namespace kestrel::cells {

struct ConeOptions {
  LayoutOptions layout;
  std::size_t shell_count = CellOptions().shell_count;
  double appended_share = 0;  // The nodes of the newest rows.
};

class ConeDesign final : public Design {
 public:
  ConeDesign(const NodeSet& set, const ConeOptions& options);

  CalibratedRules calibrate_rules(const CalibrationTarget& target,
                                  const CalibrationOptions& options) const override {
    return cells::calibrate_rules(*cells_, target, options);
  }
  std::size_t get_memory_bytes() const override {
    return cells_->get_memory_bytes() - cells_->slot_owners.get_memory_bytes();
  }

 protected:
  void scan_cells(SetScorer& scorer) const override;

 private:
  std::unique_ptr<CellIndex> cells_;
  std::vector<std::uint16_t> slot_attributes_;
};

}  // namespace kestrel::cells

// The interface of the competing designs, which are the group, cell and code stages of a search.
#pragma once

#include <functional>

#include "cells/nodes/node_scorer.h"

namespace kestrel::cells {

// Returns whether `stage` of a search for `query` with only that ball admits a node.
using StageTest =
    std::function<bool(Stage stage, const Vector& query, const Ball& ball, std::uint32_t node)>;

// Const methods are thread-safe.
class CellIndex {
 public:
  // Borrows `set`.
  explicit CellIndex(const NodeSet& set) : set_(set) {}
  virtual ~CellIndex() = default;

  const NodeSet& get_set() const { return set_; }

  // Adds the hits of `query` to `hits`.
  WorkCounts search_nodes(const CellQuery& query, index::HitCollector& hits) const {
    NodeScorer scorer(set_, query, hits);
    scan_cells(scorer);
    scorer.finish_search();
    return scorer.get_counts();
  }
  // For calibration. The result borrows this index, and is invalid once that changes.
  virtual StageTest make_stage_test() const = 0;
  // Excludes the NodeSet, and the columns of filters.
  virtual std::size_t get_memory_bytes() const = 0;

 protected:
  // Passes `scorer` each node that the filter and the first three stages admit, once.
  virtual void scan_cells(NodeScorer& scorer) const = 0;

 private:
  const NodeSet& set_;
};

}  // namespace kestrel::cells

// A graph whose edges carry a code of their target, so that a hop scores only the near targets. It
// is 1.3 times as fast as the hot graph, for 92 to 103 more bytes per image. See
// journal/hot-alternatives.md.
#pragma once

#include "cell_scan/cell_index.h"

namespace kestrel::cell_scan {

// Returns `edge_count` coded edges for each node. `cells` supplies the candidates.
CodedLists build_coded_edges(const NodeSet& set, const CellIndex& cells, std::size_t edge_count,
                             const EncodingOptions& options);

// For one thread. Borrows `edges`.
class EdgeSearch {
 public:
  explicit EdgeSearch(const CodedLists& edges) : scanner_(edges) {}

  // A best-first search in growing batches. `query` is rotated, and `entry_nodes` is overwritten.
  void run_search(const Vector& query, Candidates& entry_nodes, const SearchFactors& factors,
                  NodeSearch& search);

  std::uint64_t get_code_count() const { return scanner_.get_code_count(); }

 private:
  ListScanner scanner_;
  Candidates frontier_;  // Scored nodes whose edges were not scanned.
  Candidates targets_;   // Slots of edges whose target was not scored.
};

}  // namespace kestrel::cell_scan

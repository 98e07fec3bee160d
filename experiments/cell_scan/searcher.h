// Runs whole searches of either design.
#pragma once

#include <optional>

#include "cell_scan/edge_index.h"

namespace kestrel::cell_scan {

// For one thread. Borrows its arguments. Unless `edges` is null, the cells only supply entry nodes.
class Searcher {
 public:
  Searcher(const NodeSet& set, const CellIndex& cells, const CodedLists* edges)
      : set_(set), node_search_(set), cell_search_(cells) {
    if (edges != nullptr) edge_search_.emplace(*edges);
  }

  const std::vector<index::Hit>& search_products(const Vector& query,
                                                 const SearchFactors& factors) {
    const Vector rotated = set_.rotate_vector(query);
    node_search_.start_search(query);
    cell_search_.start_search(rotated);
    if (edge_search_) {
      edge_search_->run_search(rotated, cell_search_.take_nearest_nodes(1), factors, node_search_);
    } else {
      cell_search_.finish_search(factors, node_search_);
    }
    return node_search_.get_hits();
  }

  // Both are totals over all searches.
  std::uint64_t get_scored_count() const { return node_search_.get_scored_count(); }
  std::uint64_t get_code_count() const {
    return cell_search_.get_code_count() + (edge_search_ ? edge_search_->get_code_count() : 0);
  }

 private:
  const NodeSet& set_;
  NodeSearch node_search_;
  CellSearch cell_search_;
  std::optional<EdgeSearch> edge_search_;
};

}  // namespace kestrel::cell_scan

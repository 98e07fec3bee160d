// A replacement for the hot graph that scans three levels of k-means lists: all clusters, the cells
// of the near clusters, and the nodes of the near cells. It saves 17 to 19 bytes per image, but is
// slower on dense data. See journal/hot-alternatives.md.
#pragma once

#include "cell_scan/list_scanner.h"
#include "cell_scan/node_search.h"

namespace kestrel::cell_scan {

// Each level's lists are indexed by the slots of the level above. Immutable.
struct CellIndex {
  // `options` apply to the nodes. `cell_size` is the mean number of nodes in a cell.
  CellIndex(const NodeSet& set, std::size_t cell_size, const EncodingOptions& options);

  std::size_t get_memory_bytes() const {
    return clusters.get_memory_bytes() + cells.get_memory_bytes() + nodes.get_memory_bytes();
  }

  CodedLists clusters;
  CodedLists cells;
  CodedLists nodes;
};

// For one thread. Borrows `index`.
class CellSearch {
 public:
  explicit CellSearch(const CellIndex& index)
      : clusters_{ListScanner(index.clusters)},
        cells_{ListScanner(index.cells)},
        nodes_{ListScanner(index.nodes)} {}

  // `query` is rotated. Both of the next methods continue this search.
  void start_search(const Vector& query);
  // Returns about 32 * `scale` of the nearest remaining nodes, for work in proportion to `scale`.
  Candidates& take_nearest_nodes(std::size_t scale);
  void finish_search(const SearchFactors& factors, NodeSearch& search);

  std::uint64_t get_code_count() const {
    return clusters_.scanner.get_code_count() + cells_.scanner.get_code_count() +
           nodes_.scanner.get_code_count();
  }

 private:
  struct Level {
    ListScanner scanner;
    Candidates pending;
  };

  Level clusters_;
  Level cells_;
  Level nodes_;
  Candidates taken_;
};

}  // namespace kestrel::cell_scan

// The designs that lost to the hot index. journal/hot-recall.md has their measurements. They share
// its storage and scoring, so only the choice of nodes differs. Searches return a distance count.
#pragma once

#include "index/graph/clustering.h"
#include "index/hot/row_matcher.h"

namespace kestrel::hot_designs {

// One graph node per photo, searched like the hot index. It needs half as much memory again.
std::unique_ptr<hot::IndexData> build_ungrouped_index(std::span<const ImageRow> rows,
                                                      std::size_t thread_count);

// The stop rule of HNSW and DiskANN. No one width suits all data.
std::size_t search_with_fixed_beam(hot::RowMatcher& matcher, std::size_t beam_width);

// Expands every node whose radius reaches the bound, as the triangle inequality demands.
std::size_t search_with_full_radius(hot::RowMatcher& matcher, float margin);

// An inverted file without edges: it scans the cells with the nearest centroids.
class CellIndex {
 public:
  CellIndex(const hot::IndexData& data, std::size_t thread_count);

  std::size_t search_cells(hot::RowMatcher& matcher, std::size_t cell_count) const;

 private:
  void add_cells(std::span<const simd::Int8Vector> vectors, graph::Cluster members,
                 std::size_t thread_count);

  std::vector<graph::Cluster> cells_;
  std::vector<simd::Int8Vector> centroids_;
};

}  // namespace kestrel::hot_designs

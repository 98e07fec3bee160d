// Divides nodes into k-means cells, and cells into groups. Deterministic.
#pragma once

#include <algorithm>
#include <stop_token>

#include "index/graph/clustering.h"

namespace kestrel::cells {

// journal/cell-design.md has the effect of each option.
struct LayoutOptions {
  std::size_t nodes_per_cell = 200;
  std::size_t cells_per_group = 20;  // More if there would be over 1,024 groups.
  // Rounds in which nodes move to the nearest cell of any nearby group.
  std::size_t refinement_count = 2;
  // Moves the nodes that lie far from their cell into groups of their own.
  bool separates_outliers = true;
  std::size_t thread_count = 1;
  std::stop_token stop_token;  // A stopped call returns no groups.
};

// The squared distance of an outlier from its centroid exceeds the mean one by at least this share.
inline constexpr float kMinOutlierExcess = 0.5F;

// A search tests the codes of many outliers, so they must be few.
inline double get_max_outlier_count(std::size_t node_count) {
  return std::clamp(2048.0, 0.005 * node_count, 0.02 * node_count);
}

struct CellLayout {
  Vector centroid;       // Any point near the nodes, such as their mean.
  graph::Cluster nodes;  // Not empty.
};

struct GroupLayout {
  std::vector<CellLayout> cells;  // Not empty.
  bool holds_outliers = false;
};

// Returns groups that hold each of `nodes` once. `vectors` is indexed by node.
std::vector<GroupLayout> arrange_cells(std::span<const simd::Int8Vector> vectors,
                                       std::span<const std::uint32_t> nodes,
                                       const LayoutOptions& options);

// Moves the nodes that lie far from their cell or group into new groups at the end. It drops the
// cells and groups that become empty, and keeps the other centroids. arrange_cells calls it.
void separate_outliers(std::span<const simd::Int8Vector> vectors, std::vector<GroupLayout>& groups,
                       const LayoutOptions& options);

}  // namespace kestrel::cells

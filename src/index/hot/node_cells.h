// The cells of a hot index, which every wide search scans. See journal/hot-cells.md.
//
// Each row that is not removed has a slot with its node, and with either its merchant's owner or
// kSharedOwner. The bounds cover the members of a group, or the code of a single node. Rows may lie
// IndexData::max_refinement_distance beyond those. Aliases have no slot.
//
// The writer holds IndexData::append_mutex once the cells are published. Readers take no lock.
#pragma once

#include <stop_token>

#include "index/cells/calibration.h"
#include "index/hot/row_table.h"

namespace kestrel::hot {

struct IndexData;

// A smaller index has no cells, and scans its nodes instead.
inline constexpr std::uint32_t kMinCellNodeCount = 4096;

inline constexpr std::uint16_t kSharedOwner = cells::kOwnerCount - 1;
inline std::uint16_t get_owner(std::uint32_t merchant_index) {
  return merchant_index % kSharedOwner;
}

// Stored as is.
struct CellCalibration {
  cells::CalibratedRules rules;
  // The mean work of a scan for both hits of a query without a match.
  std::uint32_t scan_work = 0;
  float clear_match_share = 0;  // See GraphSearch.
};

// Multiplies the factors, up to 1. A factor of 1 stands for a true bound, and stays.
cells::HitRule scale_factors(cells::HitRule rule, float scale);

class NodeCells {
 public:
  // Indexes the nodes of the rows below `end_row`, without calibration. Returns null if it was
  // stopped. No eviction may overlap it.
  static std::unique_ptr<NodeCells> build(const IndexData& data, std::uint32_t end_row,
                                          std::size_t thread_count,
                                          const std::stop_token& stop_token);
  // The options of an index that is read from a file.
  static cells::CellOptions get_options();
  // `index` holds the nodes of the rows below `end_row`.
  NodeCells(std::unique_ptr<cells::CellIndex> index, std::uint32_t end_row);

  // Indexes the rows that were added since the last call, below `end_row`. That must not divide the
  // rows of one HotIndex::append_rows call.
  void add_rows(const IndexData& data, std::uint32_t end_row);
  // Locks `data.append_mutex` itself, for one range of slots at a time.
  void remove_nodes(IndexData& data, std::span<const std::uint32_t> node_indexes);

  // True once so many nodes were added or removed that the centroids and the calibration may not
  // describe the others.
  bool is_outdated() const;
  cells::CellIndex& get_index() const { return *index_; }

  CellCalibration calibration;  // Constant once the cells are published.

 private:
  const std::unique_ptr<cells::CellIndex> index_;
  const std::size_t initial_node_count_;
  std::uint32_t end_row_;
  std::vector<bool> is_shared_;  // By node: it has a slot with kSharedOwner. May be short.
};

// True if rebuild_cells would create, replace or drop the cells.
bool needs_cell_rebuild(const IndexData& data);
// Replaces the cells with calibrated ones of the current rows, while those are searched and
// extended. Drops them if there are fewer than `min_node_count` nodes. Has no effect if it is
// stopped. It must not overlap itself or an eviction.
void rebuild_cells(IndexData& data, std::size_t thread_count,
                   const std::stop_token& stop_token = {},
                   std::uint32_t min_node_count = kMinCellNodeCount);

}  // namespace kestrel::hot

#include "cells/benchmark/cone_design.h"

namespace kestrel::cells {
namespace {

class AttributeRange final : public SlotFilter {
 public:
  AttributeRange(std::span<const std::uint16_t> values, const TagFilter& filter)
      : values_(values), min_value_(filter.min_attribute), max_value_(filter.max_attribute) {}

  void filter_tiles(std::span<TileMatches> tiles) const override {
    for (TileMatches& tile : tiles) {
      for (std::uint32_t mask = tile.slot_mask; mask != 0; mask &= mask - 1) {
        const int rank = std::countr_zero(mask);
        const std::uint16_t value = values_[tile.tile * kTileSize + rank];
        tile.slot_mask ^= static_cast<std::uint32_t>(value < min_value_ || value > max_value_)
                          << rank;
      }
    }
  }

 private:
  std::span<const std::uint16_t> values_;
  std::uint16_t min_value_;
  std::uint16_t max_value_;
};

}  // namespace

ConeDesign::ConeDesign(const NodeSet& set, const ConeOptions& options) : Design(set) {
  graph::Cluster built_nodes;
  graph::Cluster appended_nodes;
  for (std::uint32_t node = 0; node < set.size(); ++node) {
    const bool is_new =
        set.get_photos(node)[0].row_index > set.rows.size() * (1 - options.appended_share);
    (is_new ? appended_nodes : built_nodes).push_back(node);
  }
  const auto read_nodes = [&](std::span<const std::uint32_t> nodes, std::span<NodeShape> shapes) {
    for (std::size_t rank = 0; rank < nodes.size(); ++rank)
      set.read_shape(nodes[rank], shapes[rank]);
    return Status();
  };
  cells_ = CellIndex::build(arrange_cells(set.vectors, built_nodes, options.layout), read_nodes,
                            {.shell_count = options.shell_count,
                             .max_appended_count = appended_nodes.size(),
                             .thread_count = options.layout.thread_count})
               .value();
  NodeShape shape;
  for (const std::uint32_t node : appended_nodes) {
    set.read_shape(node, shape);
    cells_->append_node(node, shape);
  }
  slot_attributes_.resize(cells_->get_slot_count());
  for (std::size_t slot = 0; slot < slot_attributes_.size(); ++slot) {
    const std::uint32_t node = cells_->get_node(slot);
    if (node != kNoNode) slot_attributes_[slot] = set.tags[node].attribute;
  }
}

void ConeDesign::scan_cells(SetScorer& scorer) const {
  const SetQuery& query = scorer.get_query();
  const AttributeRange range(slot_attributes_, query.filter);
  const bool has_range = query.filter.min_attribute > 0 || query.filter.max_attribute < UINT16_MAX;
  const CellQuery cell_query{
      simd::rotate_vector(query.vector),
      {query.filter.visible_owners, has_range ? &range : nullptr, query.filter.selectivity},
      query.max_base_distances};
  const Status status = cells::scan_cells(*cells_, cell_query, scorer, scorer.get_counts());
  KESTREL_CHECK(status.ok(), "{}", get_message(status));
}

}  // namespace kestrel::cells

// The interface of the competing designs, which are the group, cell and code stages of a search.
#pragma once

#include "cells/nodes/set_scorer.h"
#include "index/cells/calibration.h"

namespace kestrel::cells {

// Const methods are thread-safe.
class Design {
 public:
  // Borrows `set`.
  explicit Design(const NodeSet& set) : set_(set) {}
  virtual ~Design() = default;

  const NodeSet& get_set() const { return set_; }

  // Adds the hits of `query` to `hits`.
  SetCounts search_nodes(const SetQuery& query, index::HitCollector& hits) const {
    SetScorer scorer(set_, query, hits);
    scan_cells(scorer);
    scorer.finish_search();
    return scorer.get_counts();
  }
  virtual CalibratedRules calibrate_rules(const CalibrationTarget& target,
                                          const CalibrationOptions& options) const = 0;
  // Excludes the NodeSet, and the columns of filters.
  virtual std::size_t get_memory_bytes() const = 0;

 protected:
  // Passes `scorer` each node that the filter and the first three stages admit, once.
  virtual void scan_cells(SetScorer& scorer) const = 0;

 private:
  const NodeSet& set_;
};

// Lets the calibrator use a design, and the graph of a tier with the same rows.
class DesignTarget final : public CalibrationTarget {
 public:
  using GraphSearch =
      std::function<void(const Vector&, std::optional<ProductId>, index::HitCollector&)>;

  // Borrows `design`. Without `search_graph`, a scan finds the hits.
  explicit DesignTarget(const Design& design, GraphSearch search_graph = nullptr)
      : design_(design), set_(design.get_set()), search_graph_(std::move(search_graph)) {}

  std::optional<StoredPhoto> draw_photo(std::uint64_t random_bits) const override;
  std::optional<StoredPhoto> read_photo(const index::Hit& hit) const override {
    return draw_photo(hit.position - 1);
  }
  void search_graph(const Vector& query, std::optional<ProductId> excluded_product_id,
                    const HitRule& hit_rule, index::HitCollector& hits) const override {
    if (search_graph_) {
      search_graph_(query, excluded_product_id, hits);
    } else {
      search_cells(query, excluded_product_id, {.last_hit = hit_rule}, hits);
    }
  }
  void search_cells(const Vector& query, std::optional<ProductId> excluded_product_id,
                    const StopRule& rule, index::HitCollector& hits) const override {
    design_.search_nodes({query, rule, {}, excluded_product_id}, hits);
  }
  void find_code_factors(const Vector& query, const Ball& ball, const StoredPhoto& photo,
                         StageFactors& factors) const override;

 private:
  const Design& design_;
  const NodeSet& set_;
  GraphSearch search_graph_;
};

}  // namespace kestrel::cells

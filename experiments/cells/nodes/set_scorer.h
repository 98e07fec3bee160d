// The node and photo stages of one search, which all designs share. They turn the nodes that a scan
// admits into hits. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cmath>

#include "cells/nodes/node_set.h"
#include "index/cells/cell_search.h"
#include "index/common/hit_collector.h"

namespace kestrel::cells {

struct TagFilter {
  bool accepts_tags(NodeTags tags) const {
    return tags.attribute >= min_attribute && tags.attribute <= max_attribute &&
           (visible_owners.empty() || visible_owners[tags.owner] != 0);
  }

  std::span<const std::uint8_t> visible_owners;  // As in NodeFilter. Empty means all.
  std::uint16_t min_attribute = 0;
  std::uint16_t max_attribute = UINT16_MAX;  // Inclusive.
  // An estimate of the share of nodes that pass. It must be below 1 if any node may fail.
  float selectivity = 1;
};

struct SetQuery {
  Vector vector;  // Unit length.
  StopRule rule;
  TagFilter filter;
  std::optional<ProductId> excluded_product_id;
  // SetCounts::base_distances of this query's search in its own partition, if that is another one.
  BaseDistances max_base_distances = {HUGE_VALF, HUGE_VALF};
};

struct SetCounts : ScanStatistics {
  std::uint64_t node_count = 0;
  std::uint64_t photo_count = 0;
  std::uint64_t page_count = 0;
};

class SetScorer final : public NodeScorer {
 public:
  // Borrows all arguments. The hits that `hits` already holds bound the search.
  SetScorer(const NodeSet& set, const SetQuery& query, index::HitCollector& hits);

  const SetQuery& get_query() const { return query_; }
  const simd::Int16Query& get_quantized_query() const { return quantized_query_; }
  SetCounts& get_counts() { return counts_; }

  // Scores nodes that have passed the filter. Defers those that probably do not beat a hit, because
  // a smaller ball may exclude them later.
  void score_list(std::span<const std::uint32_t> nodes);
  Status score_nodes(const NodeBatch& batch) override {
    score_list(batch.nodes);
    return {};
  }
  // Scores what was deferred. Call it once, after the scan.
  void finish_search();

 private:
  struct Candidate {
    float cosine;
    float min_cosine;
    std::uint32_t index;  // Of a node or a photo.
  };

  bool may_reach_any_ball(const Candidate& candidate, Stage stage) const;
  // Returns the list for a candidate: `urgent` if its cosine beats a hit, otherwise `deferred`.
  std::vector<Candidate>& select_list(const Candidate& candidate, std::vector<Candidate>& urgent,
                                      std::vector<Candidate>& deferred) const;
  // Both clear their argument.
  void open_nodes(std::vector<Candidate>& nodes);
  void score_photos(std::vector<Candidate>& photos);
  void update_balls();

  const NodeSet& set_;
  const SetQuery& query_;
  index::HitCollector& hits_;
  simd::Int16Query quantized_query_;
  const Balls& balls_ = get_balls();
  SetCounts counts_;
  std::vector<Candidate> urgent_nodes_;
  std::vector<Candidate> deferred_nodes_;
  std::vector<Candidate> urgent_photos_;
  std::vector<Candidate> deferred_photos_;
  absl::flat_hash_set<std::uint32_t> read_pages_;
};

}  // namespace kestrel::cells

// The node stage of a scan of the cells. Its photo stage is that of the graph search.
#pragma once

#include "base/lease.h"
#include "index/cells/cell_search.h"
#include "index/graph/graph_walk.h"
#include "index/hot/candidate_queue.h"
#include "index/hot/merchant_bounds.h"

namespace kestrel::hot {

// The score of the first ball follows that of the best hit within this range.
struct FirstScoreRange {
  float min = -1;
  float max = 1;
};

// Borrows its arguments. Not thread-safe.
class CellScorer final : public cells::NodeScorer {
 public:
  CellScorer(RowMatcher& matcher, const cells::StopRule& rule, FirstScoreRange first_scores = {});

  // Returns the matcher's query without a filter.
  cells::CellQuery make_cell_query() const;
  Status score_nodes(const cells::NodeBatch& batch) override;
  // Replaces a scan of the cells: scores every node that the matcher's node filter admits.
  void score_listed_nodes();
  // Offers the rows of the nodes that were deferred, or that have changed. Call it after a scan.
  void finish_scan();

  // Borrows a walk of the same query, which has converged.
  void skip_visited_nodes(const graph::GraphWalk& walk) { walk_ = &walk; }
  // Once the scorer has spent this much more work, it ends the scan with an error.
  void limit_work(index::WorkUnits work) { max_spent_work_ = matcher_.get_spent_work() + work; }
  bool has_exceeded_work() const { return matcher_.get_spent_work() > max_spent_work_; }

  std::size_t get_distance_count() const { return node_count_ + queue_.get_member_count(); }

 private:
  struct Candidate {
    std::uint32_t index;
    float cosine;
    float min_cosine;  // Of the node's vector and its members.
  };
  struct Buffers {
    CountedVector<Candidate> urgent_nodes;    // Their own vectors lie in a ball.
    CountedVector<Candidate> deferred_nodes;  // A smaller ball may exclude them later.
  };

  bool is_stopped() const { return matcher_.is_stopped() || has_exceeded_work(); }
  void estimate_hidden_scores(std::span<const std::uint32_t> nodes,
                              std::span<const std::uint32_t> admitted_nodes);
  // Unlike the nodes of a cell, these may be free.
  void score_summary_nodes(std::vector<std::uint32_t> nodes);
  // Scores a few nodes, and adds those that may reach a ball to the buffers.
  void select_candidates(std::span<const std::uint32_t> indexes, float urgent_cosine);
  void score_admitted_nodes(std::span<const std::uint32_t> nodes);
  bool may_reach_balls(const Candidate& node) const;
  // Clears `nodes`.
  void open_nodes(CountedVector<Candidate>& nodes);
  void update_balls();

  RowMatcher& matcher_;
  const FirstScoreRange first_scores_;
  const graph::Layer& layer_;
  simd::PrefetchBatch prefetches_;
  CandidateQueue queue_;
  std::optional<MerchantBounds> merchant_bounds_;
  Lease<Buffers> buffers_;
  const graph::GraphWalk* walk_ = nullptr;
  std::vector<std::uint32_t> unvisited_nodes_;
  std::vector<std::uint32_t> admitted_nodes_;
  std::size_t node_count_ = 0;
  std::size_t hidden_count_ = 0;
  index::WorkUnits max_spent_work_ = UINT64_MAX;
};

// Returns Candidate::min_cosine.
inline float get_min_member_cosine(const graph::Node& node) {
  return graph::convert_to_cosine(graph::decode_length(node.radius));
}

}  // namespace kestrel::hot

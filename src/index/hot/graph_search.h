// Approximate search of one index through its graph.
//
// The walk passes through nodes whose rows fail the filters, and stops adaptively: it expands every
// node that is within a relative margin of the last hit. The hits of other indexes count too, so a
// partition that holds no near rows costs little more than the descent.
#pragma once

#include "index/graph/graph_walk.h"
#include "index/hot/row_matcher.h"

namespace kestrel::hot {

// Borrows its arguments and the calling thread's GraphWalk.
class GraphSearch {
 public:
  // `routing_gap` is that of the nearest partition whose hits the collector receives.
  GraphSearch(RowMatcher& matcher, float routing_gap);

  // Continues until the search converges, and then returns true, or until it has computed
  // `max_distance_count` distances in total.
  bool run_until(std::size_t max_distance_count);

  std::size_t get_distance_count() const {
    return walk_.get_distance_count() + member_distance_count_;
  }
  std::size_t get_hop_count() const { return walk_.get_hop_count(); }

 private:
  struct Candidate {
    std::uint32_t newest_row;
    VectorId vector_id;
    float score;
  };
  // Reused by the searches of one thread.
  struct Buffers {
    std::vector<std::uint32_t> members;
    std::vector<float> member_scores;
    std::vector<Candidate> candidates;
  };

  static Buffers& get_thread_buffers();
  float get_max_distance() const;
  // Adds entry points that would mislead the walk before it has converged once. Returns false if
  // none are left.
  bool add_late_entry_points();
  void prefetch_members(std::span<const graph::ScoredNode> nodes);
  void score_members(std::span<const graph::ScoredNode> nodes);
  void offer_candidates();

  RowMatcher& matcher_;
  const IndexData& data_;
  graph::GraphWalk& walk_;
  Buffers& buffers_;
  const float routing_gap_;
  // The nodes that were unlinked at the start and have not been scored yet.
  std::uint32_t pending_begin_;
  std::uint32_t pending_end_;
  bool has_sampled_nodes_ = false;
  std::size_t member_distance_count_ = 0;
};

}  // namespace kestrel::hot

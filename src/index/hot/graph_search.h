// Approximate search of one index through its graph.
//
// The walk passes through nodes whose rows fail the filters, and stops by graph::WalkLimits. Its
// bound is that of the collector, so a partition that holds no near rows costs little. Its margin
// is the index's calibrated one, and is extended if the hits have few expanded neighbors. The
// weights of a node's radius are measured during the search, on the groups that it has opened: a
// group's gain is the distance by which its best member is nearer than its centroid, as a share of
// its radius. It is near 0 if the query is unrelated to how the photos differ, and near 1 if many
// sellers repost the query's photo.
//
// The margin finds hits that are neighbors of other hits. The best match may be none, as when the
// query shows its garment on another background. A scan of the cells finds those.
#pragma once

#include <limits>

#include "base/lease.h"
#include "index/graph/graph_walk.h"
#include "index/hot/candidate_queue.h"

namespace kestrel::hot {

// At this share of the bound, the walk has expanded the neighbors of any nearer row, on any data.
// See journal/w5-match-on-another-background.md.
inline constexpr float kMinClearMatchShare = 0.55F;

// Borrows its arguments.
class GraphSearch {
 public:
  // An `effort` below 1 narrows the beam. It does not scale the margins. A best hit within
  // `clear_match_share` of the bound needs no search for a better one.
  GraphSearch(RowMatcher& matcher, const Calibration& calibration, float effort = 1,
              float clear_match_share = kMinClearMatchShare);
  ~GraphSearch() { walk_->clear_visited_nodes(); }

  // Continues until the search converges, and then returns true, or until the matcher has stopped
  // or has spent `max_work` or get_max_work() in total, or until is_out_of_memory().
  bool run_until(index::WorkUnits max_work);
  // The buffers of a walk with this much work take about half of get_buffer_limit_bytes() at most.
  static index::WorkUnits get_max_work();
  // True if this is a long walk, and concurrent ones have exceeded get_buffer_limit_bytes().
  bool is_out_of_memory() const { return is_out_of_memory_; }

  std::size_t get_distance_count() const {
    return walk_->get_distance_count() + walk_->get_scanned_count() + queue_.get_member_count();
  }
  // The part of that which a scan would not have: without members and scanned nodes.
  std::size_t get_visited_count() const { return walk_->get_distance_count(); }
  const graph::GraphWalk& get_walk() const { return *walk_; }
  std::size_t get_hop_count() const { return walk_->get_hop_count(); }
  // True if the calibration does not vouch for this walk, as far as it has gone.
  bool needs_scan() const;
  // See index::SearchTarget. Requires that the search has converged.
  float get_sufficient_best_score() const;
  // Of any node so far, whether or not its rows pass the filters.
  float get_nearest_distance() const { return walk_->get_nearest_distance(); }

 private:
  static constexpr std::size_t kGainBinCount = 64;

  struct OpenedNode {
    std::uint32_t index;
    float distance;  // Of its nearest vector.
    float gain;
    float edge_length;
    bool is_group;
  };
  struct Buffers {
    CountedVector<graph::ReachedNode> prefetched_groups;
    CountedVector<graph::ReachedNode> deferred_groups;  // Too far to open when they were reached.
    CountedVector<OpenedNode> near_nodes;
  };

  // Returns false if every stage is idle.
  bool run_step();
  void add_reached_nodes();
  bool may_hold_hit(const graph::ReachedNode& group) const;
  // These four return false if they have no work.
  bool resume_search();
  bool select_deferred_groups();
  bool add_unlinked_nodes();
  bool select_matching_groups();
  void open_group(const graph::ReachedNode& group);
  void add_near_node(const OpenedNode& node);
  float get_near_margin() const;
  float get_high_gain() const;
  float compute_shared_bound_margin() const;
  // Returns false if the walk has expanded enough neighbors of the hits.
  bool extend_walk();
  // Derives the weights from the opened nodes, in time linear in their number.
  void update_weights();
  void update_limits();

  RowMatcher& matcher_;
  Lease<graph::GraphWalk> walk_;
  Lease<Buffers> buffers_;
  CandidateQueue queue_;
  const float effort_;
  const float clear_match_share_;
  const Calibration calibration_;
  float margin_ = 0;  // The calibrated margin for the current bound.
  bool is_secondary_;
  bool is_out_of_memory_ = false;
  std::size_t beam_width_;
  float expanded_distance_ = 0;  // Set by extend_walk.
  // Once the walk has converged, a group is opened if the triangle inequality admits a member this
  // near. The gains of other groups say nothing about that of the best match.
  float match_distance_ = -INFINITY;
  index::WorkUnits charged_work_ = 0;
  graph::WalkLimits limits_;
  std::size_t weighted_node_count_ = 0;  // At the last update_weights.
  std::array<std::uint32_t, kGainBinCount> gain_counts_{};
  std::size_t opened_group_count_ = 0;
  float gain_sum_ = 0;
  float max_gain_ = 0;
  float high_gain_ = 1;
  float min_deferring_gain_ = 1;  // No deferred group is due at this gain.
  // The distances of the nearest groups, which are opened whatever the gains are.
  std::array<float, 8> group_beam_;
  // Over the reached groups. The weight of a radius is its fourth power.
  float max_reached_radius_ = 0;
  float radius_weight_sum_ = std::numeric_limits<float>::min();
  float weighted_radius_sum_ = 0;
  // The nodes that were unlinked at the start and have not been scored yet.
  std::uint32_t unlinked_begin_;
  std::uint32_t unlinked_end_;
};

}  // namespace kestrel::hot

// Estimates the distances of one segment's rows from its resident codes: for cells, for the blocks
// that edges lead to, and for listed rows.
//
// The first stage tests the signs of a cell's nodes. The second scores the remaining nodes with
// their magnitudes, and the third the members of the near ones. Edges and lists skip the first.
//
// Cache misses dominate the cost. So the stages form a pipeline: each step prefetches what the next
// one needs, and leaves its batch in a queue while other work proceeds.
#pragma once

#include <array>
#include <cmath>
#include <span>
#include <vector>

#include "index/cold/search/candidate_source.h"

namespace kestrel::cold {

// Returns the squared distance between unit vectors with this cosine.
inline float convert_to_squared_distance(float score) { return std::max(0.0F, 2 - 2 * score); }

// Adds `offset`, which is not squared, to a squared distance.
inline float extend_distance(float distance, float offset) {
  return distance + offset * (offset + 2 * std::sqrt(distance));
}

// Multiply the usual margins.
struct MarginFactors {
  float nodes;  // Of the first stage, and for the offsets of members.
  float rows;   // The deviation of a row's estimate, which decides whether the row is read.
  // The best hit may lie toward the query from its node by this share of a member's offset.
  float best_hit_offset_share;
};

// Borrows its reference arguments for one pass of a search. Not thread-safe.
class CodeScanner {
 public:
  CodeScanner(const SegmentFile& file, const index::SearchQuery& query, MarginFactors margins,
              const SegmentFilter& filter, CandidateSource& source, const CandidatePool& pool);

  // The nearest cells get a margin that a row with the query's own vector always passes.
  void queue_cells(std::span<const std::uint32_t> cell_indexes, bool are_nearest_cells);
  bool has_queued_cells() const { return next_range_index_ < ranges_.size(); }
  // Scans a bounded number of their nodes, however large the cells are.
  void scan_queued_cells();
  // Queues the blocks that no earlier edge led to.
  void queue_blocks(std::span<const Edge> edges);
  // Scores the queued blocks outside the scanned cells.
  void scan_queued_blocks();
  void scan_rows(std::span<const std::uint32_t> row_indexes);
  // Completes the nodes in the pipeline that are likely to raise the bound.
  void drain_pipeline();
  // Also completes the others, which the scans defer because a later bound eliminates most of them.
  // Must precede a choice of pages.
  void flush_nodes();

  void set_best_hit_offset_share(float share) { margins_.best_hit_offset_share = share; }

  // The largest distance of a scored member from its node. Not squared.
  float get_max_scored_offset() const { return max_scored_offset_; }
  std::uint64_t get_code_count() const { return code_count_; }
  index::WorkUnits get_work() const { return work_ + source_.get_work(); }
  // True if most rows that were near enough have failed the filter.
  bool is_filter_selective() const {
    return rejected_count_ > accepted_count_ && has_scored_nearest_rows();
  }
  bool is_filter_highly_selective() const { return rejected_count_ > 12 * accepted_count_; }

 private:
  // The pool's bound is refreshed after this many nodes of each stage.
  static constexpr std::uint32_t kMaxRangeNodeCount = 512;
  static constexpr std::size_t kMaxPendingNodeCount = simd::kMaxCodeBatchSize;
  static constexpr std::size_t kExpansionBatchSize = simd::kMaxCodeBatchSize / kRowsPerBlock;

  // Consecutive nodes of one cell.
  struct NodeRange {
    std::uint32_t first_node;
    std::uint32_t node_count;
    std::uint32_t cell_index;
    bool is_nearest_cell;
  };

  // Some rows of one block.
  struct BlockRows {
    std::uint32_t first_row;  // Of the block.
    std::uint32_t slot_mask;  // Not 0.
  };

  struct NodeLocation {
    std::uint32_t node_index;
    std::uint32_t cell_index;
    std::uint32_t nearby_row;  // See NodeTable::select_rows.
    std::uint32_t slot_mask;   // The rows of its block that may be scored.
    float max_distance;        // The result of compute_max_node_distance for an earlier bound.
  };

  struct ScoredNode {
    NodeLocation location;
    DistanceEstimate estimate;
  };

  struct LocatedNode {
    NodeLocation location;
    NodeRows rows;
    const std::uint8_t* member_codes;
  };

  // Until then, hidden rows get an estimate too, for HitCollector::add_hidden_score.
  bool has_scored_nearest_rows() const { return code_count_ > 1024; }
  void prefetch_range(std::size_t range_index) const;
  void prefetch_magnitudes(std::uint32_t node_index) const;
  void prefetch_chunks(const NodeLocation& location) const;
  float decode_norm(const NodeLocation& location) const {
    return resident_.cells[location.cell_index].norm_scale.decode_norm(
        resident_.norms[location.node_index]);
  }
  simd::CodeLocation locate_code(const NodeLocation& location) const;
  // The squared distance of the admission bound. Finite, but above every estimate without a bound.
  float get_max_distance() const {
    return std::min(convert_to_squared_distance(pool_.get_admission_bound()), 16.0F);
  }
  float predict_best_distance() const {
    return convert_to_squared_distance(std::max(pool_.predict_best_score(), -1.0F));
  }
  // Returns the squared distance up to which a node of the cell can have a row within max_distance.
  float compute_max_node_distance(const Cell& cell, float max_distance) const;
  void update_margins();
  // Applies margins_.rows. Returns false if a row with this estimate cannot be a hit.
  bool widen_estimate(DistanceEstimate& estimate, float max_distance) const;

  // Returns false if the node cannot have a row within max_distance.
  bool may_hold_hit(DistanceEstimate estimate, float max_distance, float max_node_distance) const;

  void scan_range(const NodeRange& range, float deviation_count);
  // Adds the nodes of some rows of a block to pending_nodes_, unless their cell is scanned.
  void queue_block(BlockRows block);
  void remove_failing_nodes();
  // Runs the second stage on pending_nodes_, and removes them. Leaves the last ones if they are
  // not a whole batch and `scores_all` is false.
  void score_pending_nodes(bool scores_all);
  void score_nodes(std::span<const NodeLocation> locations);
  // Expands the best of near_nodes_ until a batch at most is left.
  void expand_surplus_nodes();
  // Expands those of deferred_nodes_ that the present bound does not eliminate.
  void expand_deferred_nodes();
  // Advances each queue of the third stage by one step, and starts on up to kExpansionBatchSize of
  // near_nodes_.
  void advance_pipeline();
  // The same without new nodes: adds near_rows_ to the pool, and scores located_nodes_.
  void advance_rows();
  // Appends the near rows of located_nodes_ to near_rows_.
  void score_located_nodes();
  void queue_row(std::uint32_t row_index, DistanceEstimate estimate, float max_distance);
  void mark_scanned(const Cell& cell);

  const ResidentSections& resident_;
  const Codebook& codebook_;
  const simd::FixedPointVector rotated_query_;
  MarginFactors margins_;
  const float min_deviation_count_;  // Of the first stage. Positive only for a later page.
  const SegmentFilter& filter_;
  CandidateSource& source_;
  const CandidatePool& pool_;

  bool is_bounded_by_min_score_ = false;
  float member_width_ = 0;
  float max_scored_offset_ = 0;
  float sign_deviation_count_ = 0;
  std::vector<bool> is_cell_scanned_;
  std::vector<NodeRange> ranges_;
  std::size_t next_range_index_ = 0;
  // One bit per chunk of the NodeTable, set if it lies within one scanned cell.
  std::vector<std::uint64_t> scanned_chunks_;
  // The queues of the pipeline, in order.
  std::array<NodeLocation, 2 * kMaxPendingNodeCount + kMaxRangeNodeCount> pending_nodes_;
  std::size_t pending_count_ = 0;
  std::vector<ScoredNode> deferred_nodes_;
  std::vector<ScoredNode> near_nodes_;
  std::vector<LocatedNode> located_nodes_;
  std::vector<RowEstimate> near_rows_;
  std::vector<BlockRows> queued_blocks_;
  std::vector<std::uint32_t> seen_blocks_;  // A direct-mapped cache: an eviction only repeats work.
  std::uint64_t code_count_ = 0;
  std::uint64_t accepted_count_ = 0;
  std::uint64_t rejected_count_ = 0;
  index::WorkUnits work_ = 0;
};

}  // namespace kestrel::cold

// The node and photo stages of one segment: estimates the distances of rows from their resident
// codes, for the nodes that the cell scan admits, for the blocks that edges lead to, and for listed
// rows. It scores each node, and then the members of those whose radius reaches the search's ball.
//
// Cache misses dominate the cost. So the stages form a pipeline: each step prefetches what the next
// one needs, and leaves its batch in a queue while other work proceeds.
#pragma once

#include <array>
#include <cmath>
#include <span>
#include <vector>

#include "index/cells/node_scorer.h"
#include "index/cold/search/candidate_source.h"

namespace kestrel::cold {

// The node stage: returns whether a row within `radius` of a point may lie in `ball`.
inline bool may_reach_ball(float squared_distance, float radius, const cells::Ball& ball) {
  radius += kRoundingDistance;
  return squared_distance <=
         ball.distance * ball.distance +
             radius * (radius + 2 * ball.factors[cells::kNodeStage] * ball.distance);
}

struct ScanSettings {
  cells::StopRule rule;  // Has only last_hit, whose ball follows the pool's bound.
  // For listed rows. It covers the best match too, so that they are scored only once.
  cells::HitRule list_rule;
  // Whether rows are read by a true bound. Otherwise the deviations of their estimates decide.
  bool is_proof;
};

// Borrows its reference arguments for one pass of a search. Not thread-safe.
class CodeScanner {
 public:
  CodeScanner(const SegmentFile& file, const Vector& rotated_query, float effort,
              const ScanSettings& settings, const SegmentFilter& filter, CandidateSource& source,
              const CandidatePool& pool);

  // Scores nodes, each with its cell. If the cell scan has found them, edges and listed rows skip
  // those cells from then on.
  void scan_nodes(std::span<const std::uint32_t> nodes, std::span<const std::uint32_t> cells,
                  bool is_cell_scan);
  // Queues the blocks that no earlier edge led to.
  void queue_blocks(std::span<const Edge> edges);
  // Scores the queued blocks outside the scanned cells.
  void scan_queued_blocks();
  // Ends the cell scan, and borrows the rule for the listed rows.
  void start_list(const cells::HitRule& rule);
  // Skips the rows of scanned cells.
  void scan_rows(std::span<const std::uint32_t> row_indexes);
  // Completes the nodes in the pipeline that are likely to raise the bound.
  void drain_pipeline();
  // Also completes the others, which the scans defer because a later bound eliminates most of them.
  // Must precede a choice of pages.
  void flush_nodes();

  // Counts the rows of a hidden merchant that the cell scan skips.
  void count_rejection() { ++rejected_count_; }
  // Returns the lowest factor of the node stage at which `ball` admits a node.
  static float find_node_factor(const ResidentSections& resident, const Vector& rotated_query,
                                const cells::Ball& ball, std::uint32_t row_index);

  // Returns the score that bounds the ball of every stage.
  float get_ball_score() const;
  // Of the only queue whose length has no fixed bound.
  std::size_t get_buffer_bytes() const { return deferred_nodes_.capacity() * sizeof(ScoredNode); }
  std::uint64_t get_code_count() const { return code_count_; }
  index::WorkUnits get_work() const { return work_ + source_.get_work(); }
  // True if most rows that were near enough have failed the filter.
  bool is_filter_selective() const {
    return rejected_count_ > accepted_count_ && has_scored_nearest_rows();
  }
  bool is_filter_highly_selective() const { return rejected_count_ > 12 * accepted_count_; }

 private:
  static constexpr std::size_t kMaxPendingNodeCount = 4 * simd::kMaxCodeBatchSize;
  static constexpr std::size_t kExpansionBatchSize = simd::kMaxCodeBatchSize / kRowsPerBlock;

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
  };

  struct ScoredNode {
    NodeLocation location;
    DistanceEstimate estimate;
    float radius;
  };

  struct LocatedNode {
    NodeLocation location;
    NodeRows rows;
    const std::uint8_t* member_codes;
  };

  // Until then, hidden rows get an estimate too, for HitCollector::add_hidden_score.
  bool has_scored_nearest_rows() const { return scored_node_count_ > 512; }
  void prefetch_code(std::uint32_t node_index) const;
  void prefetch_signs(const NodeLocation& location) const;
  void prefetch_chunks(const NodeLocation& location) const;
  cells::Ball make_ball() const { return cells::make_ball(get_ball_score(), *rule_); }

  // Adds the nodes of some rows of a block to pending_nodes_, unless their cell is scanned.
  void queue_block(BlockRows block);
  void remove_failing_nodes();
  // Scores and removes pending_nodes_. May leave the last `kept_count`, whose prefetches are
  // recent.
  void score_pending_nodes(std::size_t kept_count);
  void score_nodes(std::span<const NodeLocation> locations);
  // Expands the best of near_nodes_ until a batch at most is left.
  void expand_surplus_nodes();
  // Expands those of deferred_nodes_ that the present bound does not eliminate.
  void expand_deferred_nodes();
  // Advances each queue of the photo stage by one step, and starts on up to kExpansionBatchSize of
  // near_nodes_.
  void advance_pipeline();
  // The same without new nodes: adds near_rows_ to the pool, and scores located_nodes_.
  void advance_rows();
  // Appends the near rows of located_nodes_ to near_rows_.
  void score_located_nodes();
  // The row lies within `radius` of the estimate's point.
  void queue_row(std::uint32_t row_index, DistanceEstimate estimate, float radius);
  void mark_scanned(const Cell& cell);

  const ResidentSections& resident_;
  const Codebook& codebook_;
  const simd::FixedPointVector rotated_query_;
  const float effort_;
  const float distance_ratio_;  // Shrinks the squared distance of the ball at a low effort.
  const cells::HitRule* rule_;
  const bool is_proof_;
  const SegmentFilter& filter_;
  CandidateSource& source_;
  const CandidatePool& pool_;

  std::vector<bool> is_cell_scanned_;
  // One bit per chunk of the NodeTable, set if it lies within one scanned cell.
  std::vector<std::uint64_t> scanned_chunks_;
  // The queues of the pipeline, in order.
  std::array<NodeLocation, kMaxPendingNodeCount + kRowsPerBlock> pending_nodes_;
  std::size_t pending_count_ = 0;
  std::vector<ScoredNode> deferred_nodes_;
  std::vector<ScoredNode> near_nodes_;
  std::vector<LocatedNode> located_nodes_;
  std::vector<RowEstimate> near_rows_;
  std::vector<BlockRows> queued_blocks_;
  std::vector<std::uint32_t> seen_blocks_;  // A direct-mapped cache: an eviction only repeats work.
  std::uint64_t code_count_ = 0;            // Without the nodes of the cell scan.
  std::uint64_t scored_node_count_ = 0;
  std::uint64_t accepted_count_ = 0;
  std::uint64_t rejected_count_ = 0;
  index::WorkUnits work_ = 0;
};

}  // namespace kestrel::cold

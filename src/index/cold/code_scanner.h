// Turns the resident codes of one segment into candidates: for cells, for the blocks that edges
// lead to, and for listed rows. A cell's rows pass two stages, and the others only the second.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <vector>

#include "index/cold/candidate_pool.h"
#include "index/cold/segment_filter.h"

namespace kestrel::cold {

// Returns the squared distance between unit vectors with this cosine.
inline float convert_to_distance(float score) { return std::max(0.0F, 2 - 2 * score); }

// Borrows its reference arguments for one pass of a search. Not thread-safe.
class CodeScanner {
 public:
  // Both stages widen their margins by `margin_factor`.
  CodeScanner(const SegmentFile& file, const index::SearchQuery& query, float margin_factor,
              std::uint32_t target_index, const SegmentFilter& filter, CandidatePool& pool);

  // Home cells get a margin that a row with the query's own vector always passes.
  void queue_cells(std::span<const std::uint32_t> cell_indexes, bool are_home_cells);
  bool has_queued_cells() const { return next_range_index_ < ranges_.size(); }
  // Scans a bounded number of their rows, however large the cells are.
  void scan_queued_cells();
  // Queues the blocks that no earlier edge led to.
  void queue_blocks(std::span<const Edge> edges);
  // Scores the queued blocks outside the scanned cells.
  void scan_queued_blocks();
  // `is_time_exact` is true if every row is known to lie in the query's time range.
  void scan_rows(std::span<const std::uint32_t> row_indexes, bool is_time_exact);

  // Adds up to `count` passing rows, starting at `row_index` and continuing with its older copies.
  void add_copies(std::uint32_t row_index, std::uint32_t count, float estimate, float deviation);
  // See Candidate::product_key.
  std::uint64_t make_product_key(std::uint32_t row_index, RowTag tag) const;

  std::uint64_t get_code_count() const { return code_count_; }
  index::WorkUnits get_work() const { return work_; }
  // True if most rows that were near enough have failed the filter.
  bool is_filter_selective() const { return rejected_count_ > accepted_count_; }
  bool is_filter_highly_selective() const { return rejected_count_ > 12 * accepted_count_; }

 private:
  // Consecutive rows of one cell.
  struct RowRange {
    simd::CodeLocation first;
    std::uint32_t row_count;
    bool is_home_cell;
  };

  struct Estimate {
    std::uint32_t row_index;
    float score;
    float deviation;
  };

  void prefetch_range(const RowRange& range) const;
  void prefetch_code(const simd::CodeLocation& location) const;
  // Adds consecutive rows of one cell to pending_rows_, without the first stage.
  void queue_rows(simd::CodeLocation first, std::uint32_t row_count);
  // Runs the second stage on pending_rows_, and clears them.
  void score_pending_rows();
  void remove_failing_rows();
  // True if the row belongs to a large product that has a clearly better candidate.
  bool is_outranked_in_product(const Estimate& estimate) const;
  void add_estimate(const Estimate& estimate);
  // Does nothing for an excluded large product.
  void add_candidate(const Estimate& estimate, const RowTag& tag, std::uint32_t next_copy_count);

  const RowFormat& row_format_;
  const ResidentSections& resident_;
  const ResidualQuantizer& quantizer_;
  const index::SearchQuery& query_;
  const simd::FixedPointVector rotated_query_;
  const simd::CodeArrays codes_;
  const float margin_factor_;
  const std::uint32_t target_index_;
  const SegmentFilter& filter_;
  CandidatePool& pool_;

  std::vector<bool> is_cell_scanned_;
  std::vector<RowRange> ranges_;
  std::size_t next_range_index_ = 0;
  std::vector<simd::CodeLocation> pending_rows_;
  std::vector<simd::CodeProducts> products_;
  std::vector<Estimate> estimates_;
  std::vector<std::uint32_t> queued_blocks_;
  std::vector<std::uint32_t> seen_blocks_;  // A direct-mapped cache: an eviction only repeats work.
  absl::flat_hash_set<std::uint32_t> expanded_graph_rows_;
  // For large products: the score that their best candidate probably exceeds.
  absl::flat_hash_map<std::uint32_t, float> min_scores_by_owner_;
  bool is_time_exact_ = false;
  std::uint64_t code_count_ = 0;
  std::uint64_t accepted_count_ = 0;
  std::uint64_t rejected_count_ = 0;
  index::WorkUnits work_ = 0;
};

}  // namespace kestrel::cold

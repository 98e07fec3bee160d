// Turns the resident codes of one segment into candidates: for cells, for the blocks that edges
// lead to, and for listed rows.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <vector>

#include "index/cold/candidate_pool.h"
#include "index/cold/segment_filter.h"

namespace kestrel::cold {

struct ScanCounters {
  std::uint64_t code_count = 0;
  std::uint64_t rejected_block_count = 0;  // Near enough for the pool, but failed the filter.
};

// Borrows its reference arguments for one search. Not thread-safe.
class CodeScanner {
 public:
  // An upper bound lies `deviation_count` standard deviations above its estimate.
  CodeScanner(const ResidentSections& resident, const Vector& query, float deviation_count,
              std::uint32_t target_index, SegmentFilter& filter, CandidatePool& pool,
              ScanCounters& counters);

  // Adds the best passing row of each block of the cells.
  void scan_cells(std::span<const std::uint32_t> cell_indexes);
  // Queues the blocks that no earlier edge led to.
  void queue_blocks(std::span<const Edge> edges);
  // Adds the best passing row of each queued block outside the scanned cells.
  void scan_queued_blocks();
  void scan_rows(std::span<const LookupEntry> entries);

  // Adds the next few passing rows that are older copies of `row_index`. The search repeats the
  // call from the last row of each page that it reads, while copies can still enter the result.
  void add_older_copies(std::uint32_t row_index, float estimate, float upper_bound);

  // Returns false if the row's page was already requested.
  bool mark_page_requested(std::uint32_t row_index) {
    return requested_pages_.insert(get_row_page_index(row_index)).second;
  }

 private:
  // Whole blocks of one cell.
  struct CodeRange {
    std::uint32_t cell_index;
    std::uint32_t first_row;
    std::uint32_t row_count;
  };

  struct CentroidScore {
    std::uint32_t cell_index = std::numeric_limits<std::uint32_t>::max();
    float score = 0;
  };

  // Returns the distance from estimate to upper bound for a code of scale 1.
  float compute_margin(float score) const;
  simd::CodeThreshold make_threshold(std::uint32_t cell_index);
  float compute_upper_bound(const simd::CodeMatch& match) const;
  void scan_range(const CodeRange& range);
  // Scans and clears ranges_, prefetching ahead.
  void scan_ranges();
  void filter_pending_matches();
  // `matches` belong to one block.
  void add_best_match(std::span<const simd::CodeMatch> matches);

  const ResidentSections& resident_;
  const simd::Int16Query centroid_query_;
  const QuantizedQuery query_;
  const float deviation_count_;
  const float identical_margin_;
  const std::uint32_t target_index_;
  SegmentFilter& filter_;
  CandidatePool& pool_;
  ScanCounters& counters_;
  std::vector<CodeRange> ranges_;
  std::vector<bool> is_cell_scanned_;
  std::vector<simd::CodeMatch> pending_matches_;  // Their indexes are row indexes.
  std::vector<std::uint32_t> queued_blocks_;
  // Both tables are direct-mapped caches: an eviction only repeats work .
  std::array<CentroidScore, 512> centroid_scores_;
  std::vector<std::uint32_t> seen_blocks_;
  absl::flat_hash_set<std::uint32_t> requested_pages_;
};

}  // namespace kestrel::cold

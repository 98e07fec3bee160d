// Turns the resident codes of one segment into candidates: for cells, for the blocks that edges
// lead to, and for listed rows.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>
#include <vector>

#include "cold/candidate_pool.h"
#include "cold/segment_filter.h"

namespace kestrel::cold {

struct ScanCounters {
  std::uint64_t code_count = 0;
  // The blocks that were near enough for the pool, by the verdict of the filter.
  std::uint64_t passed_block_count = 0;
  std::uint64_t rejected_block_count = 0;
};

// Borrows its reference arguments for one search. Not thread-safe.
class CodeScanner {
 public:
  // An upper bound lies `deviation_count` standard deviations above its estimate.
  CodeScanner(const ResidentSections& resident, const Vector& query, float deviation_count,
              std::uint32_t target_index, SegmentFilter& filter, CandidatePool& pool,
              ScanCounters& counters);

  // Both methods add the best passing row of each block.
  void scan_cells(std::span<const std::uint32_t> cell_indexes);
  // Skips the blocks of scanned cells.
  void scan_blocks(std::span<const std::uint32_t> block_indexes);
  void scan_rows(std::span<const LookupEntry> entries);

  // Adds the next few passing rows that are older copies of `row_index`. The search repeats the
  // call from the last row of each page that it reads, while copies can still enter the result.
  void add_older_copies(std::uint32_t row_index, float estimate, float upper_bound);

  // Returns false if the row's page was already requested.
  bool mark_page_requested(std::uint32_t row_index) {
    return requested_pages_.insert(get_row_page_index(row_index)).second;
  }

 private:
  simd::CodeThreshold make_threshold(const Cell& cell) const;
  float compute_upper_bound(const simd::CodeMatch& match) const;
  void scan_cell(const Cell& cell);
  // `matches` belong to one block. Their indexes are relative to `first_row`.
  void add_best_match(std::uint32_t first_row, std::span<const simd::CodeMatch> matches);

  const ResidentSections& resident_;
  const simd::Int16Query centroid_query_;
  const QuantizedQuery query_;
  const float deviation_count_;
  const float identical_margin_;
  const std::uint32_t target_index_;
  SegmentFilter& filter_;
  CandidatePool& pool_;
  ScanCounters& counters_;
  std::vector<bool> is_cell_scanned_;
  absl::flat_hash_set<std::uint32_t> matched_blocks_;
  absl::flat_hash_set<std::uint32_t> requested_pages_;
};

}  // namespace kestrel::cold

// Turns estimated rows of one segment into candidates: applies the filters, follows repeated
// vectors to their older copies, and finds each row's product as far as memory tells.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "index/cold/search/candidate_pool.h"
#include "index/cold/search/segment_filter.h"

namespace kestrel::cold {

struct RowEstimate {
  std::uint32_t row_index;
  float score;
  float deviation;
  float max_score = kLowestScore;  // See Candidate.

  float get_upper_bound(float deviation_count) const {
    return std::max(score + deviation_count * deviation, max_score);
  }
};

// Borrows its reference arguments for one pass of a search. Not thread-safe.
class CandidateSource {
 public:
  CandidateSource(const SegmentFile& file, const index::SearchQuery& query,
                  std::uint32_t target_index, const SegmentFilter& filter, CandidatePool& pool);

  // Adds a graph row and its first copies, unless they lie far below the bound. Returns false if
  // SegmentFilter::may_fields_pass rejects the row.
  bool add_row(const RowEstimate& estimate);
  // Adds up to `count` passing rows, starting at the estimated one and continuing with its copies.
  void add_copies(RowEstimate estimate, std::uint32_t count);
  // From now on, every added graph row without copies is known to lie in the query's time range.
  void set_time_exact() { is_time_exact_ = true; }

  // See Candidate::product_key.
  std::uint64_t make_product_key(std::uint32_t row_index, RowTag tag) const;
  index::WorkUnits get_work() const { return work_; }

 private:
  // True if the row belongs to a large product that has a clearly better candidate.
  bool is_outranked_in_product(const RowEstimate& estimate, const RowTag& tag) const;
  // Does nothing for an excluded large product.
  void add_candidate(const RowEstimate& estimate, const RowTag& tag, std::uint32_t next_copy_count);

  const RowFormat& row_format_;
  const ResidentSections& resident_;
  const index::SearchQuery& query_;
  const std::uint32_t target_index_;
  const SegmentFilter& filter_;
  CandidatePool& pool_;

  absl::flat_hash_set<std::uint32_t> expanded_graph_rows_;
  // For large products: the score that their best candidate probably exceeds.
  absl::flat_hash_map<std::uint32_t, float> min_scores_by_owner_;
  bool is_time_exact_ = false;
  index::WorkUnits work_ = 0;
};

}  // namespace kestrel::cold

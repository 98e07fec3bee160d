#pragma once

#include "hot/index_data.h"
#include "index/hit_collector.h"

namespace kestrel::hot {

// Applies one query's filters to the scored rows of one index, and collects those that pass.
// Borrows its arguments.
class RowMatcher {
 public:
  RowMatcher(const IndexData& data, const index::SearchQuery& query, index::HitCollector& hits);

  void offer_row(std::uint32_t row_index, float score);
  // Offers every row with the vector of `newest_row`, which may be kNoRow.
  void offer_copies(std::uint32_t newest_row, float score);
  void prefetch_row(std::uint32_t row_index) const;

  // A row with a lower score cannot enter the result.
  float get_score_bound() const { return std::max(hits_.get_score_bound(), query_.min_score); }
  // The rows outside this range fail the position or time filter.
  RowRange get_row_range() const { return range_; }
  const IndexData& get_data() const { return data_; }
  const index::SearchQuery& get_query() const { return query_; }
  // Returns kDeadlineExceeded once the query's deadline has passed.
  Status check_deadline() const;

 private:
  const IndexData& data_;
  const index::SearchQuery& query_;
  index::HitCollector& hits_;
  RowRange range_;
};

}  // namespace kestrel::hot

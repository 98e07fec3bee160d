#pragma once

#include "index/common/hit_collector.h"
#include "index/hot/index_data.h"

namespace kestrel::hot {

// Applies one query's filters to the scored rows of one index, and collects those that pass.
// A `score` is that of the 8-bit code; hits receive the refined score. Borrows its arguments.
class RowMatcher {
 public:
  RowMatcher(const IndexData& data, const index::SearchQuery& query,
             const simd::Int16Query& components, index::HitCollector& hits);

  void offer_row(std::uint32_t row_index, VectorId vector_id, float score);
  // Offers every row with one vector. `newest_row` may be kNoRow.
  void offer_copies(std::uint32_t newest_row, VectorId vector_id, float score);
  void prefetch_row(std::uint32_t row_index) const;

  // A row with a lower score cannot enter the result.
  float get_score_bound() const { return score_bound_; }
  // The rows outside this range fail the position or time filter.
  RowRange get_row_range() const { return range_; }
  const index::HitCollector& get_collector() const { return hits_; }
  const IndexData& get_data() const { return data_; }
  const index::SearchQuery& get_query() const { return query_; }
  const simd::Int16Query& get_components() const { return components_; }

 private:
  float compute_refined_score(const StoredRow& row, VectorId vector_id) const;
  void update_score_bound();

  const IndexData& data_;
  const index::SearchQuery& query_;
  const simd::Int16Query& components_;
  index::HitCollector& hits_;
  RowRange range_;
  float score_bound_ = 0;
  // The last merchant that was looked up.
  std::uint32_t merchant_index_ = UINT32_MAX;
  bool is_merchant_visible_ = false;
};

}  // namespace kestrel::hot

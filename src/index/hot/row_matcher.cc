#include "index/hot/row_matcher.h"

#include "index/common/row_filter.h"

namespace kestrel::hot {
namespace {

RowRange find_eligible_rows(const IndexData& data, const index::SearchQuery& query) {
  const RowRange range = data.find_rows(query.view);
  if (range.size() == 0 || !data.is_time_ordered) return range;
  const StoredRow* first = &data.rows[range.begin];
  const StoredRow* last = first + range.size();
  const auto is_too_old = [&](const StoredRow& row) {
    return row.uploaded_at_ms < query.min_uploaded_at_ms;
  };
  const auto is_old_enough = [&](const StoredRow& row) {
    return row.uploaded_at_ms <= query.max_uploaded_at_ms;
  };
  if (is_too_old(*first)) first = std::partition_point(first, last, is_too_old);
  if (!is_old_enough(last[-1])) last = std::partition_point(first, last, is_old_enough);
  return {static_cast<std::uint32_t>(first - data.rows.data()),
          static_cast<std::uint32_t>(last - data.rows.data())};
}

}  // namespace

RowMatcher::RowMatcher(const IndexData& data, const index::SearchQuery& query,
                       const simd::Int16Query& components, index::HitCollector& hits)
    : data_(data),
      query_(query),
      components_(components),
      hits_(hits),
      range_(find_eligible_rows(data, query)) {
  update_score_bound();
}

void RowMatcher::update_score_bound() {
  score_bound_ =
      simd::get_min_unrefined_cosine(std::max(hits_.get_score_bound(), query_.min_score));
}

float RowMatcher::compute_refined_score(const StoredRow& row, VectorId vector_id) const {
  return simd::compute_refined_cosine(components_, data_.get_vector(vector_id), row.refinement);
}

void RowMatcher::offer_row(std::uint32_t row_index, VectorId vector_id, float score) {
  if (score < score_bound_ || !range_.contains(row_index) ||
      !data_.states.is_searchable(row_index, query_.view.read_position)) {
    return;
  }
  const StoredRow& row = data_.rows[row_index];
  // A product's photos are offered consecutively, and a visibility lookup costs cache misses.
  if (row.merchant_index != merchant_index_) {
    merchant_index_ = row.merchant_index;
    is_merchant_visible_ =
        index::passes_merchant_filters(query_, data_.merchants.get_merchant_id(merchant_index_));
  }
  if (!is_merchant_visible_) return;
  const index::Hit hit{
      row.image_id, row.product_id,     data_.merchants.get_merchant_id(merchant_index_),
      row.position, row.uploaded_at_ms, compute_refined_score(row, vector_id)};
  if (!index::passes_row_filters(query_, hit)) return;
  hits_.add_hit(hit);
  update_score_bound();
}

void RowMatcher::offer_copies(std::uint32_t newest_row, VectorId vector_id, float score) {
  if (newest_row == kNoRow || newest_row < range_.begin || score < score_bound_) return;
  if (!data_.rows[newest_row].has_older_copy) return offer_row(newest_row, vector_id, score);
  const auto offer_copy = [&](std::uint32_t row_index) -> bool {
    if (row_index < range_.begin) return false;
    prefetch_row(row_index);
    if (data_.row_vector_ids[row_index] != vector_id) return true;
    offer_row(row_index, vector_id, score);
    // Ties rank the newest row first, so older copies cannot displace the last hit. This may skip
    // a row with an equal code and another refinement, whose score is within the 8-bit error.
    const StoredRow& row = data_.rows[row_index];
    if (!row.has_older_copy || !hits_.is_full()) return row.has_older_copy;
    const index::Hit& last_hit = hits_.get_hits().back();
    return std::pair(compute_refined_score(row, vector_id), LogPosition{row.position}) >
           std::pair(last_hit.score, last_hit.position);
  };
  data_.rows_by_vector.visit_candidates(hash_vector(data_.get_vector(vector_id)), offer_copy);
}

void RowMatcher::prefetch_row(std::uint32_t row_index) const {
  if (row_index == kNoRow || row_index < range_.begin) return;
  __builtin_prefetch(&data_.rows[row_index]);
  __builtin_prefetch(&data_.rows[row_index].refinement);
  data_.states.prefetch_row(row_index);
}

}  // namespace kestrel::hot

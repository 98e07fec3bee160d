#include "hot/row_matcher.h"

#include "index/row_filter.h"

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
                       index::HitCollector& hits)
    : data_(data), query_(query), hits_(hits), range_(find_eligible_rows(data, query)) {}

void RowMatcher::offer_row(std::uint32_t row_index, float score) {
  if (score < get_score_bound() || !range_.contains(row_index) ||
      !data_.states.is_searchable(row_index, query_.view.read_position)) {
    return;
  }
  const StoredRow& row = data_.rows[row_index];
  const index::Hit hit{
      row.image_id, row.product_id,     data_.merchants.get_merchant_id(row.merchant_index),
      row.position, row.uploaded_at_ms, score};
  if (index::passes_row_filters(query_, hit) &&
      index::passes_merchant_filters(query_, hit.merchant_id)) {
    hits_.add_hit(hit);
  }
}

void RowMatcher::offer_copies(std::uint32_t newest_row, float score) {
  if (newest_row == kNoRow || newest_row < range_.begin || score < get_score_bound()) return;
  if (!data_.rows[newest_row].has_older_copy) return offer_row(newest_row, score);
  const VectorId vector_id = data_.row_vector_ids[newest_row];
  data_.rows_by_vector.visit_candidates(
      hash_vector(data_.get_vector(vector_id)), [&](std::uint32_t row_index) {
        if (row_index < range_.begin) return false;
        prefetch_row(row_index);
        if (data_.row_vector_ids[row_index] != vector_id) return true;
        offer_row(row_index, score);
        // Ties rank the newest row first, so older copies cannot displace the last hit.
        const StoredRow& row = data_.rows[row_index];
        const bool is_outranked =
            score <= hits_.get_score_bound() && row.position <= hits_.get_hits().back().position;
        return row.has_older_copy && !is_outranked;
      });
}

void RowMatcher::prefetch_row(std::uint32_t row_index) const {
  if (row_index == kNoRow || row_index < range_.begin) return;
  __builtin_prefetch(&data_.rows[row_index]);
  data_.states.prefetch_row(row_index);
}

Status RowMatcher::check_deadline() const {
  if (Clock::now() < query_.deadline) return {};
  return make_error(StatusCode::kDeadlineExceeded,
                    "the deadline passed while searching a hot index with row_count={}",
                    data_.rows.size());
}

}  // namespace kestrel::hot

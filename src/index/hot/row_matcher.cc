#include "index/hot/row_matcher.h"

#include <algorithm>
#include <limits>

namespace kestrel::hot {

RowMatcher::RowMatcher(const IndexData& data, const index::SearchQuery& query,
                       index::HitCollector& hits, const columns::AttributeStore* attributes)
    : data_(data),
      query_(query),
      scorer_(query.vector),
      filter_(query, attributes),
      hits_(hits),
      times_{query.min_uploaded_at_ms, query.max_uploaded_at_ms},
      has_time_filter_(!times_.contains(
          {std::numeric_limits<TimeMs>::min(), std::numeric_limits<TimeMs>::max()})),
      range_(data.find_rows(query.view)),
      eligible_row_count_(range_.size()),
      node_filter_(index::NodeFilter::create(query, attributes, range_.end)),
      min_score_(query.min_score) {
  if (has_time_filter_) eligible_row_count_ = data.rows.narrow_range(times_, range_);
  update_bounds();
}

void RowMatcher::use_true_bounds() {
  code_angle_ = data_.max_refinement_distance;
  min_code_error_ = code_angle_ * code_angle_ / 2 + 2e-5F;
  // Each of the 64 components is off by at most the square root of 3 standard deviations.
  estimate_deviations_ = 14;
  update_bounds();
}

void RowMatcher::raise_min_score(float score) {
  min_score_ = std::max(min_score_, score);
  update_bounds();
}

void RowMatcher::update_bounds() {
  score_bound_ = std::max(hits_.get_score_bound(), min_score_);
  distance_bound_ = get_max_distance(score_bound_);
}

bool RowMatcher::passes_field_filters(std::uint32_t row_index) {
  const RowTable& rows = data_.rows;
  if (!filter_.passes_merchant(
          data_.merchant_ordinals[rows.read_field(row_index, kMerchantIndex)])) {
    ++hidden_count_;
    return false;
  }
  ++visible_count_;
  const bool passes_fields =
      (!has_time_filter_ ||
       filter_.passes_time(decode_time(rows.read_field(row_index, kUploadTime)))) &&
      (query_.category_ids.empty() ||
       filter_.passes_category(rows.read_field(row_index, kCategoryId))) &&
      (query_.excluded_product_ids.empty() ||
       filter_.passes_product(rows.read_field(row_index, kProductId)));
  if (!passes_fields || !filter_.has_attribute_conditions()) return passes_fields;
  charge_work(index::RowFilter::kAttributeTestCost);
  return filter_.passes_attributes(row_index);
}

bool RowMatcher::has_better_hit(std::uint32_t row_index, float max_score) const {
  if (!query_.group_by_product) return false;
  const ProductId product_id = data_.rows.read_field(row_index, kProductId);
  for (const index::Hit& hit : hits_.get_hits()) {
    if (hit.score <= max_score) break;
    if (hit.product_id == product_id) {
      return hit.merchant_id ==
             data_.merchants.get_key(data_.rows.read_field(row_index, kMerchantIndex));
    }
  }
  return false;
}

void RowMatcher::offer_row(std::uint32_t row_index, const StoredRow& row) {
  add_hit(row_index, row, scorer_.compute_score(data_.get_fine_vector(row)));
}

void RowMatcher::offer_row(std::uint32_t row_index, VectorId vector_id) {
  StoredRow row{};
  row[kNodeIndex] = vector_id.node_index;
  row[kMemberIndex] = vector_id.member_index;
  row[kHasRefinement] = data_.rows.read_field(row_index, kHasRefinement);
  if (row[kHasRefinement] != 0)
    row[kRefinementIndex] = data_.rows.read_field(row_index, kRefinementIndex);
  const float score = scorer_.compute_score(data_.get_fine_vector(row));
  if (score >= score_bound_) add_hit(row_index, data_.rows.read_row(row_index), score);
}

void RowMatcher::add_hit(std::uint32_t row_index, const StoredRow& row, float score) {
  if (score < score_bound_) return;
  hits_.add_hit(filter_.locate_hit({.image_id = row[kImageId],
                                    .product_id = row[kProductId],
                                    .merchant_id = data_.merchants.get_key(row[kMerchantIndex]),
                                    .position = row[kPosition],
                                    .uploaded_at_ms = decode_time(row[kUploadTime]),
                                    .score = score,
                                    .category_id = static_cast<CategoryId>(row[kCategoryId])},
                                   row_index));
  update_bounds();
}

void RowMatcher::offer_copies(VectorId vector_id, VectorRows vector_rows) {
  if (vector_rows.newest_row == kNoRow || vector_rows.newest_row < range_.begin) return;
  const StoredRow newest = data_.rows.read_row(vector_rows.newest_row);
  const simd::FineVector vector = data_.get_fine_vector(newest);
  const float score = scorer_.compute_score(vector);
  if (vector_rows.is_irregular == 0 && score < score_bound_) return;
  bool has_match = false;
  const auto offer_copy = [&](std::uint32_t row_index) {
    if (row_index < range_.begin || !charge_work(kRowCost)) return false;
    // `vector_rows` does not describe a later row, which also follows the read position.
    if (row_index > vector_rows.newest_row) return true;
    const StoredRow row = data_.rows.read_row(row_index);
    if (get_vector_id(row) != vector_id) return true;
    const bool is_match = is_row_searchable(row_index) && passes_field_filters(row_index);
    has_match |= is_match;
    if (vector_rows.is_irregular != 0) {
      if (is_match) offer_row(row_index, row);
      return true;
    }
    if (is_match) add_hit(row_index, row, score);
    // Ties rank the newest row first, so older copies cannot displace a hit that this one cannot.
    if (!hits_.is_full()) return true;
    const index::Hit& last_hit = hits_.get_hits().back();
    return std::tuple(score, decode_time(row[kUploadTime]), row[kPosition]) >
           std::tuple(last_hit.score, last_hit.uploaded_at_ms, last_hit.position);
  };
  data_.rows_by_vector.visit_candidates(hash_vector(simd::get_coarse_code(vector)), offer_copy);
  if (!has_match) hits_.add_hidden_score(score);
}

}  // namespace kestrel::hot

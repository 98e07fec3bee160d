#pragma once

#include "index/common/hit_collector.h"
#include "index/common/node_filter.h"
#include "index/common/row_filter.h"
#include "index/common/scorer.h"
#include "index/hot/index_data.h"

namespace kestrel::hot {

// The costs of the steps of a search.
inline constexpr index::WorkUnits kScannedNodeCost = 5;   // One node in storage order.
inline constexpr index::WorkUnits kVisitedNodeCost = 12;  // One node at a random address.
inline constexpr index::WorkUnits kReachedNodeCost = 30;  // Its radius and edge length.
inline constexpr index::WorkUnits kHopCost = 50;          // Its edges.
// The above three, per visited node of a typical search.
inline constexpr index::WorkUnits kWalkCostPerDistance = 20;
inline constexpr index::WorkUnits kCellNodeCost = 20;    // A node that the cells have admitted.
inline constexpr index::WorkUnits kMemberCost = 18;      // The estimate of one member of a group.
inline constexpr index::WorkUnits kRowCost = 40;         // One row at a random address.
inline constexpr index::WorkUnits kCandidateCost = 100;  // A vector's way to its row and score.

// Applies one query's filters to the rows of one index, scores those that pass and collects them.
// It also meters the search of that index. Borrows its arguments.
class RowMatcher {
 public:
  RowMatcher(const IndexData& data, const index::SearchQuery& query, index::HitCollector& hits,
             const columns::AttributeStore* attributes = nullptr);

  // Bounds the difference between a row's score and the cosine of its 8-bit code, if either is
  // `cosine`. The error is proportional to the sine of the angle, plus a second-order term.
  float get_max_code_error(float cosine) const {
    return code_angle_ * graph::convert_to_length(std::max(cosine, 0.0F)) + min_code_error_;
  }
  // Returns the largest distance of the 8-bit code of a row with this score, which may be infinite.
  float get_max_distance(float score) const {
    return graph::convert_to_length(score - get_max_code_error(score));
  }
  // Bounds the error of a member's estimate, in multiples of simd::MemberEstimates::axis_errors.
  float get_estimate_deviations() const { return estimate_deviations_; }
  // The three bounds above hold at about 4 standard deviations until this call, and then always.
  void use_true_bounds();
  void raise_min_score(float score);

  // These two evaluate every filter but min_score. Only the second reads the row.
  bool is_row_searchable(std::uint32_t row_index) const {
    return range_.contains(row_index) &&
           (query_.includes_delisted
                ? !data_.states.is_masked(row_index, query_.view.read_position)
                : data_.states.is_searchable(row_index, query_.view.read_position));
  }
  bool passes_field_filters(std::uint32_t row_index);
  // Requires that the row passes both.
  void offer_row(std::uint32_t row_index, const StoredRow& row);
  // The same for a row of a known vector. Reads the other fields only if the score suffices.
  void offer_row(std::uint32_t row_index, VectorId vector_id);
  // True if the result has a hit of the row's product whose score exceeds `max_score`.
  bool has_better_hit(std::uint32_t row_index, float max_score) const;
  // Offers those rows of a vector that pass the filters.
  void offer_copies(VectorId vector_id, VectorRows vector_rows);

  // A row with a lower score cannot enter the result.
  float get_score_bound() const { return score_bound_; }
  // Nor can a row whose 8-bit code is farther from the query. May be infinite.
  float get_distance_bound() const { return distance_bound_; }
  // The rows outside this range fail the position or time filter.
  RowRange get_row_range() const { return range_; }
  // An upper bound on the rows that pass those two filters.
  std::uint32_t get_eligible_row_count() const { return eligible_row_count_; }
  bool may_contain_time(std::uint32_t row_index) const {
    return data_.rows.may_contain_time(row_index, times_);
  }

  // True if the visibility filter has rejected nearly all of the rows that it has seen.
  bool are_most_rows_hidden() const { return hidden_count_ > 24 * (visible_count_ + 8); }

  // Returns false once the query's budget has stopped the search.
  bool charge_work(index::WorkUnits work) {
    spent_work_ += work;
    is_stopped_ = is_stopped_ || !index::charge_work(query_.budget, work);
    return !is_stopped_;
  }
  bool is_stopped() const { return is_stopped_; }
  Status get_status() const {
    return query_.budget != nullptr ? query_.budget->get_status() : Status();
  }
  index::WorkUnits get_spent_work() const { return spent_work_; }

  index::HitCollector& get_collector() const { return hits_; }
  const IndexData& get_data() const { return data_; }
  const index::SearchQuery& get_query() const { return query_; }
  const index::RowFilter& get_filter() const { return filter_; }
  const std::optional<index::NodeFilter>& get_node_filter() const { return node_filter_; }
  const simd::Int16Query& get_components() const { return scorer_.get_query(); }

 private:
  void add_hit(std::uint32_t row_index, const StoredRow& row, float score);
  void update_bounds();

  const IndexData& data_;
  const index::SearchQuery& query_;
  const index::Scorer scorer_;
  const index::RowFilter filter_;
  index::HitCollector& hits_;
  const TimeRange times_;
  const bool has_time_filter_;
  RowRange range_;
  std::uint32_t eligible_row_count_;
  const std::optional<index::NodeFilter> node_filter_;
  float code_angle_ = cells::kCodeAngle;
  float min_code_error_ = 6e-5F;
  float estimate_deviations_ = 3.5F;
  float min_score_;
  float score_bound_ = 0;
  float distance_bound_ = 0;
  std::size_t hidden_count_ = 0;
  std::size_t visible_count_ = 0;
  index::WorkUnits spent_work_ = 0;
  bool is_stopped_ = false;
};

}  // namespace kestrel::hot

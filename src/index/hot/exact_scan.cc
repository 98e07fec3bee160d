#include "index/hot/exact_scan.h"

#include "index/hot/cell_scorer.h"
#include "index/hot/row_scanner.h"

namespace kestrel::hot {
namespace {

constexpr index::WorkUnits kScannedRowCost = 28;
constexpr index::WorkUnits kListedMerchantCost = 4;
// Includes the share of its members that a true bound leaves to estimate.
constexpr index::WorkUnits kAdmittedNodeCost = 30;
constexpr index::WorkUnits kMixedRunCost = 200;

}  // namespace

ExactScan::ExactScan(RowMatcher& matcher)
    : matcher_(matcher), data_(matcher.get_data()), query_(matcher.get_query()) {
  if (!query_.category_ids.empty()) {
    categories_.row_count = 0;
    for (const CategoryId category_id : query_.category_ids) {
      const auto list_index = data_.categories.find_list(category_id);
      if (list_index) categories_.add_list(data_.categories, *list_index);
    }
    matcher_.charge_work(query_.category_ids.size() * kRowCost);
  }
  const RowRange rows = matcher.get_row_range();
  if (const index::RowFilter& filter = matcher.get_filter();
      filter.has_attribute_conditions() && rows.size() > 0) {
    attribute_share_ = filter.estimate_attribute_share(rows.begin, rows.end);
    attribute_scan_work_ = filter.estimate_listing_work(rows.begin, rows.end, attribute_share_) +
                           attribute_share_ * rows.size() * kScannedRowCost;
  }
  if (const auto& filter = matcher.get_node_filter()) {
    const std::uint32_t node_count = data_.get_bottom_layer().nodes.size();
    node_share_ =
        filter->estimate_admitted_count(node_count, attribute_share_) / std::max(node_count, 1U);
    node_list_work_ =
        filter->estimate_listing_work(node_count) +
        filter->estimate_listed_count(node_count, attribute_share_) * kAdmittedNodeCost +
        filter->estimate_mixed_run_count(attribute_share_) * kMixedRunCost;
  }
  if (!query_.merchant_ids.empty()) select_merchants();
}

index::WorkUnits ExactScan::get_selection_work() const {
  return has_selected_merchants_ ? 0 : data_.merchant_ordinals.size() * kListedMerchantCost;
}

void ExactScan::select_merchants() {
  if (has_selected_merchants_ || (query_.merchant_ids.empty() && get_work() < get_selection_work()))
    return;
  const std::size_t merchant_count = data_.merchant_ordinals.size();
  merchants_.row_count = 0;
  const auto add_if_visible = [&](std::uint32_t merchant_index) {
    if (merchant_index < merchant_count &&
        query_.visibility->contains(data_.merchant_ordinals[merchant_index])) {
      merchants_.add_list(data_.merchants, merchant_index);
    }
  };
  if (query_.merchant_ids.empty()) {
    for (std::uint32_t index = 0; index < merchant_count; ++index) add_if_visible(index);
    matcher_.charge_work(get_selection_work());
  }
  for (const MerchantId merchant_id : query_.merchant_ids) {
    if (const auto index = data_.merchants.find_list(merchant_id)) add_if_visible(*index);
  }
  matcher_.charge_work(query_.merchant_ids.size() * kRowCost);
  has_selected_merchants_ = true;
}

double ExactScan::get_share(double row_count) const {
  return std::min(row_count / std::max(data_.get_row_count(), 1U), 1.0);
}

double ExactScan::get_passing_share() const {
  return get_share(matcher_.get_eligible_row_count()) * get_merchant_share() *
         get_share(categories_.row_count) * attribute_share_;
}

std::size_t ExactScan::get_min_listed_count() const {
  return std::min<std::size_t>(
      {matcher_.get_eligible_row_count(), merchants_.row_count, categories_.row_count});
}

index::WorkUnits ExactScan::get_row_scan_work() const {
  return std::min(
      {get_min_listed_count() * kScannedRowCost, attribute_scan_work_, node_list_work_});
}

index::WorkUnits ExactScan::get_node_scan_work() const {
  const std::size_t node_count = data_.get_bottom_layer().nodes.size();
  // The triangle inequality leaves about a tenth of the members of groups to estimate.
  return node_count * kScannedNodeCost +
         (data_.get_row_count() - std::min<std::size_t>(node_count, data_.get_row_count())) *
             kMemberCost / 10;
}

std::size_t ExactScan::run_scan() {
  if (matcher_.get_eligible_row_count() == 0) return 0;
  select_merchants();
  index::HitCollector& hits = matcher_.get_collector();
  if (scans_rows() || hits.get_max_per_merchant() > 0) hits.assume_hidden_neighbors();
  if (!scans_rows()) {
    // Another interruption would only repeat this scan.
    if (query_.interrupted_work > 0) hits.watch_rejections(SIZE_MAX);
    return scan_nodes(matcher_);
  }
  if (get_row_scan_work() == node_list_work_) {
    const cells::StopRule rule{.last_hit = cells::kExactRule};
    CellScorer scorer(matcher_, rule);
    scorer.score_listed_nodes();
    const RowRange rows = matcher_.get_row_range();
    const std::vector<std::uint32_t> mixed_rows =
        matcher_.get_node_filter()->list_mixed_rows({rows.begin, rows.end});
    scorer.finish_scan();
    return scorer.get_distance_count() + scan_rows(matcher_, mixed_rows);
  }
  if (get_row_scan_work() == attribute_scan_work_) {
    const RowRange rows = matcher_.get_row_range();
    return scan_rows(matcher_, matcher_.get_filter().list_attribute_rows(rows.begin, rows.end));
  }
  const std::size_t row_count = get_min_listed_count();
  if (row_count == matcher_.get_eligible_row_count()) return scan_row_range(matcher_);
  return row_count == merchants_.row_count
             ? scan_lists(matcher_, data_.merchants, kMerchantIndex, merchants_.list_indexes)
             : scan_lists(matcher_, data_.categories, kCategoryId, categories_.list_indexes);
}

}  // namespace kestrel::hot

#include "index/hot/search_planner.h"

#include <cmath>
#include <limits>

#include "index/common/search_goal.h"
#include "index/hot/graph_search.h"
#include "index/hot/row_scanner.h"

namespace kestrel::hot {
namespace {

using index::WorkUnits;

constexpr WorkUnits kScannedRowCost = 28;
constexpr WorkUnits kListedMerchantCost = 4;
// The work of an unfiltered graph search of easy data. With filters, it grows by this power of the
// inverse share of the rows that pass.
constexpr WorkUnits kMinGraphWork = 25'000;
constexpr double kFilterExponent = 0.55;
// If the typical graph search costs more than the scan, an easy query still gets this fraction.
constexpr WorkUnits kScanWorkPerTrialWork = 6;
// A walk that has cost this fraction of the scan continues only while its rest is cheaper than it.
constexpr WorkUnits kScanWorkPerPredictingWork = 16;
// Under a merchant cap, every large cluster of one merchant interrupts a walk. A scan applies each
// merchant's bound, and takes over once the interruptions have cost this much for each row.
constexpr WorkUnits kMaxInterruptedWorkPerRow = 5;

// A query is far if, after this multiple of the typical graph work, its nearest node is still this
// share of the way from Calibration::near_distance to the far distance. Its walk then costs at
// least this fraction of a scan.
constexpr WorkUnits kPredictionWorkFactor = 4;
constexpr float kMinFarShare = 0.75F;
constexpr WorkUnits kScanWorkPerFarWork = 8;
// No query is far unless the far distance exceeds near_distance by this share.
constexpr float kMinFarRange = 0.1F;
// Allowances follow the cost of searches with a near match. An ordinary query without one costs up
// to 25 times as much, and must still complete on a busy node. So an eighth of its further work
// counts.
constexpr int kMatchDiscountBits = 3;

// A region scan typically costs as much as an exact scan of this many rows, plus this fraction of
// the listed ones.
constexpr std::size_t kMinRegionRowCount = 3000;
constexpr std::size_t kListedRowsPerScannedRow = 28;

// Returns the distance of a random vector's tenth nearest node, if the nodes were spread uniformly.
// About a tenth of (1 - cosine^2)^((kDimension - 1) / 2) of them exceed such a cosine.
float estimate_far_distance(std::size_t node_count) {
  const double tail = 100.0 / std::max<std::size_t>(node_count, 100);
  return graph::convert_to_length(std::sqrt(1 - std::pow(tail, 2.0 / (kDimension - 1))));
}

// The lists of one column that pass its filter.
struct ListSelection {
  std::vector<std::uint32_t> list_indexes;
  std::size_t row_count = kMaxRowCount;  // Until it is known.

  void add_list(const RunLists& lists, std::uint32_t list_index) {
    list_indexes.push_back(list_index);
    row_count += lists.get_row_count(list_index);
  }
};

// Divides the selected merchants by whether they have a region list.
struct RegionPlan {
  std::shared_ptr<const RegionLists> source;
  std::vector<const RegionList*> lists;
  std::vector<std::uint32_t> listed_merchants;
  std::vector<std::uint32_t> other_merchants;
  WorkUnits work = std::numeric_limits<WorkUnits>::max();
};

class IndexSearch {
 public:
  IndexSearch(RowMatcher& matcher, const Calibration& calibration, float match_effort,
              bool is_primary, index::SearchStatistics& statistics)
      : matcher_(matcher),
        data_(matcher.get_data()),
        query_(matcher.get_query()),
        calibration_(calibration),
        match_effort_(match_effort),
        statistics_(statistics),
        may_declare_work_(is_primary) {}

  void run_search() {
    if (!matcher_.charge_work(0) || matcher_.get_eligible_row_count() == 0) return;
    if (!query_.category_ids.empty()) select_categories();
    if (!query_.merchant_ids.empty() || query_.is_exhaustive) select_merchants();
    const bool may_walk =
        !query_.is_exhaustive &&
        query_.interrupted_work <= kMaxInterruptedWorkPerRow * matcher_.get_eligible_row_count();
    if (may_walk && get_max_graph_work() > 0 && search_graph()) return;
    if (matcher_.is_stopped()) return;
    select_merchants();
    statistics_.distance_count += run_cheapest_scan();
  }

  Status get_status() const {
    if (is_out_of_memory_) {
      return make_error(StatusCode::kResourceExhausted,
                        "the buffers of concurrent searches exceed limit_bytes={}",
                        get_buffer_limit_bytes());
    }
    return matcher_.is_stopped() ? query_.budget->get_status() : Status();
  }

  float get_sufficient_best_score() const { return sufficient_best_score_; }

 private:
  simd::Int8Vector encode_query() const {
    return simd::quantize_vector(encode_half_vector(query_.vector));
  }

  std::size_t get_min_row_count() const {
    return std::min<std::size_t>(
        {matcher_.get_eligible_row_count(), merchants_.row_count, categories_.row_count});
  }

  WorkUnits get_node_scan_work() const {
    const std::size_t node_count = data_.get_bottom_layer().nodes.size();
    // The triangle inequality leaves about a tenth of the members of groups to estimate.
    return node_count * kScannedNodeCost +
           (data_.get_row_count() - std::min<std::size_t>(node_count, data_.get_row_count())) *
               kMemberCost / 10;
  }

  WorkUnits get_exact_scan_work() const {
    return std::min(get_node_scan_work(), get_min_row_count() * kScannedRowCost);
  }

  WorkUnits get_scan_work() const { return std::min(get_exact_scan_work(), region_plan_.work); }

  // The margin must suffice for nearly all queries, so a search costs about twice the mean need.
  WorkUnits get_typical_graph_work() const {
    return std::max(kMinGraphWork, 2 * kWalkCostPerDistance * calibration_.distance_count);
  }

  // The walk ignores filters, so neither they nor the limit make a query far.
  bool is_far_query(const GraphSearch& search) const {
    const float range = estimate_far_distance(data_.get_bottom_layer().get_node_count()) -
                        calibration_.near_distance;
    return calibration_.near_distance > 0 && range > kMinFarRange * calibration_.near_distance &&
           search.get_nearest_distance() > calibration_.near_distance + kMinFarShare * range;
  }

  void declare_far_work(const GraphSearch& search) {
    if (std::exchange(may_declare_work_, false) && is_far_query(search))
      declare_work(query_, get_scan_work() / kScanWorkPerFarWork);
  }

  // Returns 0 if the scan is cheaper for any query.
  WorkUnits get_max_graph_work() const {
    const auto get_share = [&](double row_count) {
      return std::min(row_count / data_.get_row_count(), 1.0);
    };
    const double share = get_share(matcher_.get_eligible_row_count()) *
                         get_share(merchants_.row_count) * get_share(categories_.row_count);
    const double break_even_work = get_scan_work() * std::pow(share, kFilterExponent);
    if (get_typical_graph_work() < break_even_work) return get_scan_work();
    return kMinGraphWork < break_even_work / kScanWorkPerTrialWork
               ? get_scan_work() / kScanWorkPerTrialWork
               : 0;
  }

  std::size_t run_cheapest_scan() {
    const std::size_t row_count = get_min_row_count();
    if (region_plan_.work < get_exact_scan_work()) return scan_regions();
    const bool is_list_long = get_node_scan_work() < row_count * kScannedRowCost;
    index::HitCollector& hits = matcher_.get_collector();
    if (!is_list_long || hits.get_max_per_merchant() > 0) hits.assume_hidden_neighbors();
    if (is_list_long) {
      // Another interruption would only repeat this scan.
      if (query_.interrupted_work > 0) hits.watch_rejections(SIZE_MAX);
      return scan_nodes(matcher_);
    }
    if (row_count == matcher_.get_eligible_row_count()) return scan_row_range(matcher_);
    return row_count == merchants_.row_count
               ? scan_lists(matcher_, data_.merchants, kMerchantIndex, merchants_.list_indexes)
               : scan_lists(matcher_, data_.categories, kCategoryId, categories_.list_indexes);
  }

  std::size_t scan_regions() {
    matcher_.get_collector().assume_hidden_neighbors();
    const RegionPlan& plan = region_plan_;
    const RegionScan scan =
        scan_near_regions(matcher_, plan.source->centroids, plan.lists, match_effort_);
    sufficient_best_score_ = scan.sufficient_best_score;
    std::size_t distance_count = scan.distance_count;
    distance_count += scan_lists(matcher_, data_.merchants, kMerchantIndex, plan.listed_merchants,
                                 plan.source->end_row);
    distance_count += scan_lists(matcher_, data_.merchants, kMerchantIndex, plan.other_merchants);
    // A single vector lies in the first region, and may have many copies of other merchants.
    const std::optional<VectorId> vector_id = data_.find_vector(encode_query());
    if (vector_id && data_.is_group(vector_id->node_index))
      matcher_.offer_copies(*vector_id, data_.get_vector_rows(*vector_id));
    return distance_count;
  }

  void plan_region_scan() {
    if (query_.is_exhaustive || merchants_.row_count < RegionLists::kMinMerchantRowCount) return;
    RegionPlan& plan = region_plan_;
    plan.source = data_.regions.get_lists();
    const auto& lists = plan.source->lists_by_merchant;
    std::size_t listed_row_count = 0;
    for (const std::uint32_t merchant_index : merchants_.list_indexes) {
      const auto entry = lists.find(merchant_index);
      if (entry == lists.end()) {
        plan.other_merchants.push_back(merchant_index);
        continue;
      }
      plan.listed_merchants.push_back(merchant_index);
      plan.lists.push_back(&entry->second);
      listed_row_count += entry->second.row_count;
    }
    if (listed_row_count == 0) return;
    plan.work =
        kScannedRowCost * (merchants_.row_count - std::min(listed_row_count, merchants_.row_count) +
                           kMinRegionRowCount + listed_row_count / kListedRowsPerScannedRow);
  }

  // Returns false if a scan must follow.
  bool search_graph() {
    GraphSearch search(matcher_, calibration_, match_effort_);
    // The hash lookup guarantees that a row is found by its own vector, whatever the edges are and
    // wherever the budget stops the walk.
    if (const std::optional<VectorId> vector_id = data_.find_vector(encode_query())) {
      matcher_.offer_copies(*vector_id, data_.get_vector_rows(*vector_id));
    }
    // Counting the visible rows pays off only if they are few, and the search costs more.
    WorkUnits work_limit =
        kMinGraphWork + std::min(data_.merchants.get_list_count() * kListedMerchantCost,
                                 get_scan_work() / kScanWorkPerPredictingWork);
    bool has_converged = false;
    while (!has_converged && !matcher_.is_stopped() &&
           matcher_.get_spent_work() <
               std::min(get_max_graph_work(), GraphSearch::get_max_work())) {
      has_converged = search.run_until(std::min(work_limit, get_max_graph_work()));
      // A scan needs no memory, but load must not change the hits of a complete answer.
      is_out_of_memory_ = search.is_out_of_memory();
      if (is_out_of_memory_) return true;
      if (!has_converged && matcher_.are_most_rows_hidden()) select_merchants();
      const bool prefers_scan = !has_converged &&
                                work_limit >= get_scan_work() / kScanWorkPerPredictingWork &&
                                search.predict_remaining_work() > get_scan_work();
      const bool is_long =
          matcher_.get_spent_work() >= kPredictionWorkFactor * get_typical_graph_work();
      if (!has_converged && (is_long || prefers_scan)) declare_far_work(search);
      if (search.is_seeking_match() && query_.goal == index::SearchGoal::kHitsAndBestMatch &&
          !is_far_query(search)) {
        matcher_.set_discount(kMatchDiscountBits);
      }
      if (prefers_scan) break;
      work_limit *= 2;
    }
    statistics_.distance_count += search.get_distance_count();
    statistics_.round_count += search.get_hop_count();
    // Without a bound the search has run out of edges, and other rows may still pass.
    if (!has_converged || !std::isfinite(matcher_.get_score_bound())) return false;
    sufficient_best_score_ = search.find_sufficient_best_score();
    return true;
  }

  void select_categories() {
    categories_.row_count = 0;
    for (const CategoryId category_id : query_.category_ids) {
      const auto list_index = data_.categories.find_list(category_id);
      if (list_index) categories_.add_list(data_.categories, *list_index);
    }
    matcher_.charge_work(query_.category_ids.size() * kRowCost);
  }

  // Idempotent.
  void select_merchants() {
    if (std::exchange(has_selected_merchants_, true)) return;
    const std::size_t merchant_count = data_.merchant_ordinals.size();
    // Testing every merchant can cost more than the scan of a short time range that it may shorten.
    if (query_.merchant_ids.empty() && get_scan_work() < merchant_count * kListedMerchantCost)
      return;
    merchants_.row_count = 0;
    const auto add_if_visible = [&](std::uint32_t merchant_index) {
      if (merchant_index < merchant_count &&
          query_.visibility->contains(data_.merchant_ordinals[merchant_index])) {
        merchants_.add_list(data_.merchants, merchant_index);
      }
    };
    for (const MerchantId merchant_id : query_.merchant_ids) {
      if (const auto index = data_.merchants.find_list(merchant_id)) add_if_visible(*index);
    }
    matcher_.charge_work(query_.merchant_ids.size() * kRowCost);
    if (!query_.merchant_ids.empty()) return plan_region_scan();
    for (std::uint32_t index = 0; index < merchant_count; ++index) add_if_visible(index);
    matcher_.charge_work(merchant_count * kListedMerchantCost);
  }

  RowMatcher& matcher_;
  const IndexData& data_;
  const index::SearchQuery& query_;
  const Calibration& calibration_;
  const float match_effort_;
  index::SearchStatistics& statistics_;
  ListSelection merchants_;
  ListSelection categories_;
  RegionPlan region_plan_;
  float sufficient_best_score_ = -INFINITY;
  bool has_selected_merchants_ = false;
  bool may_declare_work_;
  bool is_out_of_memory_ = false;
};

}  // namespace

void search_index(const IndexData& data, const index::SearchQuery& query,
                  const Calibration& calibration, float match_effort, index::SearchTarget& target,
                  index::HitCollector& hits, index::SearchStatistics& statistics) {
  const index::Scorer scorer(query.vector);
  const index::SearchQuery goal_query = index::apply_goal(query, hits);
  RowMatcher matcher(data, goal_query, scorer, hits);
  IndexSearch search(matcher, calibration, match_effort, target.routing_gap <= 0, statistics);
  search.run_search();
  target.status = search.get_status();
  target.sufficient_best_score = search.get_sufficient_best_score();
}

}  // namespace kestrel::hot

#include "index/hot/search_planner.h"

#include <cmath>

#include "index/common/page_widening.h"
#include "index/common/search_goal.h"
#include "index/hot/cell_scorer.h"
#include "index/hot/exact_scan.h"
#include "index/hot/graph_search.h"

namespace kestrel::hot {
namespace {

using index::SearchGoal;
using index::WorkUnits;

// The work of an unfiltered graph search of easy data. With filters, the work of a walk and of a
// scan of the cells grows by these powers of the inverse share of the rows that pass.
constexpr WorkUnits kMinGraphWork = 25'000;
constexpr double kGraphFilterExponent = 0.55;
constexpr double kCellFilterExponent = 0.1;
// A scan opens this many nodes, for each hit and per inverse share of the rows that pass those
// filters that the cells cannot test.
constexpr WorkUnits kHiddenNodeWork = 1000;
// Every scan of the cells first ranks the groups, and about this many cells.
constexpr std::size_t kNearCellCount = 256;
constexpr WorkUnits kRankedCenterCost = 12;
constexpr WorkUnits kCellWorkPerSelectionWork = 4;
// A walk is followed by a scan of this many cells, unless its best match lies within this share of
// its bound. Such a query is like the stored photos that calibrate the walk.
constexpr std::size_t kNearestCellCount = 32;
constexpr float kMaxStoredQueryShare = 0.65F;
// A gateway passes a best score just below that of the hit.
constexpr float kScoreTolerance = 1e-6F;
// A scan for the hits of a random vector costs at least this multiple of a typical one. Its bound
// is at least this share of estimate_random_distance.
constexpr WorkUnits kFarWorkPerCellWork = 4;
constexpr float kMinRandomShare = 0.95F;
// The owners of the slots are tested if at most this share of the rows have a visible merchant.
constexpr double kMaxOwnerShare = 0.5;
// Below this share of passing rows, the first ball is at most this multiple of the typical distance
// of a nearest row.
constexpr double kMaxSelectiveShare = 0.05;
constexpr float kMatchDistanceFactor = 1.1F;
// If the typical walk costs more than an exact scan, an easy query still gets this fraction.
constexpr WorkUnits kScanWorkPerTrialWork = 6;
// Under a merchant cap, every large cluster of one merchant interrupts a search. An exact scan
// takes over once the interruptions have cost this much for each row.
constexpr WorkUnits kMaxInterruptedWorkPerRow = 5;

// A query is unrelated to the rows if its nearest node is this share of the way from
// Calibration::near_distance to the distance of a random vector.
constexpr float kMinUnrelatedShare = 0.75F;
// No query is, unless the latter exceeds near_distance by this share.
constexpr float kMinUnrelatedRange = 0.1F;
constexpr WorkUnits kNodeScanWorkPerUnrelatedWork = 2;

// Returns the distance of a random vector's tenth nearest node, if the nodes were spread uniformly.
// About a tenth of (1 - cosine^2)^((kDimension - 1) / 2) of them exceed such a cosine.
float estimate_random_distance(std::size_t node_count) {
  const double tail = 100.0 / std::max<std::size_t>(node_count, 100);
  return graph::convert_to_length(std::sqrt(1 - std::pow(tail, 2.0 / (kDimension - 1))));
}

class IndexSearch {
 public:
  IndexSearch(RowMatcher& matcher, float walk_effort, index::SearchTarget& target,
              index::SearchStatistics& statistics)
      : matcher_(matcher),
        data_(matcher.get_data()),
        query_(matcher.get_query()),
        hits_(matcher.get_collector()),
        cells_(data_.get_cells()),
        exact_scan_(matcher),
        widening_(index::compute_page_widening(query_.excluded_product_ids.size())),
        walk_effort_(walk_effort),
        calibration_(data_.calibration.load()),
        target_(target),
        statistics_(statistics) {
    calibration_.scale_margins(walk_effort * widening_);
  }

  Status run_search() {
    if (!matcher_.charge_work(0)) return matcher_.get_status();
    if (query_.is_exhaustive || matcher_.get_eligible_row_count() == 0) return scan_exactly();
    if (query_.goal == SearchGoal::kExactHits) return prove_hits({.last_hit = cells::kExactRule});
    if (query_.goal == SearchGoal::kExactFirstHit) {
      matcher_.raise_min_score(hits_.get_best_score());
      return prove_hits({.first_hit = cells::kExactRule});
    }
    if (query_.goal != SearchGoal::kBestMatch) {
      ASSIGN_OR_RETURN(const bool has_hits, search_graph());
      if (!has_hits) return scan_hits(&cells::CalibratedRules::last_hit);
      if (query_.goal == SearchGoal::kHits ||
          hits_.get_match_score() >= target_.sufficient_best_score) {
        return {};
      }
    }
    // Under a cap, each hit is the best match of a merchant.
    if (hits_.get_max_per_merchant() > 0) return scan_hits(&cells::CalibratedRules::first_hit);
    const float match_score = hits_.get_match_score();
    matcher_.raise_min_score(index::get_min_match_score(hits_));
    RETURN_IF_ERROR(scan_hits(nullptr));
    // A match that the walk has missed lies in a region that may hold further hits.
    const bool has_new_match = hits_.get_match_score() > match_score + kScoreTolerance;
    return has_new_match && cells_ ? scan_hits(&cells::CalibratedRules::last_hit) : Status();
  }

 private:
  bool is_primary() const { return target_.routing_gap <= 0; }
  bool is_often_interrupted() const {
    return query_.interrupted_work > kMaxInterruptedWorkPerRow * matcher_.get_eligible_row_count();
  }

  // The hash lookup guarantees that a row is found by its own vector, whatever the edges and cells
  // are and wherever the budget stops the search.
  void offer_own_vector() {
    if (!is_primary() || query_.goal == SearchGoal::kBestMatch ||
        std::exchange(has_offered_own_vector_, true))
      return;
    const auto id = data_.find_vector(simd::quantize_vector(encode_half_vector(query_.vector)));
    if (id) matcher_.offer_copies(*id, data_.get_vector_rows(*id));
  }

  // The margin must suffice for nearly all queries, so a search costs about twice the mean need.
  WorkUnits get_typical_graph_work() const {
    return std::max(kMinGraphWork, 2 * kWalkCostPerDistance * calibration_.distance_count);
  }

  // These two require cells.
  WorkUnits get_ranking_work() const {
    return (cells_->get_index().groups.size() + kNearCellCount) * kRankedCenterCost;
  }
  double get_typical_cell_work() const {
    const double share = std::max(exact_scan_.get_passing_share(), 1e-9);
    const double tested_share =
        (tests_owners() ? exact_scan_.get_merchant_share() : 1) * exact_scan_.get_node_share();
    return cells_->calibration.scan_work * std::pow(share, -kCellFilterExponent) +
           kHiddenNodeWork * query_.limit * tested_share / share;
  }

  bool tests_owners() const { return exact_scan_.get_merchant_share() <= kMaxOwnerShare; }

  // Returns 0 if a scan is cheaper for any query.
  WorkUnits get_max_graph_work() const {
    const WorkUnits exact_work = exact_scan_.get_work();
    const double typical_work = get_typical_graph_work();
    if (cells_ && get_typical_cell_work() < exact_work) {
      const double cell_work = get_typical_cell_work();
      // The fewer rows pass, the more often a walk needs a scan for the best match too.
      return typical_work < cell_work * exact_scan_.get_passing_share() ? cell_work : 0;
    }
    const double filter_gain = std::pow(exact_scan_.get_passing_share(), kGraphFilterExponent);
    if (typical_work < exact_work * filter_gain) return exact_work;
    const WorkUnits trial_work = exact_work / kScanWorkPerTrialWork;
    return kMinGraphWork < trial_work * filter_gain ? trial_work : 0;
  }

  // The walk ignores filters, so neither they nor the limit make a query unrelated.
  void declare_unrelated_query(const GraphSearch& search) {
    const float near_distance = calibration_.near_distance;
    const float range =
        estimate_random_distance(data_.get_bottom_layer().get_node_count()) - near_distance;
    if (is_primary() && near_distance > 0 && range > kMinUnrelatedRange * near_distance &&
        search.get_nearest_distance() > near_distance + kMinUnrelatedShare * range) {
      declare_work(query_, exact_scan_.get_work() / kNodeScanWorkPerUnrelatedWork);
    }
  }

  // Such a query has a far bound, and the walk stays in one of the regions. Without a clear match a
  // scan is due anyway, so it seeks all hits.
  bool lies_between_regions() const {
    const float bound = matcher_.get_distance_bound();
    return cells_ && hits_.get_max_per_merchant() == 0 && std::isfinite(bound) &&
           calibration_.is_far(bound) &&
           graph::convert_to_length(hits_.get_match_score()) >
               cells_->calibration.clear_match_share * bound;
  }

  // Returns false if a scan must find the hits.
  Result<bool> search_graph() {
    if (is_often_interrupted() || get_max_graph_work() == 0) return false;
    // Under a cap, a clear first hit says nothing of the other merchants' best matches.
    const bool is_calibrated = cells_ && hits_.get_max_per_merchant() == 0;
    GraphSearch search(matcher_, calibration_, walk_effort_,
                       is_calibrated ? cells_->calibration.clear_match_share : kMinClearMatchShare);
    has_walked_ = true;
    offer_own_vector();
    // Counting the visible rows pays off only if they are few, and the search costs more.
    WorkUnits work_limit =
        std::max(get_typical_graph_work() / 2, kMinGraphWork + exact_scan_.get_selection_work());
    bool has_converged = false;
    bool needs_scan = false;
    for (; !has_converged && !needs_scan && !matcher_.is_stopped(); work_limit *= 2) {
      has_converged = search.run_until(std::min(work_limit, get_max_graph_work()));
      // A scan needs no memory, but load must not change the hits of a complete answer.
      if (search.is_out_of_memory()) {
        return make_error(StatusCode::kResourceExhausted,
                          "the buffers of concurrent searches exceed limit_bytes={}",
                          get_buffer_limit_bytes());
      }
      if ((!has_converged || search.needs_scan()) && matcher_.are_most_rows_hidden())
        exact_scan_.select_merchants();
      const WorkUnits max_work = std::min(get_max_graph_work(), GraphSearch::get_max_work());
      // Without a bound, a converged search has run out of edges, and other rows may still pass.
      needs_scan = search.needs_scan() || lies_between_regions() ||
                   (has_converged ? std::isinf(matcher_.get_score_bound())
                                  : matcher_.get_spent_work() >= max_work);
    }
    statistics_.distance_count += search.get_distance_count();
    statistics_.round_count += search.get_hop_count();
    if (needs_scan) declare_unrelated_query(search);
    matcher_.charge_work(0);
    RETURN_IF_ERROR(matcher_.get_status());
    if (needs_scan) return false;
    RETURN_IF_ERROR(scan_nearest_cells(search));
    target_.sufficient_best_score = search.get_sufficient_best_score();
    return true;
  }

  // A walk stays in one region, but a query that is unlike every stored photo may have hits in
  // several. The nearest cells cover those. This also measures the base distances.
  Status scan_nearest_cells(const GraphSearch& walk) {
    if (!cells_ || !is_primary() ||
        graph::convert_to_length(hits_.get_match_score()) <
            kMaxStoredQueryShare * matcher_.get_distance_bound()) {
      return {};
    }
    const cells::StopRule rule{.last_hit = cells_->calibration.rules.last_hit};
    CellScorer scorer(matcher_, rule);
    scorer.skip_visited_nodes(walk.get_walk());
    const cells::CellQuery query = scorer.make_cell_query();
    cells::ScanStatistics counts;
    cells::CellSearch search(cells_->get_index(), query, scorer, counts);
    target_.base_distances = counts.base_distances;
    RETURN_IF_ERROR(search.scan_nearest_cells(kNearestCellCount * std::min(query_.effort, 1.0F)));
    scorer.finish_scan();
    statistics_.distance_count += counts.center_count + scorer.get_distance_count();
    return matcher_.get_status();
  }

  // The calibrated scan for the best match, and for the other hits if they have a rule.
  Status scan_hits(cells::HitRule cells::CalibratedRules::*last_hit_rule) {
    const bool seeks_last_hit = last_hit_rule != nullptr;
    // A walk has counted the visible rows if they are few.
    if (seeks_last_hit && cells_ && !has_walked_ &&
        kCellWorkPerSelectionWork * exact_scan_.get_selection_work() < get_typical_cell_work()) {
      exact_scan_.select_merchants();
    }
    if (!may_scan_cells() || (seeks_last_hit && prefers_exact_far_scan())) return scan_exactly();
    offer_own_vector();
    const cells::CalibratedRules& rules = cells_->calibration.rules;
    // A search for the best match in the query's own partition follows a walk there.
    const bool follows_walk =
        !seeks_last_hit && (is_primary() || query_.goal != SearchGoal::kBestMatch);
    cells::StopRule rule{
        .first_hit =
            scale_factors(follows_walk ? rules.joint_first_hit : rules.first_hit, query_.effort)};
    // The group factor of a near hit relies on the nearest groups, which every scan includes, and
    // may be 0. Earlier pages can exhaust those groups, as a filter does for a far hit.
    if (!query_.excluded_product_ids.empty()) {
      rule.first_hit->near_factors[cells::kGroupStage] =
          rule.first_hit->far_factors[cells::kGroupStage];
    }
    if (seeks_last_hit)
      rule.last_hit = scale_factors(rules.*last_hit_rule, query_.effort * widening_);
    const bool is_proof = rule.first_hit->near_factors == cells::kExactRule.near_factors;
    if (is_proof) matcher_.use_true_bounds();
    const float match_score = hits_.get_match_score();
    FirstScoreRange first_scores;
    if (!seeks_last_hit) {
      // A match that the walk has missed may have further listings that are nearly as near.
      if (std::isfinite(match_score)) first_scores.max = std::max(match_score, -1.0F);
    } else if (!is_proof && exact_scan_.get_passing_share() < kMaxSelectiveShare) {
      // A filter moves the hits away, but not a match. The last ball covers the ordinary rows.
      first_scores.min =
          graph::convert_to_cosine(kMatchDistanceFactor * rule.first_hit->typical_distance);
    }
    ASSIGN_OR_RETURN(const bool has_scanned, scan_cells(rule, first_scores));
    if (!has_scanned) return scan_exactly();
    if (is_proof) return report_proof();
    target_.sufficient_best_score = seeks_last_hit ? hits_.get_match_score() : match_score;
    return {};
  }

  Status prove_hits(const cells::StopRule& rule) {
    exact_scan_.select_merchants();
    if (!may_scan_cells()) return scan_exactly();
    matcher_.use_true_bounds();
    ASSIGN_OR_RETURN(const bool has_scanned, scan_cells(rule));
    return has_scanned ? report_proof() : scan_exactly();
  }

  // Requires cells.
  bool prefers_exact_far_scan() const {
    const float random_distance =
        estimate_random_distance(data_.get_bottom_layer().get_node_count());
    const float bound = matcher_.get_distance_bound();
    return has_walked_ && std::isfinite(bound) && calibration_.is_far(bound) &&
           bound > kMinRandomShare * random_distance &&
           exact_scan_.get_work() < kFarWorkPerCellWork * cells_->calibration.scan_work;
  }

  bool may_scan_cells() const {
    if (!cells_ || is_often_interrupted()) return false;
    const bool has_bound = std::isfinite(matcher_.get_score_bound());
    return exact_scan_.get_work() > (has_bound ? get_ranking_work() : get_typical_cell_work());
  }

  // Returns false if an exact scan is cheaper, which may show only after the nearest cells, or once
  // the nodes that the filters reject have cost as much.
  Result<bool> scan_cells(const cells::StopRule& rule, FirstScoreRange first_scores = {}) {
    CellScorer scorer(matcher_, rule, first_scores);
    scorer.limit_work(exact_scan_.get_work());
    cells::CellQuery query = scorer.make_cell_query();
    std::vector<std::uint8_t> visible_owners;
    if (tests_owners()) {
      visible_owners.resize(cells::kOwnerCount);
      visible_owners[kSharedOwner] = 1;
      for (const std::uint32_t index : exact_scan_.get_merchant_indexes())
        visible_owners[get_owner(index)] = 1;
      query.filter = {.visible_owners = visible_owners,
                      .selectivity = static_cast<float>(exact_scan_.get_merchant_share())};
      hits_.assume_hidden_neighbors();
    }
    cells::ScanStatistics counts;
    cells::CellSearch search(cells_->get_index(), query, scorer, counts);
    target_.base_distances = counts.base_distances;
    const auto is_cheaper = [&] {
      return !exact_scan_.scans_rows() || search.estimate_work() < exact_scan_.get_work();
    };
    const bool has_bound = std::isfinite(matcher_.get_score_bound());
    bool continues = !has_bound || is_cheaper();
    Status status = continues ? search.scan_near_cells() : Status();
    continues = continues && (has_bound || is_cheaper());
    if (continues && status.ok()) status = search.scan_far_groups();
    if (continues && status.ok()) scorer.finish_scan();
    statistics_.distance_count += counts.center_count + scorer.get_distance_count();
    RETURN_IF_ERROR(matcher_.get_status());
    if (scorer.has_exceeded_work()) return false;
    RETURN_IF_ERROR(status);
    return continues;
  }

  Status scan_exactly() {
    matcher_.use_true_bounds();
    statistics_.distance_count += exact_scan_.run_scan();
    return report_proof();
  }

  Status report_proof() {
    RETURN_IF_ERROR(matcher_.get_status());
    target_.sufficient_best_score = -INFINITY;
    target_.is_proved = true;
    return {};
  }

  RowMatcher& matcher_;
  const IndexData& data_;
  const index::SearchQuery& query_;
  index::HitCollector& hits_;
  const std::shared_ptr<const NodeCells> cells_;
  ExactScan exact_scan_;
  const float widening_;
  const float walk_effort_;
  Calibration calibration_;
  index::SearchTarget& target_;
  index::SearchStatistics& statistics_;
  bool has_walked_ = false;
  bool has_offered_own_vector_ = false;
};

}  // namespace

void search_index(const IndexData& data, const index::SearchQuery& query, float walk_effort,
                  index::SearchTarget& target, index::HitCollector& hits,
                  index::SearchStatistics& statistics) {
  RowMatcher matcher(data, query, hits, target.attributes);
  target.is_proved = false;
  target.status = IndexSearch(matcher, walk_effort, target, statistics).run_search();
}

}  // namespace kestrel::hot

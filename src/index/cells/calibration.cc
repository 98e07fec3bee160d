#include "index/cells/calibration.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>
#include <utility>

#include "base/parallel.h"
#include "index/cells/cell_search.h"
#include "index/cells/vector_math.h"

namespace kestrel::cells {
namespace {

constexpr double kMatchMissShare = 0.009;
// Of the graph and the scan together. Probes overstate the misses of the scan alone, but not these.
constexpr double kJointMissShare = 0.006;
constexpr double kHitMissShare = 0.013;
// The stages lose probes in these proportions. The cells decide most of the work for a match. The
// larger ball of the hits holds more nodes, so there the later stages matter as much.
using StageWeights = std::array<double, kStageCount>;
constexpr StageWeights kMatchWeights = {0.5, 1, 0.25, 0.15, 0.08};
constexpr StageWeights kHitWeights = {0.3, 1, 1, 0.5, 0.1};
// The graph searches for this share of the probes, times a stage's weight: those that need its
// highest factors.
constexpr double kSearchedShare = 0.08;
// The scan of a joint rule loses at most this share by itself, in an index of kLargeNodeCount
// nodes. A smaller index relies less on the graph, and runs more far probes, because both are cheap
// there.
constexpr double kMaxUnassistedMissShare = 0.06;
constexpr double kLargeNodeCount = 3e6;
// Below this size, where a scan of all codes takes about 0.2 ms, the shares fall in proportion.
constexpr double kSmallNodeCount = 250'000;

enum class Outcome : std::uint8_t { kUnknown, kMissed, kFound, kBeaten };

// One kind of probe, with the factors that each needs.
struct MeasuredList {
  std::span<const Probe> probes;
  std::vector<StageFactors> factors;
  std::vector<StageFactors> far_factors;  // With Ball::is_far.
  std::vector<Outcome> outcomes;          // Of the graph's search.
  double miss_scale = 1;
  double valid_share = 1;  // Of the probes that no other photo beats.
};

// Returns the ranks of `factors`, by descending factor of `stage`.
std::vector<std::uint32_t> sort_by_factor(std::span<const StageFactors> factors,
                                          std::size_t stage) {
  std::vector<std::uint32_t> ranks = graph::make_full_cluster(factors.size());
  std::ranges::stable_sort(ranks, std::greater(),
                           [&](std::uint32_t rank) { return factors[rank][stage]; });
  return ranks;
}

// Returns the lowest factors, in the proportions of `weights`, that lose at most
// `max_miss_count` of the probes that need `factors`.
StageFactors select_factors(std::span<const StageFactors> factors, const StageWeights& weights,
                            double max_miss_count) {
  std::array<std::vector<std::uint32_t>, kStageCount> orders;
  for (std::size_t stage = 0; stage < kStageCount; ++stage)
    orders[stage] = sort_by_factor(factors, stage);
  // A stage that loses nothing leaves its share to the others.
  for (auto miss_count = static_cast<std::size_t>(max_miss_count / weights[kNodeStage]);;
       --miss_count) {
    StageFactors selected{};
    for (std::size_t stage = 0; stage < kStageCount; ++stage) {
      const auto rank = static_cast<std::size_t>(weights[stage] * miss_count);
      if (rank < factors.size()) selected[stage] = factors[orders[stage][rank]][stage];
    }
    const auto is_lost = [&](const StageFactors& required) {
      return !std::ranges::equal(required, selected, std::less_equal());
    };
    if (miss_count == 0 || std::ranges::count_if(factors, is_lost) <= max_miss_count)
      return selected;
  }
}

// Raises the factors of `rule` until each list loses at most `miss_share` of its valid probes.
// Probes with an outcome from `min_ignored_outcome` on are never lost.
HitRule fit_rule(HitRule rule, std::span<const MeasuredList> lists, double miss_share,
                 Outcome min_ignored_outcome) {
  for (const MeasuredList& list : lists) {
    const auto raise_factors = [&](float min_score, std::span<const StageFactors> measured,
                                   StageFactors& factors) {
      std::vector<StageFactors> required;
      for (std::size_t rank = 0; rank < list.probes.size(); ++rank) {
        if (list.probes[rank].score >= min_score && list.outcomes[rank] < min_ignored_outcome)
          required.push_back(measured[rank]);
      }
      const StageFactors selected =
          select_factors(required, rule.typical_distance > 0 ? kMatchWeights : kHitWeights,
                         list.miss_scale * miss_share * list.valid_share * list.probes.size());
      std::ranges::transform(factors, selected, factors.begin(), std::ranges::max);
    };
    raise_factors(rule.min_near_score, list.factors, rule.near_factors);
    raise_factors(-1, list.far_factors, rule.far_factors);
  }
  std::ranges::transform(rule.far_factors, rule.near_factors, rule.far_factors.begin(),
                         std::ranges::max);
  return rule;
}

// Returns a rule with factors of 0, for the distances of the hits of stored photos.
HitRule make_empty_rule(std::span<const Probe> stored_probes, bool has_moved_matches) {
  constexpr double kFarShare = 0.02;
  std::vector<float> scores(stored_probes.size());
  std::ranges::transform(stored_probes, scores.begin(), &Probe::score);
  HitRule rule{.min_near_score = find_quantile(scores, kFarShare)};
  if (has_moved_matches)
    rule.typical_distance = make_ball(find_quantile(scores, 0.5), rule).distance;
  return rule;
}

class Calibrator {
 public:
  Calibrator(std::size_t node_count, const FinderFactory& make_finder,
             const CalibrationTarget& target, const CalibrationOptions& options)
      : size_share_(std::min(1.0, node_count / kLargeNodeCount)),
        make_finder_(make_finder),
        target_(target),
        options_(options) {
    options_.far_count = std::lround(options.far_count / std::max(1.0, 3 * size_share_));
    options_.stored_count =
        std::lround(options.stored_count * std::clamp(node_count / 16384.0, 0.25, 1.0));
    const double small_share = std::clamp(node_count / kSmallNodeCount, 0.2, 1.0);
    options_.match_miss_scale *= small_share;
    options_.hit_miss_scale *= std::max(small_share, 0.5);
  }

  CalibratedRules run_calibration() const {
    const std::vector<StoredPhoto> sample = draw_sample(target_, options_);
    if (sample.empty()) return {};
    HitProbes probes = make_hit_probes(target_, sample, options_);
    if (probes.last_hits[0].empty()) return {};

    std::vector<std::uint32_t> nodes(sample.size());
    std::ranges::transform(sample, nodes.begin(), &StoredPhoto::node);
    for (const std::vector<Probe>& list : probes.last_hits) {
      for (const Probe& probe : list) nodes.push_back(probe.photo.node);
    }
    const ScanFactorFinder find_factors = make_finder_(nodes);

    CalibratedRules rules;
    HitRule rule = make_empty_rule(probes.last_hits[0], /*has_moved_matches=*/false);
    std::vector<MeasuredList> lists = measure_lists(probes.last_hits, rule, find_factors);
    // The farthest queries of a list have nearly all of its misses.
    for (MeasuredList& list : std::span(lists).subspan(1)) list.miss_scale = 0.6;
    rules.last_hit =
        fit_rule(rule, lists, kHitMissShare * options_.hit_miss_scale, Outcome::kBeaten);

    probes.first_hits.push_back(make_planted_probes(target_, sample, rules.last_hit, options_));
    rule = make_empty_rule(probes.first_hits[0], /*has_moved_matches=*/true);
    lists = measure_lists(probes.first_hits, rule, find_factors);
    for (MeasuredList& list : lists) search_hardest_probes(rules.last_hit, list);
    estimate_valid_share(rules.last_hit, lists.back());
    const auto fit_match_rule = [&](double miss_share, Outcome min_ignored_outcome) {
      return fit_rule(rule, lists, miss_share * options_.match_miss_scale, min_ignored_outcome);
    };
    rules.first_hit = fit_match_rule(kMatchMissShare, Outcome::kBeaten);
    const HitRule joint_rule = fit_match_rule(kJointMissShare, Outcome::kFound);
    const HitRule min_rule =
        fit_match_rule(kMaxUnassistedMissShare * size_share_, Outcome::kBeaten);
    // The later stages lose the same share of any kind of match, also of one that no graph finds.
    rules.joint_first_hit = rules.first_hit;
    for (const auto factors : {&HitRule::near_factors, &HitRule::far_factors}) {
      for (const Stage stage : {kGroupStage, kCellStage}) {
        float& factor = (rules.joint_first_hit.*factors)[stage];
        factor =
            std::min(factor, std::max((joint_rule.*factors)[stage], (min_rule.*factors)[stage]));
      }
    }
    return options_.stop_token.stop_requested() ? CalibratedRules() : rules;
  }

 private:
  void visit_ranks(std::size_t count, const std::function<void(std::size_t)>& visit) const {
    run_in_parallel(options_.thread_count, count, 1, [&](auto rank, auto, auto) {
      if (!options_.stop_token.stop_requested()) visit(rank);
    });
  }

  std::vector<MeasuredList> measure_lists(const ProbeLists& probe_lists, const HitRule& rule,
                                          const ScanFactorFinder& find_factors) const {
    std::vector<MeasuredList> lists;
    for (const std::vector<Probe>& probes : probe_lists) {
      MeasuredList list{probes, std::vector<StageFactors>(probes.size()),
                        std::vector<StageFactors>(probes.size()),
                        std::vector<Outcome>(probes.size())};
      visit_ranks(probes.size(), [&](std::size_t rank) {
        const Probe& probe = probes[rank];
        Ball ball = make_ball(probe.score, rule);
        find_factors(probe, ball, list.factors[rank]);
        target_.find_code_factors(probe.query, ball, probe.photo, list.factors[rank]);
        list.far_factors[rank] = list.factors[rank];
        if (!std::exchange(ball.is_far, true)) find_factors(probe, ball, list.far_factors[rank]);
      });
      lists.push_back(std::move(list));
    }
    return lists;
  }

  Outcome search_probe(const Probe& probe, const HitRule& hit_rule) const {
    // Scores tie within this difference.
    constexpr float kScoreTolerance = 2e-4F;
    index::HitCollector hits(index::kCalibratedLimit, true);
    target_.search_graph(probe.query, probe.excluded_product_id, hit_rule, hits);
    const float score = compute_dot_product(probe.query, probe.photo.vector);
    const bool is_planted = !probe.excluded_product_id;
    if (is_planted && hits.get_best_score() > score + kScoreTolerance) return Outcome::kBeaten;
    const auto is_match = [&](const index::Hit& hit) {
      return hit.score >= score - kScoreTolerance &&
             (is_planted || hit.product_id == probe.photo.product_id);
    };
    return std::ranges::any_of(hits.get_hits(), is_match) ? Outcome::kFound : Outcome::kMissed;
  }

  void search_hardest_probes(const HitRule& hit_rule, MeasuredList& list) const {
    std::vector<std::uint32_t> ranks;
    for (std::size_t stage = 0; stage < kStageCount; ++stage) {
      const std::vector<std::uint32_t> order = sort_by_factor(list.factors, stage);
      const auto count =
          static_cast<std::size_t>(kSearchedShare * kMatchWeights[stage] * order.size());
      for (const std::uint32_t rank : std::span(order).first(count)) {
        if (list.factors[rank][stage] > 0 &&
            std::exchange(list.outcomes[rank], Outcome::kMissed) == Outcome::kUnknown)
          ranks.push_back(rank);
      }
    }
    visit_ranks(ranks.size(), [&](std::size_t index) {
      list.outcomes[ranks[index]] = search_probe(list.probes[ranks[index]], hit_rule);
    });
  }

  void estimate_valid_share(const HitRule& hit_rule, MeasuredList& list) const {
    constexpr std::size_t kInterval = 64;
    std::vector<Outcome> outcomes(list.probes.size() / kInterval);
    visit_ranks(outcomes.size(), [&](std::size_t rank) {
      outcomes[rank] = search_probe(list.probes[rank * kInterval], hit_rule);
    });
    list.valid_share = 1 - std::ranges::count(outcomes, Outcome::kBeaten) / (outcomes.size() + 1.0);
  }

  double size_share_;
  const FinderFactory& make_finder_;
  const CalibrationTarget& target_;
  CalibrationOptions options_;
};

}  // namespace

CalibratedRules calibrate_rules(std::size_t node_count, const FinderFactory& make_finder,
                                const CalibrationTarget& target,
                                const CalibrationOptions& options) {
  return Calibrator(node_count, make_finder, target, options).run_calibration();
}

CalibratedRules calibrate_rules(const CellIndex& index, const CalibrationTarget& target,
                                const CalibrationOptions& options) {
  const auto make_finder = [&](std::span<const std::uint32_t> nodes) -> ScanFactorFinder {
    const auto found = index.locate_nodes(nodes);
    absl::flat_hash_map<std::uint32_t, SlotLocation> locations;
    for (std::size_t rank = 0; rank < nodes.size(); ++rank) {
      if (found[rank]) locations[nodes[rank]] = *found[rank];
    }
    return [&, locations = std::move(locations)](const Probe& probe, const Ball& ball,
                                                 StageFactors& factors) {
      // The node may have been removed meanwhile.
      const auto location = locations.find(probe.photo.node);
      if (location == locations.end()) return;
      find_scan_factors(index, target.rotate_vector(probe.query), ball, location->second, factors);
    };
  };
  return calibrate_rules(index.get_node_count(), make_finder, target, options);
}

float calibrate_clear_match_share(const CellIndex& index, const CalibrationTarget& target,
                                  const HitRule& hit_rule, CalibrationOptions options) {
  // Above this share, most best hits are ordinary neighbors.
  constexpr float kMaxShare = 0.8F;
  constexpr std::size_t kProbesPerMiss = 1000;
  // Real matches lie farther apart than planted ones.
  constexpr float kSafetyFactor = 0.9F;
  constexpr float kMatchTolerance = 2e-4F;
  // A small index plants fewer photos.
  constexpr std::size_t kMaxPhotoCount = 512;
  constexpr std::size_t kNodesPerPhoto = 128;
  options.stored_count = std::min(kMaxPhotoCount, index.get_node_count() / kNodesPerPhoto);
  const std::vector<StoredPhoto> sample = draw_sample(target, options);
  if (sample.empty()) return 0;
  const std::vector<Probe> probes = make_planted_probes(target, sample, hit_rule, options);
  std::vector<float> shares(probes.size() + 1, 1);
  run_in_parallel(options.thread_count, probes.size(), 16, [&](auto begin, auto end, auto) {
    for (std::size_t rank = begin; rank < end && !options.stop_token.stop_requested(); ++rank) {
      const Probe& probe = probes[rank];
      index::HitCollector hits(index::kCalibratedLimit, /*group_by_product=*/true);
      target.search_graph(probe.query, std::nullopt, hit_rule, hits);
      if (hits.is_full() &&
          hits.get_best_score() <
              compute_dot_product(probe.query, probe.photo.vector) - kMatchTolerance)
        shares[rank] = std::sqrt((1 - hits.get_best_score()) / (1 - hits.get_score_bound()));
    }
  });
  std::ranges::sort(shares);
  return std::min(kSafetyFactor * shares[probes.size() / kProbesPerMiss], kMaxShare);
}

}  // namespace kestrel::cells

#include "index/cells/calibration.h"

#include <absl/container/flat_hash_map.h>

#include <Eigen/Eigenvalues>
#include <cmath>
#include <ranges>

#include "base/bytes.h"
#include "base/parallel.h"
#include "index/cells/cell_search.h"
#include "index/cells/query_moves.h"
#include "index/cells/vector_math.h"

namespace kestrel::cells {
namespace {

using MissShares = std::array<double, kStageCount>;

// The cell stage decides most of the work, so it gets most of the misses.
constexpr MissShares kMatchMissShares = {0.0015, 0.006, 0.001, 0.001, 0.0005};
constexpr MissShares kHitMissShares = {0.003, 0.010, 0.004, 0.002, 0.001};
// The searches that create probes are wider than a calibrated one for the hits, but no proofs.
constexpr HitRule kProbeRule = HitRule::make_uniform({0.4F, 0.3F, 0.3F, 0.4F, 0.4F});
constexpr std::size_t kDirectionKindCount = 3;

std::vector<StoredPhoto> draw_sample(const CalibrationTarget& target,
                                     const CalibrationOptions& options) {
  constexpr std::size_t kMinSampleSize = 2048;
  std::vector<std::optional<StoredPhoto>> photos(std::max(kMinSampleSize, options.stored_count));
  run_in_parallel(options.thread_count, photos.size(), 1, [&](auto rank, auto, auto) {
    if (!options.stop_token.stop_requested()) photos[rank] = target.draw_photo(mix_bits(rank + 1));
  });
  std::vector<StoredPhoto> sample;
  for (const auto& photo : photos) {
    if (photo) sample.push_back(*photo);
  }
  return sample;
}

std::vector<Vector> list_photo_vectors(std::span<const StoredPhoto> sample) {
  std::vector<Vector> vectors(sample.size());
  std::ranges::transform(sample, vectors.begin(), &StoredPhoto::vector);
  return vectors;
}

// Returns the principal axis of the offsets of photos from their nodes.
Vector find_spread_direction(std::span<const StoredPhoto> sample) {
  Eigen::MatrixXf offsets(kDimension, sample.size());
  for (std::size_t rank = 0; rank < sample.size(); ++rank)
    offsets.col(rank) = view_column(sample[rank].vector) - view_column(sample[rank].node_vector);
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXf> solver(offsets * offsets.transpose());
  return convert_to_vector(solver.eigenvectors().rightCols<1>());
}

// Returns the directions in which the rows with the highest Mahalanobis distances stand out most.
std::vector<Vector> find_outlier_directions(std::span<const StoredPhoto> sample) {
  constexpr std::size_t kDirectionCount = 4;
  Eigen::MatrixXf offsets(kDimension, sample.size());
  for (std::size_t rank = 0; rank < sample.size(); ++rank)
    offsets.col(rank) = view_column(sample[rank].vector);
  offsets.colwise() -= Column(offsets.rowwise().mean());
  Eigen::MatrixXf scatter = offsets * offsets.transpose();
  scatter.diagonal().array() += 1e-3F;
  const Eigen::MatrixXf gradients = scatter.inverse() * offsets;
  Eigen::RowVectorXf distances = gradients.cwiseProduct(offsets).colwise().sum();
  std::vector<Vector> directions(kDirectionCount);
  for (Vector& direction : directions) {
    Eigen::Index farthest = 0;
    distances.maxCoeff(&farthest);
    distances[farthest] = 0;
    direction = convert_to_vector(gradients.col(farthest).normalized());
  }
  return directions;
}

class ProbeFactory {
 public:
  ProbeFactory(const CalibrationTarget& target, std::span<const StoredPhoto> sample)
      : target_(target),
        sample_(sample),
        region_directions_(list_photo_vectors(sample)),
        spread_direction_(find_spread_direction(sample)),
        outlier_directions_(find_outlier_directions(sample)) {}

  void add_far_probes(std::uint64_t seed, Probes& probes) const {
    std::mt19937_64 generator(seed);
    const StoredPhoto& photo = sample_[generator() % sample_.size()];
    const std::size_t kind = seed % kDirectionKindCount;
    const Vector direction = kind == 0 ? spread_direction_
                             : kind == 1
                                 ? outlier_directions_[generator() % outlier_directions_.size()]
                                 : draw_unit_vector(generator);
    // From 0.7 to 6 times the photo's length. The first kind has no sign.
    float offset = 0.7F * std::exp2(std::uniform_real_distribution<float>(0, 3.1F)(generator));
    if (kind == 0 && generator() % 2 == 0) offset = -offset;
    const Vector query = convert_to_vector(
        (view_column(photo.vector) + offset * view_column(direction)).normalized());
    add_hit_probes(query, find_other_products(query, photo, kExactRule), 1 + kind, probes);
  }

  void add_stored_probes(std::uint64_t seed, Probes& probes) const {
    if (seed >= sample_.size()) return;
    std::mt19937_64 generator(seed);
    const StoredPhoto& photo = sample_[seed];
    const auto hits = find_other_products(photo.vector, photo, kProbeRule);
    if (hits.empty()) return;
    add_hit_probes(photo.vector, hits, 0, probes);

    // Noise in place of a part of this offset would give lower factors than some data needs.
    const Vector query = move_query(photo.vector, region_directions_.draw_direction(generator),
                                    photo.vector, get_leading_score(hits[0].score));
    // Other partitions supply a hit as near as before, if the query leaves this one.
    float score = hits[0].score;
    for (const index::Hit& hit : find_other_products(query, photo, kProbeRule, 1))
      score = std::max(score, hit.score);
    if (compute_dot_product(query, photo.vector) > score)
      probes.first_hits.back().push_back({query, photo, score});
  }

 private:
  std::vector<index::Hit> find_other_products(const Vector& query, const StoredPhoto& photo,
                                              const HitRule& rule,
                                              std::uint32_t limit = index::kCalibratedLimit +
                                                                    1) const {
    index::HitCollector hits(limit, true);
    target_.search_cells(query, photo.product_id, {.last_hit = rule}, hits);
    return hits.get_hits();
  }

  // A hit is the first one if those before it are hidden.
  void add_hit_probes(const Vector& query, std::span<const index::Hit> hits, std::size_t list,
                      Probes& probes) const {
    for (std::size_t rank = 0; rank + 1 < hits.size(); ++rank) {
      const std::optional<StoredPhoto> photo = target_.read_photo(hits[rank]);
      if (!photo) continue;
      probes.first_hits[list].push_back({query, *photo, hits[rank + 1].score});
      probes.last_hits[list].push_back({query, *photo, hits.back().score});
    }
  }

  const CalibrationTarget& target_;
  std::span<const StoredPhoto> sample_;
  RegionDirections region_directions_;
  Vector spread_direction_;
  std::vector<Vector> outlier_directions_;
};

// Without probes from stored photos, the rule is exact.
HitRule select_hit_rule(std::span<const std::vector<Probe>> lists,
                        const ScanFactorFinder& find_factors, const CalibrationTarget& target,
                        const CalibrationOptions& options, bool is_first_hit) {
  constexpr double kFarShare = 0.02;
  if (lists[0].empty() || options.stop_token.stop_requested()) return kExactRule;
  const MissShares& miss_shares = is_first_hit ? kMatchMissShares : kHitMissShares;
  std::vector<float> values(lists[0].size());
  std::ranges::transform(lists[0], values.begin(), &Probe::score);
  HitRule rule{.min_near_score = find_quantile(values, kFarShare)};
  if (is_first_hit) rule.typical_distance = make_ball(find_quantile(values, 0.5), rule).distance;
  for (const std::vector<Probe>& probes : lists) {
    if (probes.empty()) continue;
    std::vector<StageFactors> factors(probes.size());
    run_in_parallel(options.thread_count, probes.size(), 16, [&](auto begin, auto end, auto) {
      for (std::size_t rank = begin; rank < end; ++rank) {
        const Probe& probe = probes[rank];
        const Ball ball = make_ball(probe.score, rule);
        find_factors(probe, ball, factors[rank]);
        target.find_code_factors(probe.query, ball, probe.photo, factors[rank]);
      }
    });
    values.resize(probes.size());
    for (std::size_t stage = 0; stage < kStageCount; ++stage) {
      const auto raise_factor = [&](float min_score, float& factor) {
        for (std::size_t rank = 0; rank < probes.size(); ++rank)
          values[rank] = probes[rank].score < min_score ? 0 : factors[rank][stage];
        factor =
            std::max(factor, find_quantile(values, 1 - miss_shares[stage] * options.miss_scale));
      };
      raise_factor(-1, rule.far_factors[stage]);
      raise_factor(rule.min_near_score, rule.near_factors[stage]);
    }
  }
  return rule;
}

}  // namespace

Probes make_probes(const CalibrationTarget& target, const CalibrationOptions& options) {
  // The lists are those of stored photos, of each kind of direction, and of planted matches.
  Probes probes;
  probes.last_hits.resize(1 + kDirectionKindCount);
  probes.first_hits.resize(2 + kDirectionKindCount);
  const std::vector<StoredPhoto> sample = draw_sample(target, options);
  if (sample.empty()) return probes;
  const ProbeFactory factory(target, sample);
  std::vector<Probes> parts(options.stored_count + kDirectionKindCount * options.far_count, probes);
  run_in_parallel(options.thread_count, parts.size(), 1, [&](auto seed, auto, auto) {
    if (options.stop_token.stop_requested()) return;
    if (seed < options.stored_count) {
      factory.add_stored_probes(seed, parts[seed]);
    } else {
      factory.add_far_probes(seed, parts[seed]);
    }
  });
  for (const Probes& part : parts) {
    for (const auto lists : {&Probes::first_hits, &Probes::last_hits}) {
      for (std::size_t list = 0; list < (part.*lists).size(); ++list)
        std::ranges::copy((part.*lists)[list], std::back_inserter((probes.*lists)[list]));
    }
  }
  return probes;
}

ScanFactorFinder make_factor_finder(const CellIndex& index, const CalibrationTarget& target,
                                    const Probes& probes) {
  std::vector<std::uint32_t> nodes;
  for (const auto lists : {&Probes::first_hits, &Probes::last_hits}) {
    for (const std::vector<Probe>& list : probes.*lists) {
      for (const Probe& probe : list) nodes.push_back(probe.photo.node);
    }
  }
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
}

StopRule select_rule(const Probes& probes, const ScanFactorFinder& find_factors,
                     const CalibrationTarget& target, const CalibrationOptions& options) {
  return {select_hit_rule(probes.first_hits, find_factors, target, options, true),
          select_hit_rule(probes.last_hits, find_factors, target, options, false)};
}

StopRule calibrate_rule(const CellIndex& index, const CalibrationTarget& target,
                        const CalibrationOptions& options) {
  const Probes probes = make_probes(target, options);
  return select_rule(probes, make_factor_finder(index, target, probes), target, options);
}

}  // namespace kestrel::cells

#include "cells/nodes/calibration.h"

#include <Eigen/Eigenvalues>
#include <cmath>

#include "base/parallel.h"
#include "cells/nodes/vector_math.h"
#include "index/cold/format/arrays.h"

namespace kestrel::cells {
namespace {

using MissShares = std::array<double, kStageCount>;

// The cell stage decides most of the work, so it gets most of the misses.
constexpr MissShares kMatchMissShares = {0.0015, 0.006, 0.001, 0.001, 0.0005};
constexpr MissShares kHitMissShares = {0.003, 0.010, 0.004, 0.002, 0.001};
// The searches that create probes are wider than a calibrated one for the hits, but no proofs.
constexpr HitRule kProbeRule = HitRule::make_uniform({0.4F, 0.3F, 0.3F, 0.4F, 0.4F});
constexpr std::size_t kDirectionKindCount = 3;

Vector decode_row(const ImageRow& row) {
  return convert_to_vector(view_column(decode_half_vector(row.vector)).normalized());
}

std::vector<index::Hit> find_other_products(const CellIndex& index, const Vector& query,
                                            ProductId product_id, const HitRule& rule,
                                            std::uint32_t limit = index::kCalibratedLimit + 1) {
  index::HitCollector hits(limit, true);
  index.search_nodes(
      {.vector = query, .rule = {.last_hit = rule}, .excluded_product_id = product_id}, hits);
  return hits.get_hits();
}

// A hit is the first one if those before it are hidden.
void add_hit_probes(const Vector& query, std::span<const index::Hit> hits, std::size_t list,
                    Probes& probes) {
  for (std::size_t rank = 0; rank + 1 < hits.size(); ++rank) {
    const auto row_index = static_cast<std::uint32_t>(hits[rank].position - 1);
    probes.first_hits[list].push_back({query, row_index, hits[rank + 1].score});
    probes.last_hits[list].push_back({query, row_index, hits.back().score});
  }
}

// Returns the principal axis of the offsets of photos from their nodes.
Vector find_spread_direction(const NodeSet& set) {
  constexpr std::size_t kSampleSize = 16'384;
  Eigen::MatrixXf offsets(kDimension, kSampleSize);
  for (std::size_t rank = 0; rank < kSampleSize; ++rank) {
    const std::size_t node = rank * set.size() / kSampleSize;
    offsets.col(rank) =
        view_column(set.decode_photo(set.get_photos(node)[0])) - view_column(set.decode_node(node));
  }
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXf> solver(offsets * offsets.transpose());
  return simd::undo_rotation(convert_to_vector(solver.eigenvectors().rightCols<1>()));
}

// Returns the direction in which the row of a sample with the highest Mahalanobis distance stands
// out most.
Vector draw_outlier_direction(std::span<const ImageRow> rows, std::mt19937_64& generator) {
  constexpr std::size_t kSampleSize = 2048;
  Eigen::MatrixXf offsets(kDimension, kSampleSize);
  for (auto column : offsets.colwise())
    column = view_column(decode_row(rows[generator() % rows.size()]));
  offsets.colwise() -= Column(offsets.rowwise().mean());
  Eigen::MatrixXf scatter = offsets * offsets.transpose();
  scatter.diagonal().array() += 1e-3F;
  Eigen::Index farthest = 0;
  const Eigen::MatrixXf gradients = scatter.inverse() * offsets;
  gradients.cwiseProduct(offsets).colwise().sum().maxCoeff(&farthest);
  return convert_to_vector(gradients.col(farthest).normalized());
}

void add_far_probes(const CellIndex& index, const Vector& spread_direction, std::uint64_t seed,
                    Probes& probes) {
  const std::span<const ImageRow> rows = index.get_set().rows;
  std::mt19937_64 generator(seed);
  const ImageRow& row = rows[generator() % rows.size()];
  const std::size_t kind = seed % kDirectionKindCount;
  const Vector direction = kind == 0   ? spread_direction
                           : kind == 1 ? draw_outlier_direction(rows, generator)
                                       : draw_unit_vector(generator);
  // From 0.7 to 6 times the photo's length. The first kind has no sign.
  float offset = 0.7F * std::exp2(std::uniform_real_distribution<float>(0, 3.1F)(generator));
  if (kind == 0 && generator() % 2 == 0) offset = -offset;
  const Vector query = convert_to_vector(
      (view_column(decode_row(row)) + offset * view_column(direction)).normalized());
  add_hit_probes(query, find_other_products(index, query, row.product_id, kExactRule), 1 + kind,
                 probes);
}

void add_stored_probes(const CellIndex& index, const RegionDirections& directions,
                       std::uint64_t seed, Probes& probes) {
  const std::span<const ImageRow> rows = index.get_set().rows;
  std::mt19937_64 generator(seed);
  const std::uint32_t row_index = generator() % rows.size();
  const ProductId product_id = rows[row_index].product_id;
  const Vector photo = decode_row(rows[row_index]);
  const auto hits = find_other_products(index, photo, product_id, kProbeRule);
  if (hits.empty()) return;
  add_hit_probes(photo, hits, 0, probes);

  // Noise in place of a part of this offset would give lower factors than some data needs.
  const Vector query = move_query(photo, directions.draw_direction(generator), photo,
                                  get_leading_score(hits[0].score));
  // Other partitions supply a hit as near as before, if the query leaves this one.
  float score = hits[0].score;
  for (const index::Hit& hit : find_other_products(index, query, product_id, kProbeRule, 1))
    score = std::max(score, hit.score);
  if (compute_dot_product(query, photo) > score)
    probes.first_hits.back().push_back({query, row_index, score});
}

// Returns the lowest factor in (0, 1], within 0.004, that `is_admitted` accepts.
float find_lowest_factor(const std::function<bool(float)>& is_admitted) {
  float factor = 1;
  for (int step = 1; step <= 8; ++step) {
    const float lower_factor = factor - std::ldexp(1.0F, -step);
    if (is_admitted(lower_factor)) factor = lower_factor;
  }
  return factor;
}

class FactorSelector {
 public:
  FactorSelector(const CellIndex& index, std::size_t thread_count)
      : set_(index.get_set()),
        test_stage_(index.make_stage_test()),
        thread_count_(thread_count),
        nodes_by_row_(set_.rows.size()) {
    for (std::uint32_t node = 0; node < set_.size(); ++node) {
      for (const Photo& photo : set_.get_photos(node)) nodes_by_row_[photo.row_index] = node;
    }
  }

  // Without probes from stored photos, the rule is exact.
  HitRule select_rule(std::span<const std::vector<Probe>> lists, const MissShares& miss_shares,
                      double miss_scale, bool has_moved_matches) const {
    constexpr double kFarShare = 0.02;
    if (lists[0].empty()) return kExactRule;
    std::vector<float> scores(lists[0].size());
    std::ranges::transform(lists[0], scores.begin(), &Probe::score);
    HitRule rule{.min_near_score = cold::find_quantile(scores, kFarShare)};
    if (has_moved_matches)
      rule.typical_distance = make_ball(cold::find_quantile(scores, 0.5), rule).distance;
    for (std::size_t stage = 0; stage < kStageCount; ++stage) {
      for (const std::vector<Probe>& probes : lists) {
        std::vector<float> factors = find_required_factors(probes, rule, Stage{stage});
        if (factors.empty()) continue;
        const auto raise_factor = [&](std::vector<float> values, float& factor) {
          factor =
              std::max(factor, cold::find_quantile(values, 1 - miss_shares[stage] * miss_scale));
        };
        raise_factor(factors, rule.far_factors[stage]);
        for (std::size_t rank = 0; rank < probes.size(); ++rank) {
          if (probes[rank].score < rule.min_near_score) factors[rank] = 0;
        }
        raise_factor(factors, rule.near_factors[stage]);
      }
    }
    return rule;
  }

 private:
  std::vector<float> find_required_factors(std::span<const Probe> probes, const HitRule& rule,
                                           Stage stage) const {
    std::vector<float> factors(probes.size());
    run_in_parallel(thread_count_, probes.size(), 1, [&](auto rank, auto, auto) {
      factors[rank] = find_lowest_factor(
          [&](float factor) { return is_admitted(probes[rank], rule, stage, factor); });
    });
    return factors;
  }

  bool is_admitted(const Probe& probe, const HitRule& rule, Stage stage, float factor) const {
    Ball ball = make_ball(probe.score, rule);
    std::ranges::fill(ball.factors, 1);
    ball.factors[stage] = factor;
    const std::uint32_t node = nodes_by_row_[probe.row_index];
    if (stage < kNodeStage) return test_stage_(stage, probe.query, ball, node);
    const auto test_code = [&](const simd::Int8Vector& code, float min_cosine) {
      const float cosine = simd::compute_cosine(simd::quantize_query(probe.query), code);
      return may_reach_ball(cosine, min_cosine, ball, stage);
    };
    if (stage == kNodeStage) return test_code(set_.vectors[node], set_.nodes[node].min_cosine);
    const Photo& photo =
        *std::ranges::find(set_.get_photos(node), probe.row_index, &Photo::row_index);
    return test_code(set_.photo_codes[&photo - set_.photos.data()], photo.cosine);
  }

  const NodeSet& set_;
  StageTest test_stage_;
  std::size_t thread_count_;
  std::vector<std::uint32_t> nodes_by_row_;
};

}  // namespace

RegionDirections::RegionDirections(std::span<const ImageRow> rows) {
  constexpr std::size_t kSampleSize = 2048;
  constexpr std::size_t kRegionSize = kSampleSize / 12;
  constexpr std::size_t kRegionCount = 128;
  std::mt19937_64 generator(0);
  std::vector<Vector> sample(kSampleSize);
  std::ranges::generate(sample, [&] { return decode_row(rows[generator() % rows.size()]); });
  for (std::size_t region = 0; region < kRegionCount; ++region) {
    const Column center = view_column(sample[generator() % kSampleSize]);
    std::ranges::nth_element(sample, sample.begin() + kRegionSize, std::greater(),
                             [&](const Vector& vector) { return view_column(vector).dot(center); });
    Vector& mean = means_.emplace_back();
    for (const Vector& vector : std::span(sample).first(kRegionSize))
      view_column(mean) += view_column(vector) / kRegionSize;
  }
}

Vector RegionDirections::draw_direction(std::mt19937_64& generator) const {
  const std::size_t source = generator() % means_.size();
  const std::size_t target = (source + 1 + generator() % (means_.size() - 1)) % means_.size();
  return convert_to_vector(
      (view_column(means_[target]) - view_column(means_[source])).normalized());
}

Vector move_query(const Vector& start, const Vector& direction, const Vector& match,
                  float min_score) {
  Column query = view_column(start);
  float offset = 0;
  for (int step = 0; step < 16; ++step) {
    const float longer_offset = offset + std::ldexp(1.0F, -step);
    const Column moved = (view_column(start) + longer_offset * view_column(direction)).normalized();
    if (moved.dot(view_column(match)) < min_score) continue;
    offset = longer_offset;
    query = moved;
  }
  return convert_to_vector(query);
}

float get_leading_score(float score) { return 1 - 0.95F * 0.95F * (1 - score); }

Probes make_probes(const CellIndex& index, const ProbeCounts& counts, std::size_t thread_count) {
  const RegionDirections directions(index.get_set().rows);
  const Vector spread_direction = find_spread_direction(index.get_set());
  // The lists are those of stored photos, of each kind of direction, and of planted matches.
  Probes probes;
  probes.last_hits.resize(1 + kDirectionKindCount);
  probes.first_hits.resize(2 + kDirectionKindCount);
  std::vector<Probes> parts(counts.stored_count + kDirectionKindCount * counts.far_count, probes);
  run_in_parallel(thread_count, parts.size(), 1, [&](auto seed, auto, auto) {
    if (seed < counts.stored_count) {
      add_stored_probes(index, directions, seed, parts[seed]);
    } else {
      add_far_probes(index, spread_direction, seed, parts[seed]);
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

StopRule calibrate_rule(const CellIndex& index, const Probes& probes, double miss_scale,
                        std::size_t thread_count) {
  const FactorSelector selector(index, thread_count);
  return {selector.select_rule(probes.first_hits, kMatchMissShares, miss_scale, true),
          selector.select_rule(probes.last_hits, kHitMissShares, miss_scale, false)};
}

}  // namespace kestrel::cells

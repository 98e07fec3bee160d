#include "index/cells/probes.h"

#include <Eigen/Eigenvalues>

#include "base/bytes.h"
#include "base/parallel.h"
#include "index/cells/query_moves.h"
#include "index/cells/vector_math.h"

namespace kestrel::cells {
namespace {

// The searches that create probes are wider than a calibrated one for the hits, but no proofs.
constexpr HitRule kProbeRule = HitRule::make_uniform({0.4F, 0.3F, 0.3F, 0.4F, 0.4F});
constexpr std::size_t kDirectionKindCount = 4;

// Returns make_result(rank) for each rank below `count`. After a stop, the results are empty.
template <typename MakeResult>
auto collect_results(std::size_t count, const CalibrationOptions& options, MakeResult make_result) {
  std::vector<decltype(make_result(0))> results(count);
  run_in_parallel(options.thread_count, count, 1, [&](auto rank, auto, auto) {
    if (!options.stop_token.stop_requested()) results[rank] = make_result(rank);
  });
  return results;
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
  constexpr std::size_t kDirectionCount = 3;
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

struct HitQuery {
  Vector vector;
  ProductId product_id;
  std::size_t list;
};

std::vector<HitQuery> make_hit_queries(std::span<const StoredPhoto> sample,
                                       const CalibrationOptions& options) {
  std::vector<HitQuery> queries;
  for (const StoredPhoto& photo : sample.last(std::min(sample.size(), options.stored_count / 4)))
    queries.push_back({photo.vector, photo.product_id, 0});
  const Vector spread_direction = find_spread_direction(sample);
  const std::vector<Vector> outlier_directions = find_outlier_directions(sample);
  std::mt19937_64 generator(0);
  for (std::size_t rank = 0; rank < options.far_count; ++rank) {
    // The direction of the spread has no sign.
    const Vector directions[kDirectionKindCount] = {
        convert_to_vector(view_column(spread_direction) * (rank % 2 == 0 ? 1 : -1)),
        outlier_directions[rank % outlier_directions.size()], draw_unit_vector(generator),
        sample[generator() % sample.size()].vector};
    for (std::size_t kind = 0; kind < kDirectionKindCount; ++kind) {
      const StoredPhoto& photo = sample[generator() % sample.size()];
      // From 0.7 to 6 times the photo's length, or to 1 toward another photo.
      const float max_exponent = kind + 1 < kDirectionKindCount ? 3.1F : 0.5F;
      const float offset = 0.7F * std::exp2(max_exponent * rank / options.far_count);
      const Column moved = view_column(photo.vector) + offset * view_column(directions[kind]);
      queries.push_back({convert_to_vector(moved.normalized()), photo.product_id, 1 + kind});
    }
  }
  return queries;
}

}  // namespace

std::vector<StoredPhoto> draw_sample(const CalibrationTarget& target,
                                     const CalibrationOptions& options) {
  // The sample must show a kind of outlier that one product in a thousand is.
  constexpr std::size_t kPhotosPerStoredProbe = 8;
  std::vector<StoredPhoto> sample;
  for (const auto& photo :
       collect_results(kPhotosPerStoredProbe * options.stored_count, options,
                       [&](std::size_t rank) { return target.draw_photo(mix_bits(rank + 1)); })) {
    if (photo) sample.push_back(*photo);
  }
  return sample;
}

HitProbes make_hit_probes(const CalibrationTarget& target, std::span<const StoredPhoto> sample,
                          const CalibrationOptions& options) {
  const std::vector<HitQuery> queries = make_hit_queries(sample, options);
  const auto results = collect_results(queries.size(), options, [&](std::size_t rank) {
    const HitQuery& query = queries[rank];
    index::HitCollector collector(index::kCalibratedLimit + 1, true);
    target.search_cells(query.vector, query.product_id,
                        {.last_hit = query.list == 0 ? kProbeRule : kExactRule}, collector);
    const std::vector<index::Hit>& hits = collector.get_hits();
    std::vector<Probe> probes;
    for (std::size_t hit = 0; hit + 1 < hits.size(); ++hit) {
      if (const std::optional<StoredPhoto> photo = target.read_photo(hits[hit]))
        probes.push_back({query.vector, *photo, hits[hit + 1].score, query.product_id});
    }
    return probes;
  });
  HitProbes probes{ProbeLists(1 + kDirectionKindCount), ProbeLists(1 + kDirectionKindCount)};
  for (std::size_t rank = 0; rank < queries.size(); ++rank) {
    for (const Probe& probe : results[rank]) {
      probes.first_hits[queries[rank].list].push_back(probe);
      probes.last_hits[queries[rank].list].emplace_back(probe).score = results[rank].back().score;
    }
  }
  return probes;
}

std::vector<Probe> make_planted_probes(const CalibrationTarget& target,
                                       std::span<const StoredPhoto> sample, const HitRule& hit_rule,
                                       const CalibrationOptions& options) {
  constexpr std::size_t kQueriesPerPhoto = 6;
  constexpr std::size_t kMaxRegionSampleSize = 2048;
  // A copy of the photo ties with it, and is no rival.
  constexpr float kMinCopyScore = 0.9995F;
  std::vector<Vector> vectors(std::min(sample.size(), kMaxRegionSampleSize));
  std::ranges::transform(sample.first(vectors.size()), vectors.begin(), &StoredPhoto::vector);
  const RegionDirections directions(vectors);
  const auto results = collect_results(
      std::min(sample.size(), options.stored_count), options, [&](std::size_t rank) {
        const StoredPhoto& photo = sample[rank];
        index::HitCollector hits(index::kCalibratedLimit, true);
        target.search_graph(photo.vector, photo.product_id, hit_rule, hits);
        const auto rival = std::ranges::find_if(
            hits.get_hits(), [](const index::Hit& hit) { return hit.score < kMinCopyScore; });
        std::vector<Probe> probes;
        if (rival == hits.get_hits().end()) return probes;
        std::mt19937_64 generator(rank);
        // The ball stays that of the rival: other partitions supply as near a hit, if the query
        // leaves this one. Noise in place of a part of the offset would give lower factors than
        // some data needs.
        while (probes.size() < kQueriesPerPhoto) {
          probes.push_back({move_query(photo.vector, directions.draw_direction(generator),
                                       photo.vector, get_leading_score(rival->score)),
                            photo, rival->score});
        }
        return probes;
      });
  std::vector<Probe> probes;
  for (const std::vector<Probe>& result : results)
    std::ranges::copy(result, std::back_inserter(probes));
  return probes;
}

}  // namespace kestrel::cells

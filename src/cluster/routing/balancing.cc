// Gradient descent on the squared errors of the cell sizes. A point near the boundary of cells i
// and j changes sides if centroid i moves away from it and centroid j towards it, so each such
// point pushes both centroids in proportion to the difference of their errors.
#include "cluster/routing/balancing.h"

#include <algorithm>
#include <numeric>

#include "base/parallel.h"

namespace kestrel::routing {
namespace {

using PointSpan = std::span<const FixedPointVector>;
using Centroids = std::vector<FixedPointVector>;
using Direction = std::array<float, kDimension>;

// The largest cell over the mean at which to stop. Sampling errors are larger.
constexpr double kTargetRatio = 1.02;
constexpr int kMaxRoundCount = 6;
constexpr int kStepsPerRound = 20;
// Within a round, each point chooses among the centroids that were nearest at its start.
constexpr std::size_t kCandidateCount = 6;
// The share of the points, by smallest gap, that count as near a boundary.
constexpr double kBoundaryShare = 0.25;
constexpr float kInitialStep = 0.1F;
constexpr float kStepGrowth = 1.3F;
constexpr float kMomentum = 0.7F;
constexpr std::size_t kBalancingChunkSize = 8192;

using Candidates = std::array<std::uint32_t, kCandidateCount>;

struct Choice {
  std::uint32_t nearest = 0;
  std::uint32_t second = 0;
  std::int32_t gap = 0;
};

struct Assignment {
  std::vector<Choice> choices;
  std::vector<double> errors;  // Each cell's size over the mean, less 1.

  double sum_squared_errors() const {
    return std::inner_product(errors.begin(), errors.end(), errors.begin(), 0.0);
  }
  double get_largest_ratio() const { return 1 + std::ranges::max(errors); }
  bool has_empty_cell() const { return std::ranges::min(errors) <= -1; }
};

std::vector<Candidates> find_candidates(PointSpan points, const Centroids& centroids,
                                        std::size_t thread_count) {
  std::vector<Candidates> candidates(points.size());
  const std::size_t count = std::min(kCandidateCount, centroids.size());
  run_in_parallel(
      thread_count, points.size(), kBalancingChunkSize, [&](auto begin, auto end, auto) {
        std::vector<std::pair<std::int32_t, std::uint32_t>> distances(centroids.size());
        for (std::size_t index = begin; index < end; ++index) {
          for (std::uint32_t cell = 0; cell < centroids.size(); ++cell) {
            distances[cell] = {compute_squared_distance(points[index], centroids[cell]), cell};
          }
          std::ranges::partial_sort(distances, distances.begin() + count);
          for (std::size_t rank = 0; rank < count; ++rank)
            candidates[index][rank] = distances[rank].second;
        }
      });
  return candidates;
}

Assignment assign_points(PointSpan points, const Centroids& centroids,
                         std::span<const Candidates> candidates, std::size_t thread_count) {
  Assignment assignment{std::vector<Choice>(points.size()), std::vector<double>(centroids.size())};
  const std::size_t count = std::min(kCandidateCount, centroids.size());
  run_in_parallel(
      thread_count, points.size(), kBalancingChunkSize, [&](auto begin, auto end, auto) {
        for (std::size_t index = begin; index < end; ++index) {
          std::pair<std::int32_t, std::uint32_t> nearest(INT32_MAX, 0);
          auto second = nearest;
          for (const std::uint32_t cell : std::span(candidates[index]).first(count)) {
            const std::pair entry(compute_squared_distance(points[index], centroids[cell]), cell);
            second = std::min(second, std::max(nearest, entry));
            nearest = std::min(nearest, entry);
          }
          assignment.choices[index] = {nearest.second, second.second, second.first - nearest.first};
        }
      });
  for (const Choice& choice : assignment.choices) ++assignment.errors[choice.nearest];
  for (double& error : assignment.errors) error = error * centroids.size() / points.size() - 1;
  return assignment;
}

std::vector<Direction> compute_descent(PointSpan points, const Centroids& centroids,
                                       const Assignment& assignment) {
  std::vector<std::int32_t> gaps(points.size());
  std::ranges::transform(assignment.choices, gaps.begin(), &Choice::gap);
  const auto max_gap = gaps.begin() + static_cast<std::ptrdiff_t>(gaps.size() * kBoundaryShare);
  std::ranges::nth_element(gaps, max_gap);

  std::vector<Direction> directions(centroids.size());
  std::vector<float> point_counts(centroids.size());
  for (std::size_t index = 0; index < points.size(); ++index) {
    const Choice& choice = assignment.choices[index];
    if (choice.gap > *max_gap) continue;
    const float difference = assignment.errors[choice.nearest] - assignment.errors[choice.second];
    for (const auto& [cell, weight] :
         {std::pair(choice.nearest, -difference), std::pair(choice.second, difference)}) {
      ++point_counts[cell];
      for (std::size_t axis = 0; axis < kDimension; ++axis) {
        directions[cell][axis] += weight * (points[index][axis] - centroids[cell][axis]);
      }
    }
  }
  for (std::size_t cell = 0; cell < centroids.size(); ++cell) {
    for (float& component : directions[cell]) component /= std::max(point_counts[cell], 1.0F);
  }
  return directions;
}

// Keeps the centroids inside the unit ball.
Centroids move_centroids(Centroids centroids, std::span<const Direction> directions, float step) {
  for (std::size_t cell = 0; cell < centroids.size(); ++cell) {
    Direction moved;
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      moved[axis] = centroids[cell][axis] + step * directions[cell][axis];
    }
    const float norm =
        std::sqrt(std::inner_product(moved.begin(), moved.end(), moved.begin(), 0.0F));
    const float scale = kFixedPointScale / std::max<float>(norm, kFixedPointScale);
    std::ranges::transform(moved, centroids[cell].begin(),
                           [&](float component) { return std::lround(component * scale); });
  }
  return centroids;
}

Centroids descend(PointSpan points, Centroids centroids, std::span<const Candidates> candidates,
                  Assignment assignment, std::size_t thread_count) {
  std::vector<Direction> velocities(centroids.size());
  float step = kInitialStep;
  for (int count = 0; count < kStepsPerRound && assignment.get_largest_ratio() > kTargetRatio;
       ++count) {
    const std::vector<Direction> directions = compute_descent(points, centroids, assignment);
    for (std::size_t cell = 0; cell < centroids.size(); ++cell) {
      std::ranges::transform(
          velocities[cell], directions[cell], velocities[cell].begin(),
          [](float velocity, float direction) { return kMomentum * velocity + direction; });
    }
    Centroids moved = move_centroids(centroids, velocities, step);
    Assignment next = assign_points(points, moved, candidates, thread_count);
    if (next.sum_squared_errors() < assignment.sum_squared_errors()) {
      centroids = std::move(moved);
      assignment = std::move(next);
      step *= kStepGrowth;
    } else {
      std::ranges::fill(velocities, Direction{});
      step /= 2;
    }
  }
  return centroids;
}

}  // namespace

Centroids balance_centroids(PointSpan points, Centroids centroids, std::size_t thread_count) {
  Centroids best = centroids;
  double best_error = HUGE_VAL;
  for (int round = 0; round <= kMaxRoundCount; ++round) {
    // With new candidates, the assignment is exact.
    const std::vector<Candidates> candidates = find_candidates(points, centroids, thread_count);
    Assignment assignment = assign_points(points, centroids, candidates, thread_count);
    if (assignment.has_empty_cell() || assignment.sum_squared_errors() >= best_error) break;
    best = centroids;
    best_error = assignment.sum_squared_errors();
    if (assignment.get_largest_ratio() <= kTargetRatio || round == kMaxRoundCount) break;
    centroids = descend(points, centroids, candidates, std::move(assignment), thread_count);
  }
  return best;
}

}  // namespace kestrel::routing

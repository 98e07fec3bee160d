#include "cell_scan/candidates.h"

#include <algorithm>

#include "cell_scan/lanes.h"

namespace kestrel::cell_scan {
namespace {

// Estimates can lie slightly outside [0, 4], the range for unit vectors.
constexpr float kMinEstimate = -0.5F;
constexpr float kMaxEstimate = 4.5F;
constexpr int kBisectionStepCount = 11;

void pad_last_lanes(Candidates& candidates) {
  candidates.reserve_more(0);
  std::fill_n(&candidates.distances[candidates.count], kLaneCount, kInfinity);
}

// Returns a threshold that about `rank` candidates lie below.
float find_rank_threshold(Candidates& candidates, std::size_t rank) {
  pad_last_lanes(candidates);
  float low = kMinEstimate;
  float high = kMaxEstimate;
  for (int step = 0; step < kBisectionStepCount; ++step) {
    const float middle = (low + high) / 2;
    std::size_t below_count = 0;
    for (std::size_t first = 0; first < candidates.count; first += kLaneCount) {
      below_count +=
          std::popcount(find_lanes_below(_mm256_loadu_ps(&candidates.distances[first]), middle));
    }
    (below_count >= rank ? high : low) = middle;
  }
  return high;
}

}  // namespace

void Candidates::reserve_more(std::size_t added_count) {
  const std::size_t size = count + added_count + kLaneCount;
  if (size <= distances.size()) return;
  distances.resize(2 * size);
  indexes.resize(2 * size);
}

void Candidates::add_candidate(float distance, std::uint32_t index) {
  reserve_more(1);
  distances[count] = distance;
  indexes[count++] = index;
}

void Candidates::take_below(float threshold, float max_distance, Candidates& taken) {
  pad_last_lanes(*this);
  taken.count = 0;
  taken.reserve_more(count);
  LaneWriter taken_writer(taken, 0);
  LaneWriter kept_writer(*this, 0);
  for (std::size_t first = 0, end = count; first < end; first += kLaneCount) {
    const __m256 lane_distances = _mm256_loadu_ps(&distances[first]);
    const __m256i lane_indexes = load_bytes(&indexes[first]);
    const unsigned taken_mask = find_lanes_below(lane_distances, threshold);
    const unsigned kept_mask = find_lanes_below(lane_distances, max_distance) & ~taken_mask;
    taken_writer.append_lanes(lane_distances, lane_indexes, taken_mask);
    kept_writer.append_lanes(lane_distances, lane_indexes, kept_mask);
  }
  taken.count = taken_writer.count;
  count = kept_writer.count;
}

void Candidates::take_nearest(std::size_t taken_count, float max_distance, Candidates& taken) {
  const float threshold =
      count <= taken_count ? kInfinity : find_rank_threshold(*this, taken_count);
  take_below(std::min(threshold, max_distance), max_distance, taken);
}

}  // namespace kestrel::cell_scan

#include "index/cells/query_moves.h"

#include "index/cells/vector_math.h"

namespace kestrel::cells {

RegionDirections::RegionDirections(std::vector<Vector> sample) {
  constexpr std::size_t kRegionCount = 128;
  const std::size_t region_size = (sample.size() + 11) / 12;
  std::mt19937_64 generator(0);
  std::vector<std::pair<float, std::uint32_t>> scores(sample.size());
  for (std::size_t region = 0; region < kRegionCount; ++region) {
    const auto center = view_column(sample[generator() % sample.size()]);
    for (std::uint32_t rank = 0; rank < sample.size(); ++rank)
      scores[rank] = {view_column(sample[rank]).dot(center), rank};
    std::ranges::nth_element(scores, scores.begin() + region_size - 1, std::greater());
    Vector& mean = means_.emplace_back();
    for (const auto& [score, rank] : std::span(scores).first(region_size))
      view_column(mean) += view_column(sample[rank]) / region_size;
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

}  // namespace kestrel::cells

#include "index/hot/photo_grouping.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/parallel.h"
#include "index/common/hit_collector.h"
#include "index/graph/clustering.h"
#include "index/hot/group_store.h"

namespace kestrel::hot {
namespace {

constexpr std::uint32_t kNeighborRank = 10;
constexpr float kQuantile = 0.25F;
// The largest distance from a group's first photo to another, relative to the neighbor distance.
constexpr float kMaxRelativeDistance = 1.2F;

float find_neighbor_distance(const Photos& photos, std::size_t photo_index) {
  const simd::Int16Query query = simd::widen_to_query(photos.vectors[photo_index]);
  index::HitCollector hits(kNeighborRank + 1, true);
  std::array<float, 1024> cosines;
  for (std::size_t begin = 0; begin < photos.vectors.size(); begin += cosines.size()) {
    const std::size_t count = std::min(cosines.size(), photos.vectors.size() - begin);
    simd::compute_cosines(query, &photos.vectors[begin], sizeof(simd::Int8Vector), count,
                          cosines.data());
    const float bound = hits.get_score_bound();
    for (std::size_t offset = 0; offset < count; ++offset) {
      if (cosines[offset] <= bound) continue;
      hits.add_hit({.product_id = photos.product_ids[begin + offset], .score = cosines[offset]});
    }
  }
  return hits.is_full() ? 1 - hits.get_score_bound() : 0;
}

}  // namespace

PhotoGroups group_photos(const Photos& photos, float neighbor_distance, std::size_t thread_count) {
  // Keeps the time linear for a product with very many photos.
  constexpr std::size_t kMaxComparisonCount = 32;
  const float min_cosine = 1 - kMaxRelativeDistance * neighbor_distance;
  PhotoGroups groups{.members = graph::make_full_cluster(photos.vectors.size())};
  std::vector<std::uint32_t>& members = groups.members;
  const auto get_product_id = [&](std::uint32_t photo) { return photos.product_ids[photo]; };
  sort_in_parallel(thread_count, std::span(members),
                   [&](std::uint32_t photo) { return std::pair(get_product_id(photo), photo); });
  for (std::size_t begin = 0, end = 0; begin < members.size(); begin = end) {
    const simd::Int16Query first_photo = simd::widen_to_query(photos.vectors[members[begin]]);
    const std::size_t last_rank = std::min(members.size(), begin + kMaxComparisonCount);
    end = begin + 1;
    for (std::size_t rank = end; rank < last_rank && end - begin < kMaxMemberCount; ++rank) {
      if (get_product_id(members[rank]) != get_product_id(members[begin])) break;
      if (simd::compute_cosine(first_photo, photos.vectors[members[rank]]) > min_cosine) {
        std::swap(members[end++], members[rank]);
      }
    }
    groups.offsets.push_back(end);
  }
  return groups;
}

simd::Int8Vector compute_node_vector(const Photos& photos, std::span<const std::uint32_t> members) {
  return members.size() == 1 ? photos.vectors[members[0]]
                             : graph::compute_centroid(photos.vectors, members);
}

float measure_neighbor_distance(const Photos& photos, std::size_t thread_count) {
  constexpr std::size_t kMinPhotoCount = 100;
  if (photos.vectors.size() < kMinPhotoCount) return 0;
  std::array<float, 64> distances;
  run_in_parallel(thread_count, distances.size(), 1, [&](auto sample, auto, auto) {
    distances[sample] = find_neighbor_distance(photos, mix_bits(sample) % photos.vectors.size());
  });
  std::ranges::sort(distances);
  return distances[static_cast<std::size_t>(distances.size() * kQuantile)];
}

float update_neighbor_distance(float estimate, std::span<const graph::ScoredNode> nearby_nodes) {
  // From the minimum, the estimate takes about 2,000 nodes to reach a typical value. A smaller
  // index would overestimate the distances that it has later.
  constexpr float kMinEstimate = 1e-3F;
  constexpr float kStepSize = 0.01F;
  const auto nearer_count = std::ranges::count_if(
      nearby_nodes, [=](const graph::ScoredNode& node) { return node.distance < estimate; });
  const float gradient = nearer_count < kNeighborRank ? kQuantile : kQuantile - 1;
  return std::clamp(estimate * (1 + kStepSize * gradient), kMinEstimate, 1.0F);
}

}  // namespace kestrel::hot

#include "index/hot/crowded_groups.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/lease.h"
#include "base/parallel.h"
#include "index/graph/graph_walk.h"
#include "index/graph/neighbor_lists.h"
#include "index/simd/nearest_columns.h"

namespace kestrel::hot {
namespace {

// A group is crowded by this many nearer photos of other products. The beam of any walk passes
// through fewer.
constexpr std::uint32_t kCrowdSize = 8;
// A crowd is tight, so its photos share most leaves.
constexpr std::uint32_t kLeavesPerPhoto = 2;
// The nodes of a crowd are about this many radii from the centroid at most, because their offset
// from the photo is nearly orthogonal to the photo's from the centroid.
constexpr float kMaxCrowdRadii = 1.5F;
constexpr std::size_t kBeamWidth = 12;
constexpr std::size_t kMaxHopCount = 48;

bool is_within_crowd_range(const graph::Node& group, graph::ScoredNode other) {
  return graph::convert_to_length(1 - other.distance) <
         kMaxCrowdRadii * graph::decode_length(group.radius);
}

// Returns nothing for a node whose first row is still being added, or is handed off.
std::optional<ProductId> find_product(const IndexData& data, std::uint32_t node_index) {
  const VectorId id =
      data.is_group(node_index) ? VectorId{node_index, 0} : data.get_single_vector(node_index);
  const std::uint32_t row_index = data.get_vector_rows(id).newest_row;
  if (row_index == kNoRow || row_index < data.first_row) return std::nullopt;
  return data.rows.read_field(row_index, kProductId);
}

// Counts the photos of a node whose cosine to `photo` exceeds `min_cosine`.
std::size_t count_nearer_photos(const IndexData& data, const graph::ReachedNode& node,
                                const simd::Int16Query& photo, float min_cosine) {
  if (!data.is_group(node.index))
    return graph::convert_to_cosine(node.distance) > min_cosine ? 1 : 0;
  const GroupView group = data.get_group(node.index);
  std::size_t count = 0;
  for (std::size_t first = 0; first < group.get_scales().size();
       first += simd::kMembersPerEstimate) {
    const auto scales = group.get_scales().subspan(first);
    const simd::MemberEstimates estimates = simd::estimate_members(
        photo, data.get_bottom_layer().vectors[node.index], scales, group.get_heads() + first);
    for (std::size_t lane = 0; lane < std::min(scales.size(), simd::kMembersPerEstimate); ++lane) {
      count += estimates.cosines[lane] > min_cosine ? 1 : 0;
    }
  }
  return count;
}

// Tests the photos of a group that are nearer to `trigger` than to their centroid, or all if
// `trigger` is null.
bool is_crowded(const IndexData& data, std::uint32_t group_index, const simd::Int8Vector* trigger) {
  const Lease<graph::GraphWalk> walk;
  for (std::uint32_t member = 0; member < data.get_group(group_index).get_scales().size();
       ++member) {
    const simd::Int16Query photo = simd::widen_to_query(data.get_code({group_index, member}));
    const float cosine = simd::compute_cosine(photo, data.get_bottom_layer().vectors[group_index]);
    if (trigger != nullptr && simd::compute_cosine(photo, *trigger) <= cosine) continue;
    walk->start_search(data.graph, 0, photo, kBeamWidth, {});
    walk->run_steps(walk->get_hop_count() + kMaxHopCount);
    std::size_t count = 0;
    for (const graph::ReachedNode& node : walk->get_expanded_nodes()) {
      if (node.index == group_index || !data.get_bottom_layer().nodes[node.index].is_live())
        continue;
      const std::size_t nearer_count = count_nearer_photos(data, node, photo, cosine);
      if (nearer_count == 0) continue;
      const std::optional<ProductId> product_id = find_product(data, node.index);
      if (!product_id || product_id != find_product(data, group_index)) count += nearer_count;
    }
    if (count >= kCrowdSize) return true;
  }
  return false;
}

// Returns each photo's distance (1 - cosine) to the centroid of its group.
simd::HugeArray<float> measure_centroid_distances(const Photos& photos, const PhotoGroups& groups,
                                                  std::size_t thread_count) {
  constexpr std::size_t kChunkSize = 4096;
  simd::HugeArray<float> distances(photos.vectors.size());
  run_in_parallel(thread_count, groups.size(), kChunkSize, [&](auto begin, auto end, auto) {
    for (std::size_t group = begin; group < end; ++group) {
      const std::span<const std::uint32_t> members = groups.get_members(group);
      if (members.size() == 1) continue;
      const simd::Int16Query centroid = simd::widen_to_query(compute_node_vector(photos, members));
      for (const std::uint32_t photo : members) {
        distances[photo] = 1 - simd::compute_cosine(centroid, photos.vectors[photo]);
      }
    }
  });
  return distances;
}

// Returns, for each photo, the photos of other products that are nearer than its centroid. Each
// sets one bit by its hash, so a photo that several leaves contain counts once.
simd::HugeArray<std::atomic<std::uint64_t>> find_crowds(const Photos& photos,
                                                        const PhotoGroups& groups,
                                                        std::size_t thread_count) {
  const simd::HugeArray<float> distances = measure_centroid_distances(photos, groups, thread_count);
  simd::HugeArray<std::atomic<std::uint64_t>> crowds(photos.vectors.size());
  const auto score_leaf = [&](const graph::Cluster& members) {
    const std::vector<simd::Int8Vector> leaf = graph::gather_vectors(photos.vectors, members);
    for (const std::uint32_t photo : members) __builtin_prefetch(&distances[photo]);
    const auto nearest = std::make_unique_for_overwrite<simd::NearestColumns[]>(leaf.size());
    simd::find_nearest_columns(leaf, leaf, nearest.get());
    const std::size_t rank_count = std::min<std::size_t>(leaf.size(), simd::kNearestColumnCount);
    for (std::size_t index = 0; index < members.size(); ++index) {
      const std::uint32_t photo = members[index];
      std::uint64_t crowd = 0;
      for (std::size_t rank = 0;
           rank < rank_count && nearest[index].get_distance(rank) < distances[photo]; ++rank) {
        const std::uint32_t other = members[nearest[index].get_column(rank)];
        if (other == photo || photos.product_ids[other] == photos.product_ids[photo]) continue;
        std::uint64_t bit = std::uint64_t{1} << mix_bits(other) % 64;
        while ((crowd & bit) != 0) bit = std::rotl(bit, 1);
        crowd |= bit;
      }
      if (crowd != 0) crowds[photo] |= crowd;
    }
  };
  graph::visit_leaves(photos.vectors,
                      {.leaves_per_vector = kLeavesPerPhoto, .thread_count = thread_count},
                      score_leaf);
  return crowds;
}

}  // namespace

PhotoGroups split_crowded_groups(const Photos& photos, const PhotoGroups& groups,
                                 std::size_t thread_count) {
  if (groups.size() == photos.vectors.size()) return groups;
  const auto crowds = find_crowds(photos, groups, thread_count);
  PhotoGroups result{.members = groups.members};
  for (std::size_t group = 0; group < groups.size(); ++group) {
    const std::uint32_t end = groups.offsets[group + 1];
    const bool has_crowd = std::ranges::any_of(groups.get_members(group), [&](auto photo) {
      return std::cmp_greater_equal(std::popcount(crowds[photo].load()), kCrowdSize);
    });
    while (has_crowd && result.offsets.back() + 1 < end) {
      result.offsets.push_back(result.offsets.back() + 1);
    }
    result.offsets.push_back(end);
  }
  return result;
}

// A crowd of groups is noticed by its last group. That group's aliases, like any single photos,
// then notice the earlier ones.
void add_aliases_for_crowded_groups(const graph::LinkedNode& linked, IndexData& data) {
  const graph::Layer& layer = data.get_bottom_layer();
  if (linked.neighbors.size() < kCrowdSize) return;
  if (data.is_group(linked.index)) {
    if (is_within_crowd_range(layer.nodes[linked.index], linked.neighbors[kCrowdSize - 1]) &&
        is_crowded(data, linked.index, nullptr)) {
      data.add_alias_nodes(linked.index);
    }
    return;
  }
  for (const graph::ScoredNode neighbor : linked.neighbors) {
    if (is_within_crowd_range(layer.nodes[neighbor.index], neighbor) &&
        !data.has_alias_nodes(neighbor.index) &&
        is_crowded(data, neighbor.index, &layer.vectors[linked.index])) {
      data.add_alias_nodes(neighbor.index);
    }
  }
}

}  // namespace kestrel::hot

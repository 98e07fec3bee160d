#include "cells/cones/cone_data.h"

#include "base/parallel.h"
#include "cells/nodes/vector_math.h"

namespace kestrel::cells {
namespace {

constexpr std::size_t kMaxExtentSize = kMaxExtentTileCount * kTileSize;

// Returns the lowest code whose radius is at least `radius`.
std::uint8_t encode_radius(float radius) {
  int code = UINT8_MAX;
  for (int step = 128; step > 0; step /= 2) code -= decode_radius(code - step) >= radius ? step : 0;
  return code;
}

// Each extent holds a node, and is at most half empty unless it has one tile or ends a cell.
std::size_t get_max_tile_count(const NodeSet& set) { return 2 * set.size(); }

}  // namespace

void CentroidTable::set_centroid(std::size_t index, const Vector& mean) {
  codes[index] = encode_direction(mean);
  shapes[index].scale = view_column(mean).cwiseAbs().maxCoeff() / 127;
  shapes[index].norm = view_column(get_centroid(index)).norm();
}

Vector CentroidTable::get_centroid(std::size_t index) const {
  Vector centroid;
  std::ranges::copy(codes[index], centroid.begin());
  view_column(centroid) *= shapes[index].scale;
  return centroid;
}

void CentroidTable::compute_distances(const simd::Int16Query& query, std::size_t first,
                                      std::size_t count, float* squared_distances) const {
  simd::compute_cosines(query, &codes[first], kDimension, count, squared_distances);
  for (std::size_t rank = 0; rank < count; ++rank) {
    const float norm = shapes[first + rank].norm;
    squared_distances[rank] = 1 + norm * (norm - 2 * squared_distances[rank]);
  }
}

struct ConeData::EncodedNode {
  std::uint32_t node;
  std::uint64_t signs = 0;
  // Over the node's photos, as seen from the cell's centroid.
  float min_radius = 2;
  float max_radius = 0;
  float min_cosine = 1;
  float max_group_radius = 0;
};

ConeData::EncodedNode ConeData::encode_node(std::uint32_t node, const Vector& cell_centroid,
                                            const Vector& group_centroid) const {
  EncodedNode encoded{node};
  const Vector vector = set.decode_node(node);
  Column sign_vector;
  for (std::size_t axis = 0; axis < kDimension; ++axis) {
    const bool is_negative = vector[axis] < cell_centroid[axis];
    encoded.signs |= std::uint64_t{is_negative} << axis;
    sign_vector[axis] = 0.125F - 0.25F * is_negative;
  }
  for (const Photo& photo : set.get_photos(node)) {
    const Column point = view_column(set.decode_photo(photo));
    const Column offset = point - view_column(cell_centroid);
    const float radius = offset.norm();
    encoded.min_radius = std::min(encoded.min_radius, radius);
    encoded.max_radius = std::max(encoded.max_radius, radius);
    encoded.min_cosine =
        std::min(encoded.min_cosine, offset.dot(sign_vector) / std::max(radius, 1e-9F));
    encoded.max_group_radius =
        std::max(encoded.max_group_radius, (point - view_column(group_centroid)).norm());
  }
  return encoded;
}

void ConeData::allocate_tiles(std::size_t node_count, Extent& extent) {
  const std::size_t tile_count = (std::min(node_count, kMaxExtentSize) + kTileSize - 1) / kTileSize;
  extent.first_tile = tiles.size();
  extent.capacity = tile_count * kTileSize;
  std::ranges::fill(extent.min_radii, UINT8_MAX);
  std::ranges::fill(extent.min_cosines, INT8_MAX);
  std::fill_n(&slot_nodes[slot_nodes.size()], extent.capacity, kNoNode);
  tiles.resize(tiles.size() + tile_count);
  slot_nodes.resize(tiles.size() * kTileSize);
  slot_owners.resize(slot_nodes.size());
  slot_attributes.resize(slot_nodes.size());
}

Extent& ConeData::add_extent(std::size_t node_count, Extent& extent) {
  const std::size_t index = extents.size();
  extents.resize(index + 1);
  allocate_tiles(node_count, extents[index]);
  extent.next_extent = index;
  return extents[index];
}

void ConeData::store_node(const EncodedNode& node, std::size_t group, std::size_t cell,
                          Extent& extent) {
  const std::size_t rank = extent.node_count / kTileSize;
  const std::size_t slot = std::size_t{extent.first_tile} * kTileSize + extent.node_count;
  for (std::size_t row = 0; row < kDimension / 8; ++row)
    tiles[slot / kTileSize].bytes[row][slot % kTileSize] = node.signs >> 8 * row;
  // The unused slots repeat these values. Any constant would pass some selective filter.
  std::fill_n(&slot_owners[slot], kTileSize - slot % kTileSize, set.tags[node.node].owner);
  std::fill_n(&slot_attributes[slot], kTileSize - slot % kTileSize, set.tags[node.node].attribute);

  extent.max_radii[rank] = std::max(extent.max_radii[rank], encode_radius(node.max_radius));
  extent.min_radii[rank] =
      std::min<int>(extent.min_radii[rank], std::max(encode_radius(node.min_radius) - 1, 0));
  extent.min_cosines[rank] =
      std::clamp<int>(std::floor(node.min_cosine * 127 - 1e-3F), -127, extent.min_cosines[rank]);
  float& cell_radius = cell_centroids.shapes[cell].max_radius;
  cell_radius = std::max(cell_radius, decode_radius(extent.max_radii[rank]));
  float& group_radius = group_centroids.shapes[group].max_radius;
  group_radius = std::max(group_radius, node.max_group_radius);

  slot_nodes[slot] = node.node;
  ++extent.node_count;
}

void ConeData::fill_group(std::size_t group, const CellGroup& layout, std::size_t shell_count) {
  Column sum = Column::Zero();
  std::size_t node_count = 0;
  for (std::size_t rank = 0; rank < layout.cells.size(); ++rank) {
    const Vector mean = compute_mean(set, layout.cells[rank]);
    cell_centroids.set_centroid(groups[group].first_cell + rank, mean);
    sum += view_column(mean) * layout.cells[rank].size();
    node_count += layout.cells[rank].size();
  }
  group_centroids.set_centroid(group, convert_to_vector(sum / node_count));
  const Vector group_centroid = group_centroids.get_centroid(group);

  for (std::size_t rank = 0; rank < layout.cells.size(); ++rank) {
    const std::size_t cell = groups[group].first_cell + rank;
    const Vector cell_centroid = cell_centroids.get_centroid(cell);
    std::vector<EncodedNode> nodes;
    for (const std::uint32_t node : layout.cells[rank])
      nodes.push_back(encode_node(node, cell_centroid, group_centroid));
    if (shell_count > 0) {
      std::ranges::stable_sort(nodes, std::greater(), &EncodedNode::max_radius);
      const std::size_t shell_size = (nodes.size() / kTileSize / shell_count + 1) * kTileSize;
      for (std::size_t begin = 0; begin < nodes.size(); begin += shell_size) {
        std::ranges::stable_sort(
            std::span(nodes).subspan(begin, std::min(shell_size, nodes.size() - begin)), {},
            &EncodedNode::min_cosine);
      }
    }
    Extent* extent = &extents[cell];
    for (const EncodedNode& node : nodes) {
      if (extent->node_count == extent->capacity) extent = &extents[extent->next_extent];
      store_node(node, group, cell, *extent);
    }
  }
}

ConeData::ConeData(const NodeSet& node_set, std::span<const std::uint32_t> nodes,
                   const ConeOptions& options)
    : set(node_set),
      extents(set.size()),
      tiles(get_max_tile_count(set)),
      slot_nodes(tiles.capacity() * kTileSize),
      slot_owners(slot_nodes.capacity()),
      slot_attributes(slot_nodes.capacity()) {
  KESTREL_CHECK(!nodes.empty(), "node_count=0");
  const std::vector<CellGroup> layout = arrange_cells(set, nodes, options.layout);
  std::uint32_t cell_count = 0;
  for (const CellGroup& group : layout) {
    groups.push_back({.first_cell = cell_count,
                      .cell_count = static_cast<std::uint32_t>(group.cells.size()),
                      .holds_outliers = group.holds_outliers});
    cell_count += group.cells.size();
  }
  group_centroids = CentroidTable(groups.size());
  cell_centroids = CentroidTable(cell_count);
  extents.resize(cell_count);
  std::size_t cell = 0;
  for (const CellGroup& group : layout) {
    for (const graph::Cluster& members : group.cells) {
      Extent* extent = &extents[cell++];
      allocate_tiles(members.size(), *extent);
      for (std::size_t begin = kMaxExtentSize; begin < members.size(); begin += kMaxExtentSize)
        extent = &add_extent(members.size() - begin, *extent);
    }
  }
  run_in_parallel(options.layout.thread_count, groups.size(), 1, [&](auto group, auto, auto) {
    fill_group(group, layout[group], options.shell_count);
  });
}

void ConeData::append_node(std::uint32_t node) {
  constexpr std::size_t kSearchedGroupCount = 8;
  const simd::Int16Query query = simd::widen_to_query(set.vectors[node]);
  std::vector<float> distances(groups.size());
  group_centroids.compute_distances(query, 0, groups.size(), distances.data());
  graph::Cluster near_groups = graph::make_full_cluster(groups.size());
  const std::size_t searched_count = std::min(kSearchedGroupCount, groups.size());
  std::ranges::partial_sort(near_groups, near_groups.begin() + searched_count, {},
                            [&](std::uint32_t group) { return distances[group]; });
  std::tuple<float, std::size_t, std::size_t> nearest(HUGE_VALF, 0, 0);
  for (const std::uint32_t group : std::span(near_groups).first(searched_count)) {
    distances.resize(groups[group].cell_count);
    cell_centroids.compute_distances(query, groups[group].first_cell, distances.size(),
                                     distances.data());
    const auto distance = std::ranges::min_element(distances);
    nearest = std::min(
        nearest, {*distance, group, groups[group].first_cell + (distance - distances.begin())});
  }
  const auto [distance, group, cell] = nearest;

  // A cell grows by an eighth, so that both its extents and its free slots are few.
  Extent* extent = &extents[cell];
  std::size_t node_count = extent->node_count;
  for (; extent->next_extent != 0; node_count += extent->node_count)
    extent = &extents[extent->next_extent];
  if (extent->node_count == extent->capacity) extent = &add_extent(node_count / 8, *extent);
  store_node(
      encode_node(node, cell_centroids.get_centroid(cell), group_centroids.get_centroid(group)),
      group, cell, *extent);
}

std::size_t ConeData::get_memory_bytes() const {
  const std::size_t centroid_count = groups.size() + cell_centroids.codes.size();
  return groups.size() * sizeof(Group) + centroid_count * (kDimension + sizeof(CentroidShape)) +
         extents.get_memory_bytes() + tiles.get_memory_bytes() + slot_nodes.get_memory_bytes();
}

}  // namespace kestrel::cells

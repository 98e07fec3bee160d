#include "index/cells/cell_index.h"

#include <absl/container/flat_hash_map.h>

#include "base/parallel.h"
#include "index/cells/center_ranking.h"
#include "index/cells/vector_math.h"

namespace kestrel::cells {
namespace {

constexpr std::size_t kMaxExtentSize = kMaxExtentTileCount * kTileSize;

// Returns the lowest code whose radius is at least `radius`.
std::uint8_t encode_radius(float radius) {
  int code = UINT8_MAX;
  for (int step = 128; step > 0; step /= 2) code -= decode_radius(code - step) >= radius ? step : 0;
  return code;
}

std::size_t count_tiles(std::size_t node_count) { return (node_count + kTileSize - 1) / kTileSize; }

// A cell grows by an eighth, so that both its extents and its free slots are few.
constexpr std::size_t kGrowthDivisor = 8;

// Bounds the tiles, and so the extents, that appends add. Removals can leave a cell's slots unused.
std::size_t count_spare_tiles(const CellCounts& counts, const CellOptions& options) {
  if (options.max_appended_count == 0) return 0;
  return 2 * count_tiles(options.max_appended_count) + counts.cell_count * kMaxExtentTileCount;
}

// Stores a value that searches may be reading, where both the old and the new one are valid.
// Kernels read such values with vector loads, which cannot be declared atomic.
template <typename T>
[[gnu::noinline, gnu::no_sanitize_thread]] void store_racy(T& target,
                                                           std::type_identity_t<T> value) {
  *static_cast<volatile T*>(&target) = value;
}

template <typename T>
void store_shared(T& target, std::type_identity_t<T> value) {
  std::atomic_ref(target).store(value, std::memory_order_release);
}

Vector decode_centroid(const Centroid& centroid) {
  Vector point;
  std::ranges::copy(centroid.code, point.begin());
  view_column(point) *= centroid.scale;
  return point;
}

Centroid encode_centroid(const Vector& mean) {
  Centroid centroid{encode_direction(mean), view_column(mean).cwiseAbs().maxCoeff() / 127};
  centroid.squared_norm = view_column(decode_centroid(centroid)).squaredNorm();
  return centroid;
}

// Updates the mean for a node, with which there are `node_count`.
void add_squared_radius(Centroid& centroid, float squared_radius, std::size_t node_count) {
  float& mean = centroid.mean_squared_radius;
  store_racy(mean, mean + (squared_radius - mean) / node_count);
}

}  // namespace

struct CellIndex::EncodedNode {
  std::uint32_t node;
  std::uint16_t owner;
  std::uint64_t signs = 0;
  // Over the node's photos, as seen from the cell's centroid.
  float min_radius = 2;
  float max_radius = 0;
  float min_cosine = 1;
  float max_group_radius = 0;
  float mean_squared_radius = 0;
  float mean_squared_group_radius = 0;
};

CellIndex::EncodedNode CellIndex::encode_node(std::uint32_t node, const NodeShape& shape,
                                              const Vector& cell_centroid,
                                              const Vector& group_centroid) const {
  EncodedNode encoded{node, shape.owner};
  for (std::size_t axis = 0; axis < kDimension; ++axis)
    encoded.signs |= std::uint64_t{shape.vector[axis] < cell_centroid[axis]} << axis;
  encoded.signs = shape.signs.value_or(encoded.signs);
  Column sign_vector;
  for (std::size_t axis = 0; axis < kDimension; ++axis)
    sign_vector[axis] = 0.125F - 0.25F * static_cast<float>(encoded.signs >> axis & 1);
  for (const Vector& photo : shape.photos) {
    const auto point = view_column(photo);
    const Column offset = point - view_column(cell_centroid);
    const float radius = offset.norm();
    encoded.min_radius = std::min(encoded.min_radius, radius);
    encoded.max_radius = std::max(encoded.max_radius, radius);
    encoded.min_cosine =
        std::min(encoded.min_cosine, offset.dot(sign_vector) / std::max(radius, 1e-9F));
    const float group_radius = (point - view_column(group_centroid)).norm();
    encoded.max_group_radius = std::max(encoded.max_group_radius, group_radius);
    encoded.mean_squared_radius += radius * radius / shape.photos.size();
    encoded.mean_squared_group_radius += group_radius * group_radius / shape.photos.size();
  }
  return encoded;
}

template <typename Visit>
void CellIndex::visit_extents(std::uint32_t cell, const Visit& visit) const {
  std::uint32_t extent = cell;
  while (visit(extent) && (extent = load_shared(extents[extent].next_extent)) != 0) {
  }
}

void CellIndex::allocate_tiles(std::size_t node_count, Extent& extent) {
  const std::size_t tile_count =
      count_tiles(std::clamp<std::size_t>(node_count, 1, kMaxExtentSize));
  extent.first_tile = tiles.size();
  extent.capacity = tile_count * kTileSize;
  std::ranges::fill(extent.min_radii, UINT8_MAX);
  std::ranges::fill(extent.min_cosines, INT8_MAX);
  const std::size_t slot_count = get_slot_count() + extent.capacity;
  if (!has_node_ranges) {
    slot_nodes.resize(slot_count);
    std::fill_n(&slot_nodes[get_slot_count()], extent.capacity, kNoNode);
  }
  if (has_owners) slot_owners.resize(slot_count);
  tiles.resize(slot_count / kTileSize);
}

std::uint32_t CellIndex::add_extent(std::size_t node_count, Extent& extent) {
  const std::size_t index = extents.size();
  extents.resize(index + 1);
  allocate_tiles(node_count, extents[index]);
  store_shared(extent.next_extent, index);
  return index;
}

void CellIndex::store_node(const EncodedNode& node, const SlotLocation& location) {
  Extent& extent = extents[location.extent];
  const std::size_t slot = location.slot;
  const std::size_t rank = slot / kTileSize - extent.first_tile;
  for (std::size_t row = 0; row < kDimension / 8; ++row)
    store_racy(tiles[slot / kTileSize].bytes[row][slot % kTileSize], node.signs >> 8 * row);
  if (has_owners) store_racy(slot_owners[slot], node.owner);

  const auto raise_bound = [](auto& bound, auto value) {
    if (value > bound) store_racy(bound, value);
  };
  const auto lower_bound = [](auto& bound, int value) {
    if (value < bound) store_racy(bound, value);
  };
  raise_bound(extent.max_radii[rank], encode_radius(node.max_radius));
  lower_bound(extent.min_radii[rank], std::max(encode_radius(node.min_radius) - 1, 0));
  lower_bound(extent.min_cosines[rank],
              std::max(static_cast<int>(std::floor(node.min_cosine * 127 - 1e-3F)), -127));
  raise_bound(cell_centroids[location.cell].max_radius, decode_radius(extent.max_radii[rank]));
  raise_bound(group_centroids[location.group].max_radius, node.max_group_radius);
  if (groups[location.group].holds_outliers != 0) {
    for (Centroid* centroid : {&cell_centroids[location.cell], &group_centroids[location.group]})
      raise_bound(centroid->mean_squared_radius, centroid->max_radius * centroid->max_radius);
  }

  if (!has_node_ranges) {
    store_shared(slot_nodes[slot], node.node);
  } else {
    KESTREL_CHECK(node.node == get_node(location.cell, slot),
                  "node={} does not follow its predecessor", node.node);
  }
  store_shared(extent.node_count, std::max<std::uint32_t>(
                                      extent.node_count, slot + 1 - extent.first_tile * kTileSize));
}

Status CellIndex::fill_group(std::uint32_t group, const GroupLayout& layout,
                             const NodeReader& read_nodes, std::size_t shell_count) {
  const Vector group_centroid = decode_centroid(group_centroids[group]);
  std::vector<NodeShape> shapes;
  std::vector<EncodedNode> nodes;
  std::size_t group_node_count = 0;
  for (std::uint32_t rank = 0; rank < layout.cells.size(); ++rank) {
    const graph::Cluster& members = layout.cells[rank].nodes;
    if (members.empty()) continue;
    const std::uint32_t cell = groups[group].first_cell + rank;
    const Vector cell_centroid = decode_centroid(cell_centroids[cell]);
    shapes.resize(std::max(shapes.size(), members.size()));
    RETURN_IF_ERROR(read_nodes(members, std::span(shapes).first(members.size())));
    nodes.clear();
    for (std::size_t member = 0; member < members.size(); ++member)
      nodes.push_back(encode_node(members[member], shapes[member], cell_centroid, group_centroid));
    std::size_t cell_node_count = 0;
    for (const EncodedNode& node : nodes) {
      const bool has_photos = node.min_radius <= node.max_radius;
      if (!has_photos || layout.holds_outliers) continue;
      add_squared_radius(cell_centroids[cell], node.mean_squared_radius, ++cell_node_count);
      add_squared_radius(group_centroids[group], node.mean_squared_group_radius,
                         ++group_node_count);
    }
    if (shell_count > 0) {
      std::ranges::stable_sort(nodes, std::greater(), &EncodedNode::max_radius);
      const std::size_t shell_size = (nodes.size() / kTileSize / shell_count + 1) * kTileSize;
      for (std::size_t begin = 0; begin < nodes.size(); begin += shell_size) {
        std::ranges::stable_sort(
            std::span(nodes).subspan(begin, std::min(shell_size, nodes.size() - begin)), {},
            &EncodedNode::min_cosine);
      }
    }
    SlotLocation location{group, cell, cell, static_cast<std::uint32_t>(get_slot(cell, 0))};
    for (const EncodedNode& node : nodes) {
      const Extent& extent = extents[location.extent];
      if (extent.node_count == extent.capacity) location.extent = extent.next_extent;
      store_node(node, location);
      ++location.slot;
    }
    node_count_ += nodes.size();
  }
  return {};
}

CellIndex::CellIndex(const CellCounts& counts, const CellOptions& options)
    : has_node_ranges(options.has_node_ranges),
      has_owners(options.has_owners),
      near_group_count(options.near_group_count),
      base_cell_rank(options.base_cell_rank),
      groups(counts.group_count),
      group_centroids(counts.group_count),
      cell_centroids(counts.cell_count, counts.cell_count),
      extents(counts.extent_count + count_spare_tiles(counts, options), counts.extent_count),
      tiles(counts.tile_count + count_spare_tiles(counts, options), counts.tile_count),
      slot_nodes(has_node_ranges ? 0 : tiles.capacity() * kTileSize,
                 has_node_ranges ? 0 : counts.tile_count * kTileSize),
      node_ranges(has_node_ranges ? counts.cell_count : 0),
      slot_owners(has_owners ? tiles.capacity() * kTileSize : 0,
                  has_owners ? counts.tile_count * kTileSize : 0) {}

CellCounts CellIndex::get_counts() const {
  const auto get_size = [](const auto& array) { return static_cast<std::uint32_t>(array.size()); };
  return {get_size(groups), get_size(cell_centroids), get_size(extents), get_size(tiles)};
}

Result<std::unique_ptr<CellIndex>> CellIndex::build(std::span<const GroupLayout> layout,
                                                    const NodeReader& read_nodes,
                                                    const CellOptions& options) {
  // Appends need a cell of each kind. An added one has its centroid at the origin.
  std::vector<GroupLayout> empty_groups;
  for (const bool holds_outliers : {false, true}) {
    const bool is_required = options.max_appended_count > 0 || (layout.empty() && !holds_outliers);
    if (is_required &&
        std::ranges::count(layout, holds_outliers, &GroupLayout::holds_outliers) == 0)
      empty_groups.push_back({std::vector<CellLayout>(1), holds_outliers});
  }
  std::vector<std::reference_wrapper<const GroupLayout>> all_groups(layout.begin(), layout.end());
  all_groups.insert(all_groups.end(), empty_groups.begin(), empty_groups.end());
  CellCounts counts{.group_count = static_cast<std::uint32_t>(all_groups.size())};
  for (const GroupLayout& group : all_groups) {
    for (const CellLayout& cell : group.cells) {
      const std::size_t tile_count = std::max<std::size_t>(count_tiles(cell.nodes.size()), 1);
      ++counts.cell_count;
      counts.extent_count += (tile_count + kMaxExtentTileCount - 1) / kMaxExtentTileCount;
      counts.tile_count += tile_count;
    }
  }
  auto index = std::make_unique<CellIndex>(counts, options);
  index->extents.resize(counts.cell_count);
  std::uint32_t cell_index = 0;
  for (const GroupLayout& group : all_groups) {
    index->groups.push_back({cell_index, static_cast<std::uint32_t>(group.cells.size()),
                             group.holds_outliers ? 1U : 0U});
    Column sum = Column::Zero();
    std::size_t node_count = 0;
    for (const CellLayout& cell : group.cells) {
      index->cell_centroids.push_back(encode_centroid(cell.centroid));
      sum += view_column(cell.centroid) * cell.nodes.size();
      node_count += cell.nodes.size();
      if (options.has_node_ranges) {
        index->node_ranges.push_back({static_cast<std::uint32_t>(index->get_slot_count()),
                                      cell.nodes.empty() ? 0 : cell.nodes[0],
                                      static_cast<std::uint32_t>(cell.nodes.size())});
      }
      std::uint32_t extent = cell_index++;
      index->allocate_tiles(cell.nodes.size(), index->extents[extent]);
      for (std::size_t begin = kMaxExtentSize; begin < cell.nodes.size(); begin += kMaxExtentSize)
        extent = index->add_extent(cell.nodes.size() - begin, index->extents[extent]);
    }
    index->group_centroids.push_back(
        encode_centroid(convert_to_vector(sum / std::max<std::size_t>(node_count, 1))));
  }
  std::vector<Status> statuses(layout.size());
  run_in_parallel(options.thread_count, layout.size(), 1, [&](auto group, auto, auto) {
    statuses[group] = index->fill_group(group, layout[group], read_nodes,
                                        options.has_node_ranges ? 0 : options.shell_count);
  });
  for (const Status& status : statuses) RETURN_IF_ERROR(status);
  return index;
}

Status CellIndex::finish_load(std::size_t node_limit) {
  const CellCounts counts = get_counts();
  bool is_valid =
      group_centroids.size() == counts.group_count && counts.extent_count >= counts.cell_count &&
      slot_nodes.size() == (has_node_ranges ? 0 : get_slot_count()) &&
      node_ranges.size() == (has_node_ranges ? counts.cell_count : 0) &&
      slot_owners.size() == (has_owners ? get_slot_count() : 0) && counts.group_count > 0;
  for (const auto* centroids : {&group_centroids, &cell_centroids}) {
    for (const Centroid& centroid : centroids->get_span()) {
      for (const float value : {centroid.scale, centroid.squared_norm, centroid.max_radius,
                                centroid.mean_squared_radius})
        is_valid &= value >= 0 && value < 100;
    }
  }
  std::size_t cell_count = 0;
  for (const Group& group : groups.get_span()) {
    is_valid &= group.first_cell == cell_count && group.cell_count > 0 && group.holds_outliers <= 1;
    cell_count += group.cell_count;
  }
  is_valid &= cell_count == counts.cell_count;
  for (std::size_t index = 0; index < counts.extent_count; ++index) {
    const Extent& extent = extents[index];
    is_valid &= extent.node_count <= extent.capacity && extent.capacity <= kMaxExtentSize &&
                extent.first_tile + count_tiles(extent.capacity) <= counts.tile_count &&
                (extent.next_extent == 0 ||
                 (extent.next_extent > index && extent.next_extent < counts.extent_count));
  }
  std::size_t node_count = 0;
  for (const std::uint32_t node : slot_nodes.get_span()) {
    is_valid &= node == kNoNode || node < node_limit;
    node_count += node != kNoNode ? 1 : 0;
  }
  for (const NodeRange& range : node_ranges.get_span()) {
    is_valid &= std::size_t{range.first_node} + range.node_count <= node_limit;
    node_count += range.node_count;
  }
  node_count_ = node_count;
  if (is_valid) return {};
  return make_error(StatusCode::kDataLoss,
                    "inconsistent cells: group_count={} cell_count={} tile_count={} node_limit={}",
                    counts.group_count, counts.cell_count, counts.tile_count, node_limit);
}

// As in arrange_cells, a node far from its cell is an outlier, unless there are too many.
SlotLocation CellIndex::select_cell(const NodeShape& shape) {
  CenterRanking ranking(*this, shape.vector);
  KESTREL_CHECK(!ranking.near_cells.empty(), "all groups hold outliers");
  RankedCenter cell = std::ranges::min(ranking.near_cells, {}, &RankedCenter::squared_distance);
  const Centroid& centroid = cell_centroids[cell.index];
  const float max_distance = std::max(centroid.max_radius * centroid.max_radius,
                                      (1 + kMinOutlierExcess) * centroid.mean_squared_radius);
  if (cell.squared_distance > max_distance &&
      appended_outlier_count_ < get_max_outlier_count(node_count_)) {
    std::vector<RankedCenter> cells;
    ranking.select_cells(ranking.select_groups(/*holds_outliers=*/true, kNoLimits), kNoLimits,
                         cells);
    if (!cells.empty()) {
      cell = std::ranges::min(cells, {}, &RankedCenter::squared_distance);
      ++appended_outlier_count_;
    }
  }
  const std::span<const Group> all_groups = groups.get_span();
  const auto group = std::ranges::upper_bound(all_groups, cell.index, {}, &Group::first_cell) - 1;
  return {static_cast<std::uint32_t>(group - all_groups.begin()), cell.index, cell.index};
}

std::optional<SlotLocation> CellIndex::find_free_slot(SlotLocation location) const {
  std::optional<SlotLocation> result;
  visit_extents(location.cell, [&](std::uint32_t extent) {
    const std::uint32_t* begin = &slot_nodes[extents[extent].first_tile * kTileSize];
    const std::uint32_t* end = begin + extents[extent].capacity;
    const std::uint32_t* slot = std::find(begin, end, kNoNode);
    if (slot != end)
      result = {location.group, location.cell, extent,
                static_cast<std::uint32_t>(slot - slot_nodes.data())};
    return slot == end;
  });
  return result;
}

std::uint32_t CellIndex::append_node(std::uint32_t node, const NodeShape& shape) {
  KESTREL_CHECK(!has_node_ranges, "the index is immutable");
  SlotLocation location = select_cell(shape);
  std::size_t cell_node_count = 0;
  visit_extents(location.cell, [&](std::uint32_t extent) {
    cell_node_count += extents[extent].node_count;
    location.extent = extent;
    return true;
  });
  if (const auto free_slot = find_free_slot(location)) {
    location = *free_slot;
  } else {
    location.extent = add_extent(cell_node_count / kGrowthDivisor, extents[location.extent]);
    location.slot = extents[location.extent].first_tile * kTileSize;
  }
  const EncodedNode encoded =
      encode_node(node, shape, decode_centroid(cell_centroids[location.cell]),
                  decode_centroid(group_centroids[location.group]));
  if (groups[location.group].holds_outliers == 0) {
    add_squared_radius(cell_centroids[location.cell], encoded.mean_squared_radius,
                       cell_node_count + 1);
    add_squared_radius(group_centroids[location.group], encoded.mean_squared_group_radius,
                       (cell_node_count + 1) * groups[location.group].cell_count);
  }
  store_node(encoded, location);
  ++node_count_;
  ++appended_count_;
  return location.slot;
}

void CellIndex::remove_nodes(const std::function<bool(std::uint32_t node)>& is_removed,
                             std::size_t first_slot, std::size_t end_slot) {
  KESTREL_CHECK(!has_node_ranges, "the index is immutable");
  end_slot = std::min(end_slot, slot_nodes.size());
  for (std::size_t slot = first_slot; slot < end_slot; ++slot) {
    std::uint32_t& node = slot_nodes[slot];
    if (node == kNoNode || !is_removed(node)) continue;
    store_shared(node, kNoNode);
    --node_count_;
  }
}

std::vector<std::optional<SlotLocation>> CellIndex::locate_nodes(
    std::span<const std::uint32_t> nodes) const {
  absl::flat_hash_map<std::uint32_t, std::optional<SlotLocation>> locations;
  std::vector<bool> is_listed(nodes.empty() ? 0 : std::ranges::max(nodes) + 1);
  for (const std::uint32_t node : nodes) is_listed[node] = true;
  for (std::uint32_t group = 0; group < groups.size(); ++group) {
    for (std::uint32_t rank = 0; rank < groups[group].cell_count; ++rank) {
      const std::uint32_t cell = groups[group].first_cell + rank;
      visit_extents(cell, [&](std::uint32_t extent) {
        const std::uint32_t begin = extents[extent].first_tile * kTileSize;
        const std::uint32_t end = begin + load_shared(extents[extent].node_count);
        for (std::uint32_t slot = begin; slot < end; ++slot) {
          const std::uint32_t node = get_node(cell, slot);
          if (node < is_listed.size() && is_listed[node])
            locations[node] = {group, cell, extent, slot};
        }
        return true;
      });
    }
  }
  std::vector<std::optional<SlotLocation>> result(nodes.size());
  std::ranges::transform(nodes, result.begin(),
                         [&](std::uint32_t node) { return locations[node]; });
  return result;
}

std::size_t CellIndex::get_memory_bytes() const {
  std::size_t byte_count = 0;
  const_cast<CellIndex*>(this)->visit_arrays(
      [&](const auto& array) { byte_count += array.get_memory_bytes(); });
  return byte_count;
}

}  // namespace kestrel::cells

#include "index/cold/search/cell_frontier.h"

#include "index/cold/format/arrays.h"

namespace kestrel::cold {
namespace {

constexpr std::uint32_t kGroupFlag = 1U << 31;
constexpr float kRemovedDistance = 2 * kUnboundedDistance;
// A group has far more rows than a cell, so its most extreme one lies at a smaller angle.
constexpr float kGroupWidthFactor = 1.75F;
// A query that was rounded differently from the stored vector may rank its cell lower. The
// further cells are also a cheap minimum for data that the extents describe poorly.
constexpr std::size_t kScannedNearestCellCount = 2 * kNearestCellCount;
// The error of a centroid's distance, from the 8-bit query: 4 standard deviations, and a bound.
constexpr float kLikelyDistanceError = 0.003F;
constexpr float kMaxDistanceError = 0.032F;

}  // namespace

CellFrontier::CellFrontier(const CentroidTree& tree, const simd::CentroidQuery& query)
    : tree_(tree),
      query_(query),
      group_keys_(tree.group_tiles.size() * simd::kCentroidsPerTile),
      scored_centroid_count_(group_keys_.size()) {
  simd::compute_centroid_keys(query, tree.group_tiles, 0, group_keys_.data());
  prefetch_array(std::span(tree.group_extents));
  std::size_t tile_count = 0;
  for (simd::CentroidKey key = 0; nearest_groups_.size() < kNearestGroupCount; ++key) {
    key = simd::find_next_key(group_keys_, key);
    if (!simd::is_valid_key(key)) break;
    const auto tiles = tree_.get_cell_tiles(nearest_groups_.emplace_back(simd::get_key_index(key)));
    prefetch_array(tiles);
    tile_count += tiles.size();
  }
  cell_keys_.reserve(tile_count * simd::kCentroidsPerTile);
  for (const std::uint32_t group : nearest_groups_) {
    prefetch_array(tree_.get_cell_extents(group));
    score_cells(group);
  }
  nearest_key_ = simd::find_next_key(cell_keys_, 0);
}

float CellFrontier::get_centroid_distance() const {
  return simd::is_valid_key(nearest_key_) ? simd::get_key_distance(nearest_key_) : 0;
}

Vector CellFrontier::unpack_nearest_centroid() const {
  const auto [group, index] = locate_nearest_key(simd::get_key_index(nearest_key_));
  return simd::undo_rotation(simd::unpack_centroid(tree_.get_cell_tiles(group), index));
}

void CellFrontier::set_scan_width(float scan_width) {
  scan_width_ = scan_width;
  distance_error_ = scan_width >= kExhaustiveScanWidth ? kMaxDistanceError : kLikelyDistanceError;
  group_distances_.resize(group_keys_.size());
  simd::estimate_min_distances(group_keys_.data(), tree_.group_extents,
                               scan_width * kGroupWidthFactor, distance_error_,
                               group_distances_.data());
  cell_distances_.resize(cell_keys_.size());
  std::size_t index = 0;
  for (const std::uint32_t group : nearest_groups_) {
    group_distances_[group] = kRemovedDistance;
    const auto extents = tree_.get_cell_extents(group);
    simd::estimate_min_distances(cell_keys_.data() + index, extents, scan_width, distance_error_,
                                 cell_distances_.data() + index);
    index += extents.size() * simd::kCentroidsPerTile;
  }
  if (!simd::is_valid_key(nearest_key_)) return;
  nearest_distance_ =
      std::clamp(cell_distances_[simd::get_key_index(nearest_key_)], 0.0F, get_centroid_distance());
}

void CellFrontier::score_cells(std::uint32_t group) {
  const auto tiles = tree_.get_cell_tiles(group);
  const std::size_t first_index = cell_keys_.size();
  cell_keys_.resize(first_index + tiles.size() * simd::kCentroidsPerTile);
  simd::compute_centroid_keys(query_, tiles, first_index, cell_keys_.data() + first_index);
  scored_centroid_count_ += tiles.size() * simd::kCentroidsPerTile;
}

std::pair<std::uint32_t, std::uint32_t> CellFrontier::locate_nearest_key(
    std::uint32_t index) const {
  for (const std::uint32_t* group = nearest_groups_.data();; ++group) {
    const std::size_t slot_count = tree_.get_cell_tiles(*group).size() * simd::kCentroidsPerTile;
    if (index < slot_count) return {*group, index};
    index -= slot_count;
  }
}

std::span<const std::uint32_t> CellFrontier::pop_nearest_cells() {
  popped_cells_.reserve(kScannedNearestCellCount);
  for (auto key = nearest_key_;
       simd::is_valid_key(key) && popped_cells_.size() < kScannedNearestCellCount;
       key = simd::find_next_key(cell_keys_, key + 1)) {
    cell_distances_[simd::get_key_index(key)] = kRemovedDistance;
    const auto [group, index] = locate_nearest_key(simd::get_key_index(key));
    popped_cells_.push_back(tree_.groups[group].first_cell + index);
  }
  return popped_cells_;
}

void CellFrontier::queue_range(std::span<const float> distances, std::uint32_t first_id,
                               float max_distance) {
  // A branch here would be unpredictable.
  near_indexes_.resize(std::max(near_indexes_.size(), distances.size()));
  std::size_t near_count = 0;
  for (std::uint32_t index = 0; index < distances.size(); ++index) {
    near_indexes_[near_count] = index;
    near_count += distances[index] <= max_distance ? 1 : 0;
  }
  for (const std::uint32_t index : std::span(near_indexes_).first(near_count)) {
    queue_.push_item(distances[index], first_id + index);
  }
}

void CellFrontier::queue_clusters(float max_distance) {
  queue_range(group_distances_, kGroupFlag, max_distance);
  std::span<const float> distances = cell_distances_;
  for (const std::uint32_t group : nearest_groups_) {
    const std::size_t slot_count = tree_.get_cell_tiles(group).size() * simd::kCentroidsPerTile;
    queue_range(distances.first(slot_count), tree_.groups[group].first_cell, max_distance);
    distances = distances.subspan(slot_count);
  }
}

std::span<const std::uint32_t> CellFrontier::pop_cells(std::size_t max_count, float distance,
                                                       float max_distance) {
  popped_cells_.clear();
  // Opened groups count too, so that the work of a call is bounded.
  for (std::size_t count = 0; count < max_count && get_next_distance() <= distance; ++count) {
    const std::uint32_t id = queue_.pop_item();
    if ((id & kGroupFlag) == 0) {
      popped_cells_.push_back(id);
    } else {
      popped_groups_.push_back(id - kGroupFlag);
    }
  }
  open_groups(max_distance);
  return popped_cells_;
}

void CellFrontier::estimate_cell_distances(std::uint32_t group) {
  cell_keys_.clear();
  score_cells(group);
  cell_distances_.resize(cell_keys_.size());
  simd::estimate_min_distances(cell_keys_.data(), tree_.get_cell_extents(group), scan_width_,
                               distance_error_, cell_distances_.data());
}

float CellFrontier::estimate_cell_share(float distance) {
  constexpr std::size_t kSampledGroupCount = 32;
  const std::size_t group_count = tree_.groups.size() - 1;
  const std::size_t sample_count = std::min(kSampledGroupCount, group_count);
  float near_count = 0;
  float cell_count = 0;
  for (std::size_t sample = 0; sample < sample_count; ++sample) {
    const std::size_t group = sample * group_count / sample_count;
    cell_count += tree_.groups[group + 1].first_cell - tree_.groups[group].first_cell;
    if (group_distances_[group] > distance) continue;
    estimate_cell_distances(group);
    near_count += std::ranges::count_if(
        cell_distances_, [=](float cell_distance) { return cell_distance <= distance; });
  }
  return near_count / std::max(cell_count, 1.0F);
}

void CellFrontier::open_groups(float max_distance) {
  for (std::size_t index = 0; index <= popped_groups_.size(); ++index) {
    if (index < popped_groups_.size()) {
      prefetch_array(tree_.get_cell_tiles(popped_groups_[index]));
      prefetch_array(tree_.get_cell_extents(popped_groups_[index]));
    }
    if (index == 0) continue;
    const std::uint32_t group = popped_groups_[index - 1];
    estimate_cell_distances(group);
    queue_range(cell_distances_, tree_.groups[group].first_cell, max_distance);
  }
  popped_groups_.clear();
}

}  // namespace kestrel::cold

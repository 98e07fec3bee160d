#include "ivf/list_frontier.h"

namespace kestrel::ivf {
namespace {

// A group's cells spread around its centroid, so it is opened somewhat before its own gap.
constexpr float kGroupGapWeight = 0.75F;

}  // namespace

ListFrontier::ListFrontier(const cold::CentroidTree& tree, const simd::CentroidQuery& query)
    : tree_(tree), query_(query), group_keys_(tree.group_tiles.size() * simd::kCentroidsPerTile) {
  simd::compute_centroid_keys(query, tree.group_tiles, 0, group_keys_.data());
  next_group_key_ = simd::find_next_key(group_keys_, 0);
  group_origin_ = simd::get_key_distance(next_group_key_);
  for (std::size_t count = 0;
       count < cold::kNearestGroupCount && simd::is_valid_key(next_group_key_); ++count)
    open_next_group();
  if (!open_groups_.empty()) cell_origin_ = get_next_cell_gap();
}

float ListFrontier::get_next_group_gap() const {
  if (!simd::is_valid_key(next_group_key_)) return kInfiniteDistance;
  return (simd::get_key_distance(next_group_key_) - group_origin_) * kGroupGapWeight;
}

float ListFrontier::get_next_cell_gap() const {
  if (open_groups_.empty()) return kInfiniteDistance;
  return compute_gap(simd::get_key_distance(open_groups_.top().next_key));
}

std::span<const std::uint32_t> ListFrontier::pop_cells(std::size_t max_count, float max_gap) {
  popped_cells_.clear();
  while (popped_cells_.size() < max_count && get_next_gap() < max_gap) {
    if (get_next_group_gap() < get_next_cell_gap()) {
      open_next_group();
    } else {
      pop_next_cell();
    }
  }
  return popped_cells_;
}

void ListFrontier::open_next_group() {
  const std::uint32_t group_index = simd::get_key_index(next_group_key_);
  next_group_key_ = simd::find_next_key(group_keys_, next_group_key_ + 1);
  const auto tiles = tree_.get_cell_tiles(group_index);
  const OpenGroup group{
      .first_key_index = static_cast<std::uint32_t>(cell_keys_.size()),
      .key_count = static_cast<std::uint32_t>(tiles.size() * simd::kCentroidsPerTile),
      .first_cell = tree_.groups[group_index].first_cell};
  cell_keys_.resize(group.first_key_index + group.key_count);
  simd::compute_centroid_keys(query_, tiles, 0, cell_keys_.data() + group.first_key_index);
  queue_group(group, 0);
}

void ListFrontier::pop_next_cell() {
  const OpenGroup group = open_groups_.top();
  open_groups_.pop();
  queue_group(group, group.next_key + 1);
  popped_cells_.push_back(group.first_cell + simd::get_key_index(group.next_key));
}

void ListFrontier::queue_group(OpenGroup group, simd::CentroidKey min_key) {
  group.next_key =
      simd::find_next_key({cell_keys_.data() + group.first_key_index, group.key_count}, min_key);
  if (simd::is_valid_key(group.next_key)) open_groups_.push(group);
}

}  // namespace kestrel::ivf

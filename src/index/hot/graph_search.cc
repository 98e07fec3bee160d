#include "index/hot/graph_search.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace kestrel::hot {
namespace {

// See reduce_margin.
constexpr float kFullMarginNodeCount = 10;
constexpr float kMarginPerLogCount = 0.024F;
constexpr float kMinMarginExponent = 0.4F;
constexpr float kShellMarginExponent = 0.08F;
// A node does not count if its edges are shorter than this share of the bound. It then belongs to a
// tight cluster, whose edges do not lead to the hits around it.
constexpr float kMinCountedEdgeLength = 0.5F;
// A group is opened unless it needs a higher gain than all but these groups had, plus an allowance.
constexpr std::size_t kMinHighGainCount = 3;
constexpr std::size_t kGroupsPerHighGain = 24;
constexpr float kGainAllowance = 0.15F;
// The beam carries a search to the query's neighborhood when the bound is already tight.
constexpr std::size_t kBeamWidth = 12;
constexpr std::uint32_t kUnlinkedNodesPerRound = 1024;

// The more nodes lie within the bound, the more expanded nodes have an edge to each of them, so
// filtered searches and large limits need less margin. About half of those nodes are then nearer
// than the median hit. If nearly all are, the hits form a shell right at the bound, as they do
// around a hidden neighborhood, and need most of the margin.
float reduce_margin(float margin, float inner_count, float nearer_count) {
  if (inner_count <= kFullMarginNodeCount) return margin;
  const float log_count = std::log(inner_count / kFullMarginNodeCount);
  const float shell_share = std::clamp((nearer_count / inner_count - 0.6F) / 0.3F, 0.0F, 1.0F);
  return std::lerp(std::max(margin - kMarginPerLogCount * log_count,
                            margin * std::exp(-kMinMarginExponent * log_count)),
                   margin * std::exp(-kShellMarginExponent * log_count), shell_share);
}

}  // namespace

GraphSearch::GraphSearch(RowMatcher& matcher, const Calibration& calibration)
    : matcher_(matcher),
      walk_(graph::GraphWalk::get_thread_instance()),
      buffers_(get_thread_buffers()),
      queue_(matcher),
      calibration_(calibration),
      unlinked_begin_(matcher.get_data().get_bottom_layer().linked_count),
      unlinked_end_(matcher.get_data().get_bottom_layer().nodes.size()) {
  buffers_.opened_groups.clear();
  buffers_.near_nodes.clear();
  update_limits();
  walk_.start_search(matcher.get_data().graph, 0, matcher.get_components(), kBeamWidth, limits_);
}

GraphSearch::Buffers& GraphSearch::get_thread_buffers() {
  thread_local Buffers buffers;
  return buffers;
}

bool GraphSearch::run_until(index::WorkUnits max_work) {
  bool has_converged = false;
  while (!has_converged && !matcher_.is_stopped() && matcher_.get_spent_work() < max_work) {
    if (const auto nodes = walk_.select_nodes(); !nodes.empty()) {
      run_round(nodes);
    } else {
      has_converged = !add_unlinked_nodes() && !scan_upper_layer() && !open_frontier_groups();
    }
    const index::WorkUnits work = walk_.get_distance_count() * index::kGraphDistanceCost +
                                  walk_.get_scanned_count() * kScannedNodeCost +
                                  queue_.get_member_count() * kMemberCost;
    matcher_.charge_work(work - std::exchange(charged_work_, work));
  }
  return has_converged;
}

// The steps of the walk and of the queue alternate, so each hides the other's cache misses.
void GraphSearch::run_round(std::span<const graph::FrontierNode> nodes) {
  for (const graph::FrontierNode& node : nodes) queue_.prefetch_node(node.index);
  walk_.prefetch_neighbors();
  for (const graph::FrontierNode& node : nodes) {
    if (buffers_.opened_groups.empty() || !buffers_.opened_groups.contains(node.index))
      open_node(node);
  }
  queue_.prefetch_rows();
  walk_.score_neighbors();
  queue_.offer_rows();
  update_limits();
}

bool GraphSearch::open_frontier_groups() {
  buffers_.batch.clear();
  for (const graph::FrontierNode& node : walk_.get_frontier()) {
    const float weight =
        node.distance <= walk_.get_nearest_groups_distance() ? 1 : limits_.retained_radius_weight;
    if (node.radius > 0 && node.distance - weight * node.radius < limits_.bound &&
        buffers_.opened_groups.insert(node.index)) {
      queue_.prefetch_node(node.index);
      buffers_.batch.push_back(node);
    }
  }
  if (buffers_.batch.empty()) return false;
  for (const graph::FrontierNode& node : buffers_.batch) open_node(node);
  queue_.prefetch_rows();
  queue_.offer_rows();
  update_limits();
  return true;
}

bool GraphSearch::add_unlinked_nodes() {
  if (unlinked_begin_ == unlinked_end_) return false;
  const std::uint32_t end = std::min(unlinked_end_, unlinked_begin_ + kUnlinkedNodesPerRound);
  walk_.scan_nodes(std::exchange(unlinked_begin_, end), end);
  return true;
}

bool GraphSearch::scan_upper_layer() {
  if (calibration_.scanned_layer >= graph::kLayerCount) return false;
  walk_.scan_upper_layer(std::exchange(calibration_.scanned_layer, graph::kLayerCount));
  return true;
}

void GraphSearch::open_node(const graph::FrontierNode& node) {
  const float distance = queue_.add_node(node.index, node.distance);
  const bool is_group = node.radius > 0;
  float gain = 0;
  if (is_group) {
    gain = std::min((node.distance - distance) / node.radius, 1.0F);
    ++gain_counts_[static_cast<std::size_t>(std::max(gain, 0.0F) * (kGainBinCount - 1))];
    ++opened_group_count_;
  }
  if (distance <= limits_.bound * (1 + margin_)) {
    buffers_.near_nodes.push_back({distance, gain, node.edge_length, is_group});
  }
}

float GraphSearch::get_high_gain() const {
  const std::size_t rank = std::max(kMinHighGainCount, opened_group_count_ / kGroupsPerHighGain);
  if (opened_group_count_ < 2 * rank) return 1;
  std::size_t bin = kGainBinCount;
  for (std::size_t count = 0; count < rank;) count += gain_counts_[--bin];
  return std::min((bin + 1.0F) / (kGainBinCount - 1) + kGainAllowance, 1.0F);
}

// Other partitions or a small limit can make the bound tighter than it was in the calibration,
// which would shorten the walk. This restores the difference if the index's own nodes are nearly as
// good, and fades out as they get too far to be likely hits.
float GraphSearch::compute_shared_bound_margin() const {
  std::vector<OpenedNode>& nodes = buffers_.near_nodes;
  const auto rank = static_cast<std::size_t>(kFullMarginNodeCount) - 1;
  if (nodes.size() <= rank) return 0;
  std::ranges::nth_element(nodes, nodes.begin() + rank, {}, &OpenedNode::distance);
  const float excess = nodes[rank].distance / limits_.bound - 1;
  return std::max(std::min(excess, 2 * (margin_ - excess)), 0.0F);
}

void GraphSearch::update_limits() {
  const float bound = matcher_.get_distance_bound();
  margin_ = calibration_.get_margin(bound);
  limits_ = {.bound = bound, .margin = margin_, .retained_radius_weight = get_high_gain()};
  if (std::isfinite(bound)) {
    std::erase_if(buffers_.near_nodes,
                  [&](const OpenedNode& node) { return node.distance > bound * (1 + margin_); });
    float inner_count = 0;
    float total_inner_count = 0;
    const std::vector<index::Hit>& hits = matcher_.get_collector().get_hits();
    const float median_distance = hits.empty() ? 0 : get_max_distance(hits[hits.size() / 2].score);
    float nearer_count = 0;
    float group_count = 0;
    float gain_sum = 0;
    float max_gain = 0;
    for (const OpenedNode& node : buffers_.near_nodes) {
      const bool is_counted = node.edge_length > kMinCountedEdgeLength * bound;
      inner_count += is_counted && node.distance <= bound ? 1 : 0;
      total_inner_count += node.distance <= bound ? 1 : 0;
      nearer_count += is_counted && node.distance <= median_distance ? 1 : 0;
      group_count += node.is_group ? 1 : 0;
      gain_sum += node.gain;
      max_gain = std::max(max_gain, node.gain);
    }
    // The largest gain is often that of the query's own photo, and says nothing about the others.
    limits_.radius_weight = std::max(gain_sum - max_gain, 0.0F) / std::max(group_count - 1, 1.0F);
    limits_.margin = reduce_margin(margin_, inner_count, nearer_count);
    if (total_inner_count < kFullMarginNodeCount) limits_.margin += compute_shared_bound_margin();
  }
  walk_.set_limits(limits_);
}

}  // namespace kestrel::hot

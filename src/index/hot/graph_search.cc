#include "index/hot/graph_search.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace kestrel::hot {
namespace {

// See reduce_margin.
constexpr float kFullMarginNodeCount = 10;
constexpr float kMarginPerLogCount = 0.028F;
constexpr float kMinMarginExponent = 0.5F;
constexpr float kShellMarginExponent = 0.08F;
// A node does not count if its edges are shorter than this share of the bound. It then belongs to a
// tight cluster, whose edges do not lead to the hits around it.
constexpr float kMinCountedEdgeLength = 0.5F;
// A group is opened unless it needs a higher gain than all but these groups had, plus an allowance.
constexpr std::size_t kMinHighGainCount = 3;
constexpr std::size_t kGroupsPerHighGain = 24;
constexpr float kGainAllowance = 0.15F;
// A radius counts up to this multiple of the weighted mean until its node is read.
constexpr float kLargeRadiusFactor = 1.1F;
// The beam carries a search to the query's neighborhood when the bound is already tight.
// Where a typical search is long, edges guide it poorly, and the beam is wider.
constexpr std::size_t kMinBeamWidth = 12;
constexpr std::size_t kMaxBeamWidth = 256;
constexpr std::size_t kDistancesPerBeamNode = 100;
// The few hits of a secondary partition lie at its boundary, where they have fewer near neighbors.
// So its beam is wider, and its near nodes reach at least this margin beyond the bound.
constexpr std::size_t kDistancesPerSecondaryBeamNode = 50;
constexpr float kMinSecondaryNearMargin = 0.15F;
// The calibration relies on extend_walk, which needs several hits. This margin replaces it.
constexpr float kUnextendedMargin = 0.015F;
// The mean gain of fewer groups counts for less, because only high gains make a far group near.
constexpr float kMinGainCount = 8;
// A search that starts with a full result stops at that bound, even if every node here is beyond
// it. Edges guide a far query less well, so it first explores around the nearest node for this
// long.
constexpr std::size_t kMaxFollowingHopCount = 256;
// See extend_walk.
constexpr std::size_t kMinSampledHitCount = 4;
constexpr std::size_t kMaxSampledHitCount = 8;
constexpr float kMinExpandedNeighborCount = 4.75F;
constexpr float kMinCheckedNeighborCount = 3;  // The beam alone expands about this many.
constexpr float kMaxExtension = 0.25F;
constexpr int kBisectionStepCount = 9;
// Above this, most products' photos differ in the query's direction, so centroids do not lead to
// hits.
constexpr float kMaxMeanGain = 0.5F;
constexpr std::uint32_t kUnlinkedNodesPerScan = 1024;
// The weights are updated whenever the number of reached nodes has grown by this fraction.
constexpr std::size_t kUpdateDivisor = 2;
constexpr std::size_t kMaxBufferBytesPerWorkUnit = 4;
// Shorter walks have small buffers, and continue when longer ones have exhausted the limit.
constexpr index::WorkUnits kMinLongWalkWork = 100'000;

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

GraphSearch::GraphSearch(RowMatcher& matcher, const Calibration& calibration, float effort,
                         float clear_match_share)
    : matcher_(matcher),
      queue_(matcher, walk_->get_prefetch_batch()),
      effort_(effort),
      clear_match_share_(clear_match_share),
      calibration_(calibration),
      is_secondary_(matcher.get_collector().is_full() &&
                    matcher.get_query().limit >= kFullMarginNodeCount),
      unlinked_begin_(matcher.get_data().get_bottom_layer().linked_count),
      unlinked_end_(matcher.get_data().get_bottom_layer().added_indexes.size()) {
  buffers_->prefetched_groups.clear();
  buffers_->deferred_groups.clear();
  buffers_->near_nodes.clear();
  group_beam_.fill(INFINITY);
  update_weights();
  update_limits();
  const auto distance_count =
      static_cast<std::size_t>(calibration.distance_count * std::min(effort, 1.0F));
  beam_width_ = std::clamp(
      distance_count / (is_secondary_ ? kDistancesPerSecondaryBeamNode : kDistancesPerBeamNode),
      kMinBeamWidth, kMaxBeamWidth);
  walk_->start_search(matcher.get_data().graph, 0, matcher.get_components(), beam_width_, limits_);
}

index::WorkUnits GraphSearch::get_max_work() {
  return get_buffer_limit_bytes() / 2 / kMaxBufferBytesPerWorkUnit;
}

bool GraphSearch::run_until(index::WorkUnits max_work) {
  max_work = std::min(max_work, get_max_work());
  bool has_converged = false;
  while (!has_converged && !matcher_.is_stopped() && matcher_.get_spent_work() < max_work) {
    is_out_of_memory_ =
        charged_work_ > kMinLongWalkWork && get_buffer_bytes() > get_buffer_limit_bytes();
    if (is_out_of_memory_) break;
    has_converged = !run_step() && !resume_search();
    const index::WorkUnits work =
        walk_->get_distance_count() * kVisitedNodeCost +
        walk_->get_reached_count() * kReachedNodeCost + walk_->get_hop_count() * kHopCost +
        walk_->get_scanned_count() * kScannedNodeCost + queue_.get_member_count() * kMemberCost;
    matcher_.charge_work(work - std::exchange(charged_work_, work));
  }
  return has_converged;
}

bool GraphSearch::needs_scan() const {
  // The largest gain is often that of the query's own photo, and does not count.
  const float mean_gain = (gain_sum_ - max_gain_) / std::max(opened_group_count_ - 1.0F, 1.0F);
  return mean_gain > kMaxMeanGain ||
         (std::isfinite(limits_.bound) && calibration_.needs_scan(limits_.bound)) ||
         calibration_.is_far(std::min(limits_.bound, get_nearest_distance()));
}

float GraphSearch::get_sufficient_best_score() const {
  return graph::convert_to_cosine(std::min(match_distance_, clear_match_share_ * limits_.bound));
}

bool GraphSearch::select_matching_groups() {
  if (match_distance_ >= 0) return false;
  match_distance_ = std::min(clear_match_share_ * limits_.bound,
                             matcher_.get_max_distance(matcher_.get_collector().get_match_score()));
  min_deferring_gain_ = 0;
  return select_deferred_groups();
}

bool GraphSearch::run_step() {
  const bool has_walked = walk_->run_step();
  CountedVector<graph::ReachedNode>& groups = buffers_->prefetched_groups;
  const std::size_t group_count = groups.size();
  for (const graph::ReachedNode& group : groups) open_group(group);
  groups.clear();
  add_reached_nodes();
  // The first hops need no bound, and later ones displace most of their candidates.
  const bool is_approaching =
      has_walked && walk_->get_expanded_nodes().size() < beam_width_ - kMinBeamWidth;
  const bool has_read_rows =
      !is_approaching && queue_.run_step(has_walked ? walk_->get_front_cosine() : -1);
  if (walk_->get_reached_count() > weighted_node_count_ + weighted_node_count_ / kUpdateDivisor ||
      (limits_.bound == INFINITY && matcher_.get_distance_bound() < INFINITY)) {
    weighted_node_count_ = walk_->get_reached_count();
    update_weights();
  }
  update_limits();
  return has_walked || group_count > 0 || has_read_rows;
}

bool GraphSearch::resume_search() {
  update_weights();
  update_limits();
  return select_deferred_groups() || run_step() || walk_->resume_search() || add_unlinked_nodes() ||
         extend_walk() || select_matching_groups();
}

void GraphSearch::add_reached_nodes() {
  for (const graph::ReachedNode& node : walk_->get_reached_nodes()) {
    if (node.radius == 0) {
      if (node.distance <= matcher_.get_distance_bound())
        queue_.add_node(node.index, node.distance);
      add_near_node({node.index, node.distance, 0, node.edge_length, false});
      continue;
    }
    graph::add_to_beam(group_beam_, node.distance);
    max_reached_radius_ = std::max(max_reached_radius_, node.radius);
    const float weight = (node.radius * node.radius) * (node.radius * node.radius);
    radius_weight_sum_ += weight;
    weighted_radius_sum_ += weight * node.radius;
    if (may_hold_hit(node)) {
      queue_.prefetch_node(node.index);
      buffers_->prefetched_groups.push_back(node);
    } else {
      buffers_->deferred_groups.push_back(node);
      min_deferring_gain_ = std::min(min_deferring_gain_, high_gain_);
    }
  }
}

inline bool GraphSearch::may_hold_hit(const graph::ReachedNode& group) const {
  const float weight = group.distance <= group_beam_.back() ? 1 : high_gain_;
  return group.distance - weight * group.radius < limits_.bound ||
         group.distance - group.radius < match_distance_;
}

bool GraphSearch::select_deferred_groups() {
  if (high_gain_ <= min_deferring_gain_) return false;
  min_deferring_gain_ = high_gain_;
  std::erase_if(buffers_->deferred_groups, [&](const graph::ReachedNode& group) {
    if (!may_hold_hit(group)) return false;
    queue_.prefetch_node(group.index);
    buffers_->prefetched_groups.push_back(group);
    return true;
  });
  return !buffers_->prefetched_groups.empty();
}

bool GraphSearch::add_unlinked_nodes() {
  if (unlinked_begin_ == unlinked_end_) return false;
  const std::uint32_t end = std::min(unlinked_end_, unlinked_begin_ + kUnlinkedNodesPerScan);
  walk_->scan_added_nodes(std::exchange(unlinked_begin_, end), end);
  return true;
}

void GraphSearch::open_group(const graph::ReachedNode& group) {
  const float distance = queue_.add_node(group.index, group.distance);
  const float gain = std::min((group.distance - distance) / group.radius, 1.0F);
  ++gain_counts_[static_cast<std::size_t>(std::max(gain, 0.0F) * (kGainBinCount - 1))];
  ++opened_group_count_;
  gain_sum_ += gain;
  max_gain_ = std::max(max_gain_, gain);
  add_near_node({group.index, distance, gain, group.edge_length, true});
}

inline void GraphSearch::add_near_node(const OpenedNode& node) {
  if (node.distance <= limits_.bound * (1 + get_near_margin()))
    buffers_->near_nodes.push_back(node);
}

float GraphSearch::get_near_margin() const {
  return is_secondary_ ? std::max(margin_, kMinSecondaryNearMargin) : margin_;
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
  CountedVector<OpenedNode>& nodes = buffers_->near_nodes;
  const auto rank = static_cast<std::size_t>(kFullMarginNodeCount) - 1;
  if (nodes.size() <= rank) return 0;
  std::ranges::nth_element(nodes, nodes.begin() + rank, {}, &OpenedNode::distance);
  const float excess = nodes[rank].distance / limits_.bound - 1;
  return std::max(std::min(excess + kUnextendedMargin, 2 * (get_near_margin() - excess)), 0.0F);
}

void GraphSearch::update_weights() {
  const float bound = matcher_.get_distance_bound();
  margin_ = calibration_.get_margin(bound);
  high_gain_ = get_high_gain();
  limits_ = {.bound = bound, .margin = margin_};
  if (std::isfinite(bound)) {
    CountedVector<OpenedNode>& nodes = buffers_->near_nodes;
    // Neither loop has a branch, which could not be predicted.
    const float near_distance = bound * (1 + get_near_margin());
    std::size_t near_count = 0;
    for (const OpenedNode node : nodes) {
      nodes[near_count] = node;
      near_count += node.distance <= near_distance ? 1 : 0;
    }
    nodes.resize(near_count);
    int inner_count = 0;
    int total_inner_count = 0;
    const std::vector<index::Hit>& hits = matcher_.get_collector().get_hits();
    const float median_distance =
        hits.empty() ? 0 : matcher_.get_max_distance(hits[hits.size() / 2].score);
    int nearer_count = 0;
    int group_count = 0;
    float long_edge_length = 0;
    float gain_sum = 0;
    float max_gain = 0;
    for (const OpenedNode& node : nodes) {
      const auto is_counted = static_cast<int>(node.edge_length > kMinCountedEdgeLength * bound);
      const auto is_inner = static_cast<int>(node.distance <= bound);
      inner_count += is_counted & is_inner;
      total_inner_count += is_inner;
      nearer_count += is_counted & static_cast<int>(node.distance <= median_distance);
      group_count += static_cast<int>(node.is_group);
      // The nodes of a large tight cluster must not decide how far the walk goes around the others.
      long_edge_length = std::max(
          long_edge_length, std::bit_cast<float>(std::bit_cast<int>(node.edge_length) & -is_inner));
      gain_sum += node.gain;
      max_gain = std::max(max_gain, node.gain);
    }
    limits_.long_edge_length = long_edge_length;
    // The largest gain is often that of the query's own photo, and says nothing about the others.
    limits_.radius_weight =
        std::max(gain_sum - max_gain, 0.0F) / std::max(group_count - 1.0F, kMinGainCount);
    limits_.margin = reduce_margin(margin_, inner_count, nearer_count);
    if (total_inner_count < kFullMarginNodeCount) limits_.margin += compute_shared_bound_margin();
  }
}

// A hit is missed if no expanded node has an edge to it. Edges are mostly mutual, so the number of
// expanded neighbors of the hits that were found predicts that, on every data set alike. It is low
// for a query unlike the calibration's samples, such as one at the center of a cluster.
bool GraphSearch::extend_walk() {
  CountedVector<OpenedNode>& nodes = buffers_->near_nodes;
  const float min_count = kMinExpandedNeighborCount * std::min(effort_, 1.0F);
  if (expanded_distance_ > 0 || min_count < kMinCheckedNeighborCount || limits_.bound == INFINITY)
    return false;
  const std::size_t inner_count =
      std::partition(nodes.begin(), nodes.end(),
                     [&](const OpenedNode& node) { return node.distance <= limits_.bound; }) -
      nodes.begin();
  if (inner_count < kMinSampledHitCount) return false;
  const std::size_t sample_count = std::min(inner_count, kMaxSampledHitCount);
  const graph::Layer& layer = matcher_.get_data().get_bottom_layer();
  std::array<std::uint32_t, kMaxSampledHitCount * graph::kMaxDegree> neighbors;
  std::size_t count = 0;
  float min_edge_length = limits_.bound;
  for (std::size_t sample = 0; sample < sample_count; ++sample) {
    const OpenedNode& node = nodes[inner_count - 1 - sample * inner_count / sample_count];
    const std::uint32_t index = node.index;
    min_edge_length = std::min(min_edge_length, node.edge_length);
    for (const std::uint32_t neighbor : layer.edges[index].load_slots()) {
      neighbors[count] = neighbor;
      count += neighbor != index && neighbor < layer.nodes.size() ? 1 : 0;
    }
  }
  const auto rank = static_cast<std::size_t>(min_count * sample_count);
  if (count <= rank) return false;
  std::array<float, neighbors.size()> cosines;
  cosines.fill(-INFINITY);
  simd::gather_cosines(matcher_.get_components(), layer.vectors.data(), {neighbors.data(), count},
                       cosines.data());
  const auto has_enough_neighbors = [&](float distance) {
    const float min_cosine = graph::convert_to_cosine(distance);
    std::uint32_t nearer_count = 0;
    for (const float cosine : cosines) nearer_count += cosine > min_cosine ? 1 : 0;
    return nearer_count > rank;
  };
  float distance = limits_.bound + limits_.margin * min_edge_length;
  float step = limits_.bound * (1 + kMaxExtension) - distance;
  if (step <= 0 || has_enough_neighbors(distance)) return false;
  // Counting has no branch, so a bisection is faster than a selection.
  for (int iteration = 0; iteration < kBisectionStepCount; ++iteration) {
    step /= 2;
    distance += has_enough_neighbors(distance + step) ? 0 : step;
  }
  expanded_distance_ = distance;
  update_limits();
  return run_step() || walk_->resume_search();
}

void GraphSearch::update_limits() {
  const float bound = matcher_.get_distance_bound();
  const float max_radius = graph::decode_length(matcher_.get_data().get_bottom_layer().max_radius);
  limits_.bound = bound;
  limits_.expanded_distance = std::min(expanded_distance_, bound * (1 + kMaxExtension));
  limits_.follows_nearest_node = !is_secondary_ || (bound > calibration_.near_distance &&
                                                    walk_->get_hop_count() < kMaxFollowingHopCount);
  // The largest radii are usually outliers.
  limits_.max_radius =
      group_beam_.back() == INFINITY
          ? max_radius
          : std::min(max_reached_radius_,
                     kLargeRadiusFactor * weighted_radius_sum_ / radius_weight_sum_);
  limits_.reached_distance = std::max(bound + high_gain_ * limits_.max_radius,
                                      std::min(bound + max_radius, group_beam_.back()));
  walk_->set_limits(limits_);
}

}  // namespace kestrel::hot

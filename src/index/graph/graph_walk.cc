#include "index/graph/graph_walk.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace kestrel::graph {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();
// A layer of up to this many nodes is scanned, and the layers above it are not used.
constexpr std::size_t kMaxScannedLayerSize = 256;
constexpr std::size_t kUpperBeamWidth = 2;
// A step expands this fraction of the layer's expanded nodes, within the two limits.
constexpr std::size_t kMinBatchSize = 4;
constexpr std::size_t kMaxBatchSize = 32;
constexpr std::size_t kHopsPerBatchSize = 5;
// A layer's stages overlap once it has expanded this many nodes.
constexpr std::size_t kMinPipelinedHopCount = 16;
// A node that is only reached costs this fraction of one that is expanded.
constexpr std::size_t kReachedNodesPerHop = 4;
constexpr std::size_t kMaxUpperHopCount = 2048;
// From this many hops on, an unread edge length counts as at most a multiple of the mean.
constexpr std::size_t kMinEdgeSampleCount = 256;
constexpr float kLongEdgeFactor = 1.15F;
constexpr std::array<float, 256> kLengths = [] {
  std::array<float, 256> lengths{};
  for (std::size_t code = 0; code < lengths.size(); ++code) lengths[code] = decode_length(code);
  return lengths;
}();
// Clearing one word of a bitmap takes as long as clearing the bits of this many nodes in sequence.
constexpr std::size_t kNodesPerClearedWord = 64;
// An edge length counts up to these multiples of the bound, so a far node is rejected unread.
constexpr float kMaxBottomEdgeLength = 1;
constexpr float kMaxUpperEdgeLength = 1.5F;
// A node from the layer above may be several edges away from the best node of its cluster.
constexpr std::uint32_t kEntryFlag = 1U << 31;
constexpr float kEntryLengthFactor = 2.5F;
// The centroids of many overlapping groups are nearer to each other than their members are. So an
// edge length counts as at least this multiple of the radius.
constexpr float kDiameterFactor = 2;
// Nodes are queued up to this multiple of the distance of the nearest one that was left out, and
// of the farthest one that the limits accept.
constexpr float kQueuedDistanceFactor = 1.1F;
constexpr float kLimitSlackFactor = 1.005F;

}  // namespace

void GraphWalk::start_search(const SearchGraph& graph, std::size_t bottom_index,
                             const simd::Int16Query& query, std::size_t beam_width,
                             const WalkLimits& limits) {
  query_ = query;
  limits_ = limits;
  distance_count_ = scanned_count_ = reached_count_ = hop_count_ = 0;
  nearest_distance_ = kInfinity;
  kernels_ = &simd::get_walk_kernels();
  clear_visited_nodes();
  bottom_ = &states_[bottom_index];
  std::uint32_t linked_count = 0;
  std::size_t word_count = 0;
  for (std::size_t level = bottom_index;; ++level) {
    top_ = &states_[level];
    top_->layer = &graph.layers[level];
    linked_count = top_->layer->linked_count;
    top_->node_count = top_->layer->nodes.size();
    linked_count = std::min(linked_count, top_->node_count);
    word_count += top_->get_word_count();
    top_->min_queued_cosine = kInfinity;
    top_->max_unqueued_cosine = simd::kTakenCosine;
    top_->squared_length_sum = std::numeric_limits<float>::min();
    top_->cubed_length_sum = 0;
    top_->queue.clear();
    top_->expanded.clear();
    top_->deferred.clear();
    top_->beam.assign(level == bottom_index ? beam_width : kUpperBeamWidth, kInfinity);
    if (level + 1 == kLayerCount || linked_count <= kMaxScannedLayerSize ||
        !graph.layers[level + 1].has_linked_nodes()) {
      break;
    }
  }
  if (visited_words_.size() < word_count)
    visited_words_ = CountedVector<std::uint32_t>(word_count + word_count / 8);
  std::uint32_t* words = visited_words_.data();
  for (LayerState* state = bottom_; state <= top_; ++state)
    state->visited_words = std::exchange(words, words + state->get_word_count());
  scan_layer(*top_, linked_count);
  is_descending_ = true;
  expand_upper_layers(kMaxUpperHopCount);
  is_descending_ = false;
}

void GraphWalk::clear_visited_nodes() {
  for (LayerState& state : states_) {
    std::uint32_t* const words = state.visited_words;
    if (state.visited_count > state.node_count / kNodesPerClearedWord) {
      std::fill_n(words, state.get_word_count(), 0);
    } else {
#pragma GCC unroll 8
      for (const std::uint32_t index :
           std::span(state.visited.indexes).first(state.visited_count)) {
        words[index / 32] = 0;
      }
    }
    state.visited_count = state.scored_count = 0;
  }
}

inline void GraphWalk::ScoredNodes::reserve_slots(std::size_t count) {
  if (indexes.size() >= count + simd::kWalkPadding) [[likely]]
    return;
  indexes.resize(2 * count + simd::kWalkPadding);
  cosines.resize(indexes.size());
}

// Requires that every slot is scored.
inline bool GraphWalk::LayerState::add_visited_node(std::uint32_t index, float cosine) {
  const std::uint32_t bit = 1U << index % 32;
  if ((visited_words[index / 32] & bit) != 0) return false;
  visited_words[index / 32] |= bit;
  visited.reserve_slots(visited_count + 1);
  visited.indexes[visited_count] = index;
  visited.cosines[visited_count] = cosine;
  scored_count = ++visited_count;
  return true;
}

void GraphWalk::scan_layer(LayerState& state, std::uint32_t slot_count) {
  score_all_slots(state);
  const std::uint32_t first_slot = state.visited_count;
  const float min_cosine = convert_to_cosine(get_max_distance(state));
  std::array<float, kMaxScannedLayerSize> cosines;
  for (std::uint32_t begin = 0; begin < slot_count; begin += cosines.size()) {
    const std::size_t count = std::min<std::size_t>(cosines.size(), slot_count - begin);
    state.layer->compute_cosines(query_, begin, {cosines.data(), count});
    scanned_count_ += count;
    for (std::uint32_t offset = 0; offset < count; ++offset) {
      if (cosines[offset] >= min_cosine) state.add_visited_node(begin + offset, cosines[offset]);
    }
  }
  queue_slots(state, first_slot);
}

void GraphWalk::scan_added_nodes(std::uint32_t begin, std::uint32_t end) {
  LayerState& state = *bottom_;
  score_all_slots(state);
  const std::uint32_t first_slot = state.visited_count;
  const float min_cosine = convert_to_cosine(get_max_distance(state));
  std::array<float, kMaxScannedLayerSize> cosines;
  for (; begin < end; begin += cosines.size()) {
    const std::span indexes(&state.layer->added_indexes[begin],
                            std::min<std::size_t>(cosines.size(), end - begin));
    simd::gather_cosines(query_, state.layer->vectors.data(), indexes, cosines.data());
    scanned_count_ += indexes.size();
    for (std::size_t rank = 0; rank < indexes.size(); ++rank) {
      if (cosines[rank] >= min_cosine && indexes[rank] < state.node_count)
        state.add_visited_node(indexes[rank], cosines[rank]);
    }
  }
  queue_slots(state, first_slot);
}

bool GraphWalk::expand_upper_layers(std::size_t max_hop_count) {
  bool has_expanded_nodes = false;
  for (LayerState* state = top_; state != bottom_; --state) {
    has_expanded_nodes |= expand_upper_layer(*state, max_hop_count);
  }
  return has_expanded_nodes;
}

bool GraphWalk::expand_upper_layer(LayerState& state, std::size_t max_hop_count) {
  LayerState& lower = *(&state - 1);
  const std::size_t previous_count = state.expanded.size();
  expand_deferred_nodes(state);
  while (run_layer_step(state) && state.expanded.size() - previous_count < max_hop_count) {
  }
  score_all_slots(lower);
  for (const ReachedNode& node : std::span(state.expanded).subspan(previous_count)) {
    const std::uint32_t index = state.layer->nodes[node.index].payload;
    if (index >= lower.node_count || !lower.add_visited_node(index, simd::kTakenCosine)) continue;
    const std::uint32_t slot = lower.queue.get_slot_count();
    lower.queued.reserve_slots(slot + 1);
    lower.queued.indexes[slot] = index | kEntryFlag;
    lower.queued.cosines[slot] = convert_to_cosine(node.distance);
    lower.queue.push_slots({&lower.queued.cosines[slot], 1});
  }
  return state.expanded.size() > previous_count;
}

inline GraphWalk::ExpansionRule GraphWalk::make_rule(const LayerState& state) const {
  const float bound = std::max(limits_.bound, limits_.follows_nearest_node ? nearest_distance_ : 0);
  if (is_descending_ || bound == kInfinity) {
    const float limit = is_descending_ ? 0 : kInfinity;
    return {.bound = limit, .max_distance = limit};
  }
  const float max_edge_length =
      bound * (&state == bottom_ ? kMaxBottomEdgeLength : kMaxUpperEdgeLength);
  // A far query has a bound much longer than any edge.
  const float likely_edge_length =
      state.expanded.size() < kMinEdgeSampleCount
          ? max_edge_length
          : std::min(max_edge_length,
                     std::max({kLongEdgeFactor * state.cubed_length_sum / state.squared_length_sum,
                               kDiameterFactor * limits_.max_radius, limits_.long_edge_length}));
  const float expanded_distance = &state == bottom_ ? limits_.expanded_distance : 0;
  return {bound,
          limits_.margin,
          limits_.radius_weight,
          max_edge_length,
          expanded_distance,
          std::max(expanded_distance, bound + limits_.radius_weight * limits_.max_radius +
                                          limits_.margin * likely_edge_length)};
}

inline float GraphWalk::ExpansionRule::get_distance_limit(float radius, float edge_length) const {
  const float length = std::min(std::max(edge_length, kDiameterFactor * radius), max_edge_length);
  return std::max(expanded_distance, bound + radius_weight * radius + margin * length);
}

float GraphWalk::get_max_distance(const LayerState& state) const {
  return std::max({make_rule(state).max_distance, state.beam.back(),
                   &state == bottom_ ? limits_.reached_distance : 0});
}

float GraphWalk::estimate_hop_distance(const LayerState& state) const {
  const ExpansionRule rule = make_rule(state);
  const float edge_length = state.cubed_length_sum / state.squared_length_sum;
  return std::max(state.beam.back(), rule.get_distance_limit(limits_.max_radius, edge_length));
}

bool GraphWalk::run_layer_step(LayerState& state) {
  static_assert(kMaxSelectedCount >= kMaxBatchSize * kReachedNodesPerHop);
  const std::size_t hop_count = state.expanded.size();
  step_reached_count_ = 0;
  const std::size_t selected_count = select_nodes(
      state, is_descending_
                 ? kUpperBeamWidth
                 : std::clamp(hop_count / kHopsPerBatchSize, kMinBatchSize, kMaxBatchSize));
  prefetches_.issue_prefetches();
  if (selected_count == 0 && state.scored_count == state.visited_count) return false;
  score_prefetched_slots(state);
  reach_nodes(state, selected_count);
  prefetch_first_slots(state);
  if (hop_count < kMinPipelinedHopCount || is_descending_) score_prefetched_slots(state);
  return true;
}

std::size_t GraphWalk::select_nodes(LayerState& state, std::size_t hop_count) {
  const float max_distance = get_max_distance(state);
  const float min_cosine = std::max(convert_to_cosine(max_distance), -1.0F);
  const float lowest_queued_cosine =
      std::max(convert_to_cosine(kLimitSlackFactor * max_distance), -1.0F);
  state.min_queued_cosine = std::max(state.min_queued_cosine, lowest_queued_cosine);
  const Node* const nodes = state.layer->nodes.data();
  const EdgeList* const edges = state.layer->edges.data();
  std::uint32_t max_bucket =
      BucketQueue::get_bucket(std::max(min_cosine, state.max_unqueued_cosine));
  const float min_hop_cosine = convert_to_cosine(estimate_hop_distance(state));
  float max_cosine = -1;
  std::size_t count = 0;
  for (std::size_t cost = 0; cost < hop_count * kReachedNodesPerHop;) {
    const std::uint32_t slot = state.queue.pop_slot(max_bucket);
    if (slot == BucketQueue::kNoSlot) {
      if (state.max_unqueued_cosine < min_cosine) break;
      state.min_queued_cosine = std::clamp(
          1 - kQueuedDistanceFactor * kQueuedDistanceFactor * (1 - state.max_unqueued_cosine),
          lowest_queued_cosine, state.max_unqueued_cosine);
      state.max_unqueued_cosine = simd::kTakenCosine;
      queue_slots(state, 0);
      max_bucket = BucketQueue::get_bucket(std::max(min_cosine, state.max_unqueued_cosine));
      continue;
    }
    const std::uint32_t tagged_index = state.queued.indexes[slot];
    const std::uint32_t index = tagged_index & ~kEntryFlag;
    const float cosine = state.queued.cosines[slot];
    selected_[count++] = {tagged_index, cosine};
    prefetches_.add_address(nodes + index);
    if (cosine > min_hop_cosine) edges[index].prefetch_slots(prefetches_);
    cost += cosine > min_hop_cosine ? kReachedNodesPerHop : 1;
    max_cosine = std::max(max_cosine, cosine);
  }
  if (count > 0) nearest_distance_ = std::min(nearest_distance_, convert_to_length(max_cosine));
  return count;
}

void GraphWalk::reach_nodes(LayerState& state, std::size_t count) {
  const ExpansionRule rule = make_rule(state);
  const Node* const nodes = state.layer->nodes.data();
  const std::size_t previous_count = state.expanded.size();
  float squared_length_sum = state.squared_length_sum;
  float cubed_length_sum = state.cubed_length_sum;
  for (std::size_t rank = 0; rank < count; ++rank) {
    const auto [tagged_index, cosine] = selected_[rank];
    const std::uint32_t index = tagged_index & ~kEntryFlag;
    const float length = kLengths[nodes[index].edge_length.load(std::memory_order_relaxed)];
    squared_length_sum += length * length;
    cubed_length_sum += length * length * length;
    reached_[rank] = {index, convert_to_length(cosine), kLengths[nodes[index].radius],
                      tagged_index == index ? length : kEntryLengthFactor * length};
  }
  state.squared_length_sum = squared_length_sum;
  state.cubed_length_sum = cubed_length_sum;
  // The lists are written without a branch, which could not be predicted.
  std::array<ReachedNode, kMaxSelectedCount> accepted;
  std::array<ReachedNode, kMaxSelectedCount> rejected;
  std::size_t accepted_count = 0;
  for (std::size_t rank = 0; rank < count; ++rank) {
    const ReachedNode& node = reached_[rank];
    accepted[accepted_count] = rejected[rank - accepted_count] = node;
    if (node.distance < state.beam.back()) {
      add_to_beam(state.beam, node.distance);
      ++accepted_count;
    } else {
      accepted_count += rule.accepts_node(node) ? 1 : 0;
    }
  }
  state.expanded.insert(state.expanded.end(), accepted.begin(), accepted.begin() + accepted_count);
  state.deferred.insert(state.deferred.end(), rejected.begin(),
                        rejected.begin() + (count - accepted_count));
  step_reached_count_ = count;
  reached_count_ += count;
  visit_neighbors(state, previous_count);
}

bool GraphWalk::expand_deferred_nodes(LayerState& state) {
  const ExpansionRule rule = make_rule(state);
  const std::size_t previous_count = state.expanded.size();
  std::erase_if(state.deferred, [&](const ReachedNode& node) {
    if (!rule.accepts_node(node)) return false;
    state.layer->edges[node.index].prefetch_slots(prefetches_);
    state.expanded.push_back(node);
    return true;
  });
  if (state.expanded.size() == previous_count) return false;
  prefetches_.issue_prefetches();
  visit_neighbors(state, previous_count);
  score_all_slots(state);
  return true;
}

void GraphWalk::visit_neighbors(LayerState& state, std::size_t begin) {
  hop_count_ += state.expanded.size() - begin;
  std::array<std::uint32_t, simd::kMaxOwnerCount> owners;
  for (; begin < state.expanded.size(); begin += owners.size()) {
    const std::size_t count = std::min(owners.size(), state.expanded.size() - begin);
    for (std::size_t rank = 0; rank < count; ++rank)
      owners[rank] = state.expanded[begin + rank].index;
    state.visited.reserve_slots(state.visited_count + count * kMaxDegree);
    state.visited_count +=
        kernels_->visit_edges(state.layer->edges.data(), owners.data(), count, state.node_count,
                              state.visited_words, &state.visited.indexes[state.visited_count]);
  }
  // A target may be a slot that was reused during the search. This acquire load matches add_node.
  std::ignore = state.layer->added_indexes.size();
}

[[gnu::always_inline]] inline void GraphWalk::prefetch_first_slots(const LayerState& state) {
  const simd::Int8Vector* const vectors = state.layer->vectors.data();
  const std::uint32_t* const indexes = state.visited.indexes.data();
  const std::size_t end =
      std::min<std::size_t>(state.visited_count, state.scored_count + simd::kPrefetchedRowCount);
  for (std::size_t slot = state.scored_count; slot < end; ++slot) {
    __builtin_prefetch(vectors + indexes[slot]);
  }
}

void GraphWalk::score_prefetched_slots(LayerState& state) {
  if (state.scored_count == state.visited_count) return;
  const std::uint32_t begin = std::exchange(state.scored_count, state.visited_count);
  const std::uint32_t count = state.visited_count - begin;
  std::uint32_t* const indexes = &state.visited.indexes[begin];
  std::fill_n(indexes + count, simd::kWalkPadding, indexes[0]);
  kernels_->score_rows(query_, state.layer->vectors.data(), indexes, count,
                       &state.visited.cosines[begin]);
  distance_count_ += count;
  queue_slots(state, begin);
}

void GraphWalk::score_all_slots(LayerState& state) {
  prefetch_first_slots(state);
  score_prefetched_slots(state);
}

void GraphWalk::queue_slots(LayerState& state, std::uint32_t begin) {
  if (begin == state.scored_count) return;
  const std::uint32_t slot = state.queue.get_slot_count();
  state.queued.reserve_slots(slot + state.scored_count - begin);
  const simd::TakenCosines taken = kernels_->take_cosines(
      &state.visited.cosines[begin], &state.visited.indexes[begin], state.scored_count - begin,
      state.min_queued_cosine, &state.queued.cosines[slot], &state.queued.indexes[slot]);
  state.queue.push_slots({&state.queued.cosines[slot], taken.count});
  state.max_unqueued_cosine = std::max(state.max_unqueued_cosine, taken.max_remaining);
}

bool GraphWalk::run_step() { return run_layer_step(*bottom_); }

bool GraphWalk::resume_search() {
  return expand_deferred_nodes(*bottom_) || expand_upper_layers(kMaxUpperHopCount);
}

void GraphWalk::run_steps(std::size_t max_hop_count) {
  while (hop_count_ < max_hop_count && (run_step() || resume_search())) {
  }
}

}  // namespace kestrel::graph

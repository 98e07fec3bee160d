#include "index/graph/graph_walk.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace kestrel::graph {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();
// A layer of up to this many nodes is scanned, and the layers above it are not used.
constexpr std::size_t kMaxScannedLayerSize = 256;
constexpr std::size_t kUpperBeamWidth = 2;
constexpr std::size_t kMinNodesPerRound = 6;
// A long search expands this fraction of its expanded nodes per round, which keeps the total cost
// of filtering the frontier near linear.
constexpr std::size_t kRoundGrowthDivisor = 2;
constexpr std::size_t kMaxNodesPerRound = 2048;
// An edge length counts up to these multiples of the bound, so a far node is rejected unread.
constexpr float kMaxBottomEdgeLength = 1;
constexpr float kMaxUpperEdgeLength = 1.5F;
// A node from the layer above may be several edges away from the best node of its cluster.
constexpr float kEntryLengthFactor = 2.5F;
// The centroids of many overlapping groups are nearer to each other than their members are. So an
// edge length counts as at least this multiple of the radius.
constexpr float kDiameterFactor = 2;
// Beyond this many distances, RecentNodeSet forgets too many nodes.
constexpr std::size_t kMinLongDistanceCount = 4096;

template <typename T>
void reserve_buffer(std::vector<T>& buffer, std::size_t size) {
  if (buffer.size() < size) [[unlikely]]
    buffer.resize(2 * size);
}

// Moves the `count` nearest nodes to the end. A quickselect without data-dependent branches in its
// partition loop. Nodes are distinct, so it needs no handling of equal ones.
void move_nearest_to_end(std::span<ScoredNode> nodes, std::size_t count) {
  while (count > 0 && count < nodes.size()) {
    // The nearest of this many nodes has an expected rank of about 2 * count.
    const std::size_t sample_count = 1 + nodes.size() / (2 * count + 2);
    const auto sample = nodes.subspan((nodes.size() - sample_count) / 2, sample_count);
    std::swap(*std::min_element(sample.begin(), sample.end()), nodes.front());
    const ScoredNode pivot = nodes.front();
    std::size_t boundary = nodes.size() - 1;
    for (std::size_t index = boundary; index > 0; --index) {
      const ScoredNode node = nodes[index];
      nodes[index] = nodes[boundary];
      nodes[boundary] = node;
      boundary -= node < pivot;
    }
    std::swap(nodes.front(), nodes[boundary]);
    if (const std::size_t near_count = nodes.size() - boundary; near_count <= count) {
      count -= near_count;
      nodes = nodes.first(boundary);
    } else {
      nodes = nodes.subspan(boundary + 1);
    }
  }
}

using Floats [[gnu::vector_size(16)]] = float;
constexpr std::size_t kLaneCount = 4;

struct FrontierLanes {
  Floats distances;
  Floats radii;
  Floats edge_lengths;
};

FrontierLanes transpose_nodes(const FrontierNode* nodes) {
  const auto load_node = [&](std::size_t lane) { return std::bit_cast<Floats>(nodes[lane]); };
  const Floats first_low = __builtin_shufflevector(load_node(0), load_node(1), 0, 4, 1, 5);
  const Floats first_high = __builtin_shufflevector(load_node(0), load_node(1), 2, 6, 3, 7);
  const Floats last_low = __builtin_shufflevector(load_node(2), load_node(3), 0, 4, 1, 5);
  const Floats last_high = __builtin_shufflevector(load_node(2), load_node(3), 2, 6, 3, 7);
  return {__builtin_shufflevector(first_low, last_low, 2, 3, 6, 7),
          __builtin_shufflevector(first_high, last_high, 0, 1, 4, 5),
          __builtin_shufflevector(first_high, last_high, 2, 3, 6, 7)};
}

// Fails every comparison, so the next pass over the frontier removes it.
constexpr FrontierNode kRemovedNode = {.distance = kInfinity};

void add_to_beam(std::span<float> beam, float distance) {
  if (distance >= beam.back()) return;
  for (std::size_t rank = beam.size() - 1; rank > 0; --rank) {
    beam[rank] = std::min(beam[rank], std::max(beam[rank - 1], distance));
  }
  beam[0] = std::min(beam[0], distance);
}

}  // namespace

GraphWalk& GraphWalk::get_thread_instance() {
  thread_local GraphWalk instance;
  return instance;
}

void GraphWalk::start_search(const SearchGraph& graph, std::size_t bottom_index,
                             const simd::Int16Query& query, std::size_t beam_width,
                             const WalkLimits& limits) {
  query_ = query;
  limits_ = limits;
  distance_count_ = scanned_count_ = hop_count_ = visited_count_ = 0;
  nearest_distance_ = kInfinity;
  max_radius_ = decode_length(graph.layers[0].max_radius);
  group_beam_.fill(kInfinity);
  bottom_ = &states_[bottom_index];
  std::uint32_t linked_count = 0;
  for (std::size_t level = bottom_index;; ++level) {
    top_ = &states_[level];
    top_->layer = &graph.layers[level];
    linked_count = top_->layer->linked_count;
    top_->node_count = top_->layer->nodes.size();
    top_->visited.clear();
    top_->known.clear();
    top_->frontier_size = 0;
    top_->expanded.clear();
    top_->beam.assign(level == bottom_index ? beam_width : kUpperBeamWidth, kInfinity);
    if (level + 1 == kLayerCount || linked_count <= kMaxScannedLayerSize ||
        graph.layers[level + 1].linked_count == 0) {
      break;
    }
  }
  scan_range(*top_, 0, linked_count);
  for (LayerState* state = top_; state != bottom_; --state) {
    expand_upper_layer(*state, true, kMaxNodesPerRound);
  }
}

void GraphWalk::scan_upper_layer(std::size_t layer_index) {
  LayerState& state = states_[layer_index];
  if (&state > bottom_ && &state < top_) scan_range(state, 0, state.node_count);
}

void GraphWalk::scan_range(LayerState& state, std::uint32_t begin, std::uint32_t end) {
  std::array<float, kMaxScannedLayerSize> cosines;
  scanned_count_ += end - begin;
  for (; begin < end; begin += cosines.size()) {
    const std::size_t count = std::min<std::size_t>(cosines.size(), end - begin);
    simd::compute_cosines(query_, &state.layer->vectors[begin], sizeof(simd::Int8Vector), count,
                          cosines.data());
    const float min_cosine = convert_to_cosine(get_max_distance(state));
    for (std::uint32_t offset = 0; offset < count; ++offset) {
      if (cosines[offset] < min_cosine || !state.known.insert(begin + offset)) continue;
      state.visited.insert(begin + offset);
      add_to_frontier(state, begin + offset, convert_to_length(cosines[offset]), 1);
    }
  }
}

bool GraphWalk::expand_upper_layers(std::size_t max_hop_count) {
  bool has_expanded_nodes = false;
  for (LayerState* state = top_; state != bottom_; --state) {
    has_expanded_nodes |= expand_upper_layer(*state, false, max_hop_count);
  }
  return has_expanded_nodes;
}

bool GraphWalk::expand_upper_layer(LayerState& state, bool is_beam_only,
                                   std::size_t max_hop_count) {
  LayerState& lower = *(&state - 1);
  const std::size_t previous_count = state.expanded.size();
  for (std::span<const FrontierNode> nodes;
       !(nodes = take_nearest_nodes(state, is_beam_only)).empty();) {
    for (const FrontierNode& node : nodes) {
      __builtin_prefetch(&lower.layer->nodes[state.layer->nodes[node.index].payload]);
    }
    visit_neighbors(state, nodes);
    score_visited_nodes(state);
    admit_visited_nodes(state);
    if (state.expanded.size() - previous_count >= max_hop_count) break;
  }
  for (const FrontierNode& node : std::span(state.expanded).subspan(previous_count)) {
    const std::uint32_t index = state.layer->nodes[node.index].payload;
    lower.visited.insert(index);
    if (lower.known.insert(index)) add_to_frontier(lower, index, node.distance, kEntryLengthFactor);
  }
  return state.expanded.size() > previous_count;
}

float GraphWalk::get_max_edge_length(const LayerState& state) const {
  return get_bound() * (&state == bottom_ ? kMaxBottomEdgeLength : kMaxUpperEdgeLength);
}

float GraphWalk::get_max_distance(const LayerState& state) const {
  const float bound = get_bound();
  if (bound == kInfinity) return bound;
  const float edge_margin = limits_.margin * get_max_edge_length(state);
  return std::max({state.beam.back(), bound + limits_.radius_weight * max_radius_ + edge_margin,
                   bound + limits_.retained_radius_weight * max_radius_,
                   std::min(bound + max_radius_, group_beam_.back())});
}

std::span<ScoredNode> GraphWalk::filter_frontier(LayerState& state, bool is_beam_only) {
  const WalkLimits limits = limits_;
  const float bound = get_bound();
  const float expansion_bound = is_beam_only ? -kInfinity : bound;
  const Floats max_edge_lengths = Floats{} + get_max_edge_length(state);
  const float beam_distance = state.beam.back();
  const float group_distance = group_beam_.back();
  const std::size_t size = state.frontier_size;
  reserve_buffer(eligible_, size + kLaneCount);
  reserve_buffer(state.frontier, size + kLaneCount);
  FrontierNode* const frontier = state.frontier.data();
  ScoredNode* const eligible = eligible_.data();
  std::fill_n(frontier + size, kLaneCount, kRemovedNode);
  std::uint32_t retained_count = 0;
  std::uint32_t eligible_count = 0;
  for (std::size_t begin = 0; begin < size; begin += kLaneCount) {
    const auto [distances, radii, edge_lengths] = transpose_nodes(frontier + begin);
    Floats lengths =
        edge_lengths > kDiameterFactor * radii ? edge_lengths : kDiameterFactor * radii;
    lengths = lengths < max_edge_lengths ? lengths : max_edge_lengths;
    const Floats reaches = distances - limits.radius_weight * radii - limits.margin * lengths;
    // A lane is -1 for true.
    const auto is_eligible = (reaches < expansion_bound) | (distances < beam_distance);
    const auto is_retained = is_eligible | (reaches < bound) |
                             ((distances <= group_distance) & (radii > 0)) |
                             (distances - limits.retained_radius_weight * radii < bound);
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      eligible[eligible_count] = std::bit_cast<ScoredNode>(
          std::uint64_t{std::bit_cast<std::uint32_t>(frontier[begin + lane].distance)} << 32 |
          retained_count);
      eligible_count -= is_eligible[lane];
      frontier[retained_count] = frontier[begin + lane];
      retained_count -= is_retained[lane];
    }
  }
  state.frontier_size = retained_count;
  return {eligible, eligible_count};
}

std::span<const FrontierNode> GraphWalk::take_nearest_nodes(LayerState& state, bool is_beam_only) {
  const std::span<ScoredNode> eligible = filter_frontier(state, is_beam_only);
  const std::size_t count = std::min({eligible.size(), kMaxNodesPerRound,
                                      std::max(std::min(kMinNodesPerRound, state.beam.size()),
                                               state.expanded.size() / kRoundGrowthDivisor)});
  move_nearest_to_end(eligible, count);
  for (const ScoredNode slot : eligible.last(count)) {
    FrontierNode& node = state.frontier[slot.index];
    state.layer->edges[node.index].prefetch_slots();
    add_to_beam(state.beam, node.distance);
    state.expanded.push_back(std::exchange(node, kRemovedNode));
  }
  hop_count_ += count;
  return std::span(state.expanded).last(count);
}

void GraphWalk::visit_neighbors(LayerState& state, std::span<const FrontierNode> nodes) {
  reserve_buffer(visited_indexes_, nodes.size() * kMaxDegree + 1);
  std::uint32_t* last = visited_indexes_.data();
  const auto visit_all = [&, node_count = state.node_count](auto& visited) {
    const simd::Int8Vector* vectors = state.layer->vectors.data();
    const EdgeList* edges = state.layer->edges.data();
    for (const FrontierNode& node : nodes) {
      const std::uint32_t owner = node.index;
      const EdgeList::Slots slots = edges[owner].load_slots();
      const std::uint32_t* const first = last;
#pragma GCC unroll 32
      for (std::size_t slot = 0; slot < kMaxDegree; ++slot) {
        const std::uint32_t target = slots[slot] < node_count ? slots[slot] : owner;
        *last = target;
        last += visited.insert(target);
      }
      for (const std::uint32_t* index = first; index < last; ++index) {
        __builtin_prefetch(vectors + *index);
      }
    }
  };
  is_long_round_ = distance_count_ >= kMinLongDistanceCount;
  is_long_round_ ? visit_all(state.known) : visit_all(state.visited);
  visited_count_ = last - visited_indexes_.data();
}

void GraphWalk::score_visited_nodes(LayerState& state) {
  reserve_buffer(cosines_, visited_count_);
  simd::gather_cosines(query_, state.layer->vectors.data(),
                       {visited_indexes_.data(), visited_count_}, cosines_.data());
  distance_count_ += visited_count_;
  drop_far_nodes(state);
  for (const std::uint32_t index : std::span(visited_indexes_.data(), visited_count_)) {
    __builtin_prefetch(&state.layer->nodes[index]);
    state.known.prefetch_index(index);
  }
}

void GraphWalk::drop_far_nodes(const LayerState& state) {
  const float min_cosine = convert_to_cosine(get_max_distance(state));
  std::uint32_t* const indexes = visited_indexes_.data();
  float* const cosines = cosines_.data();
  const std::size_t count = visited_count_;
  std::size_t near_count = 0;
  for (std::size_t rank = 0; rank < count; ++rank) {
    const float cosine = cosines[rank];
    indexes[near_count] = indexes[rank];
    cosines[near_count] = cosine;
    near_count += cosine >= min_cosine;
  }
  visited_count_ = near_count;
}

void GraphWalk::admit_visited_nodes(LayerState& state) {
  const std::size_t count = std::exchange(visited_count_, 0);
  for (std::size_t rank = 0; rank < count; ++rank) {
    if (!is_long_round_ && !state.known.insert(visited_indexes_[rank])) [[unlikely]]
      continue;
    add_to_frontier(state, visited_indexes_[rank], convert_to_length(cosines_[rank]), 1);
  }
}

inline void GraphWalk::add_to_frontier(LayerState& state, std::uint32_t index, float distance,
                                       float length_factor) {
  const Node& node = state.layer->nodes[index];
  reserve_buffer(state.frontier, state.frontier_size + 1);
  state.frontier[state.frontier_size++] = {
      index, distance, decode_length(node.radius),
      length_factor * decode_length(node.edge_length.load(std::memory_order_relaxed))};
  nearest_distance_ = std::min(nearest_distance_, distance);
  if (node.radius != 0 && &state == bottom_) add_to_beam(group_beam_, distance);
}

std::span<const FrontierNode> GraphWalk::select_nodes() {
  // The caller may have tightened the limits since the nodes were scored.
  drop_far_nodes(*bottom_);
  admit_visited_nodes(*bottom_);
  while ((selected_ = take_nearest_nodes(*bottom_, false)).empty()) {
    if (!expand_upper_layers(kMaxNodesPerRound)) break;
  }
  return selected_;
}

void GraphWalk::prefetch_neighbors() { visit_neighbors(*bottom_, selected_); }

void GraphWalk::score_neighbors() { score_visited_nodes(*bottom_); }

void GraphWalk::run_rounds(std::size_t max_hop_count) {
  while (hop_count_ < max_hop_count && !select_nodes().empty()) {
    prefetch_neighbors();
    score_neighbors();
  }
}

}  // namespace kestrel::graph

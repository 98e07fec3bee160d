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
constexpr std::size_t kMinNodesPerRound = 4;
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

// Distances are never negative, so their bits order as their values do.
std::uint64_t get_sort_key(const FrontierNode& node) {
  return std::uint64_t{std::bit_cast<std::uint32_t>(node.distance)} << 32 | node.index;
}

// Moves the `count` nearest nodes to the end. A quickselect without data-dependent branches in its
// partition loop. Keys are distinct, so it needs no handling of equal ones.
void move_nearest_to_end(std::span<FrontierNode> nodes, std::size_t count) {
  while (count > 0 && count < nodes.size()) {
    // The nearest of this many nodes has an expected rank of about 2 * count.
    const std::size_t sample_count = 1 + nodes.size() / (2 * count + 2);
    const auto sample = nodes.subspan((nodes.size() - sample_count) / 2, sample_count);
    std::swap(*std::ranges::min_element(sample, {}, get_sort_key), nodes.front());
    const std::uint64_t pivot = get_sort_key(nodes.front());
    std::size_t boundary = nodes.size() - 1;
    for (std::size_t index = boundary; index > 0; --index) {
      const FrontierNode node = nodes[index];
      nodes[index] = nodes[boundary];
      nodes[boundary] = node;
      boundary -= get_sort_key(node) < pivot;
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
  distance_count_ = scanned_count_ = hop_count_ = unscored_count_ = 0;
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
  for (LayerState* state = top_; state != bottom_; --state) expand_upper_layer(*state, true);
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

bool GraphWalk::expand_upper_layer(LayerState& state, bool is_beam_only) {
  LayerState& lower = *(&state - 1);
  const std::size_t previous_count = state.expanded.size();
  for (std::span<const FrontierNode> nodes;
       !(nodes = take_nearest_nodes(state, is_beam_only)).empty();) {
    for (const FrontierNode& node : nodes) {
      __builtin_prefetch(&lower.layer->nodes[state.layer->nodes[node.index].payload]);
    }
    visit_neighbors(state, nodes);
    score_visited_nodes(state);
    // A long walk returns to its caller, who may end it.
    if (!is_beam_only && state.expanded.size() - previous_count >= kMaxNodesPerRound) break;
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

std::span<const FrontierNode> GraphWalk::take_nearest_nodes(LayerState& state, bool is_beam_only) {
  const WalkLimits limits = limits_;
  const float bound = get_bound();
  const float expansion_bound = is_beam_only ? -kInfinity : bound;
  const float max_edge_length = get_max_edge_length(state);
  const float beam_distance = state.beam.back();
  const float group_distance = group_beam_.back();
  reserve_buffer(eligible_, state.frontier_size + 1);
  FrontierNode* const frontier = state.frontier.data();
  FrontierNode* const eligible = eligible_.data();
  std::size_t retained_count = 0;
  std::size_t eligible_count = 0;
  for (const FrontierNode node : std::span(frontier, state.frontier_size)) {
    const float edge_margin =
        limits.margin *
        std::min(std::max(node.edge_length, kDiameterFactor * node.radius), max_edge_length);
    const float reach = node.distance - limits.radius_weight * node.radius - edge_margin;
    const bool is_eligible = (reach < expansion_bound) | (node.distance < beam_distance);
    const bool is_retained = (reach < bound) |
                             ((node.distance <= group_distance) & (node.radius > 0)) |
                             (node.distance - limits.retained_radius_weight * node.radius < bound);
    eligible[eligible_count] = node;
    eligible_count += is_eligible;
    frontier[retained_count] = node;
    retained_count += is_retained & !is_eligible;
  }
  const std::size_t count = std::min({eligible_count, kMaxNodesPerRound,
                                      std::max(std::min(kMinNodesPerRound, state.beam.size()),
                                               state.expanded.size() / kRoundGrowthDivisor)});
  move_nearest_to_end({eligible, eligible_count}, count);
  const std::span<const FrontierNode> selected(eligible + eligible_count - count, count);
  for (const FrontierNode& node : selected) state.layer->edges[node.index].prefetch_slots();
  std::copy_n(eligible, eligible_count - count, frontier + retained_count);
  state.frontier_size = retained_count + eligible_count - count;
  for (const FrontierNode& node : selected) add_to_beam(state.beam, node.distance);
  state.expanded.insert(state.expanded.end(), selected.begin(), selected.end());
  hop_count_ += count;
  return std::span(state.expanded).last(count);
}

void GraphWalk::visit_neighbors(LayerState& state, std::span<const FrontierNode> nodes) {
  reserve_buffer(unscored_, nodes.size() * kMaxDegree + 1);
  std::uint32_t* last = unscored_.data();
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
  unscored_count_ = last - unscored_.data();
}

void GraphWalk::score_visited_nodes(LayerState& state) {
  const std::size_t count = std::exchange(unscored_count_, 0);
  reserve_buffer(cosines_, count);
  std::uint32_t* const indexes = unscored_.data();
  float* const cosines = cosines_.data();
  simd::gather_cosines(query_, state.layer->vectors.data(), {indexes, count}, cosines);
  distance_count_ += count;
  const float min_cosine = convert_to_cosine(get_max_distance(state));
  std::size_t near_count = 0;
  for (std::size_t rank = 0; rank < count; ++rank) {
    const float cosine = cosines[rank];
    indexes[near_count] = indexes[rank];
    cosines[near_count] = cosine;
    near_count += cosine >= min_cosine;
  }
  for (const std::uint32_t index : std::span(indexes, near_count)) {
    __builtin_prefetch(&state.layer->nodes[index]);
    state.known.prefetch_index(index);
  }
  for (std::size_t rank = 0; rank < near_count; ++rank) {
    if (!is_long_round_ && !state.known.insert(indexes[rank])) [[unlikely]]
      continue;
    add_to_frontier(state, indexes[rank], convert_to_length(cosines[rank]), 1);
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
  while ((selected_ = take_nearest_nodes(*bottom_, false)).empty()) {
    bool has_expanded_nodes = false;
    for (LayerState* state = top_; state != bottom_; --state) {
      has_expanded_nodes |= expand_upper_layer(*state, false);
    }
    if (!has_expanded_nodes) break;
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

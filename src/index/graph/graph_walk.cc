#include "index/graph/graph_walk.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace kestrel::graph {
namespace {

// A layer of up to this many nodes is scanned, and the layers above it are not used.
constexpr std::size_t kMaxScannedLayerSize = 256;
constexpr std::size_t kUpperBeamWidth = 2;
constexpr std::size_t kMinNodesPerRound = 4;
// A long search expands this fraction of its expanded nodes per round, which keeps the total cost
// of filtering the frontier linear.
constexpr std::size_t kRoundGrowthDivisor = 2;

template <typename T>
void reserve_buffer(std::vector<T>& buffer, std::size_t size) {
  if (buffer.size() < size) [[unlikely]]
    buffer.resize(2 * size);
}

// Moves the `count` nearest nodes to the end. A quickselect without data-dependent branches in its
// partition loop. Nodes are nearly distinct, so it needs no handling of equal ones.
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

}  // namespace

GraphWalk& GraphWalk::get_thread_instance() {
  thread_local GraphWalk instance;
  return instance;
}

template <typename GetIndex>
void GraphWalk::visit_nodes(std::size_t count, GetIndex get_index) {
  reserve_buffer(unscored_, unscored_count_ + count);
  std::uint32_t* const first = unscored_.data() + unscored_count_;
  std::uint32_t* last = first;
  for (std::size_t rank = 0; rank < count; ++rank) {
    const std::uint32_t index = get_index(rank);
    *last = index;
    last += visited_.insert(index);
  }
  const simd::Int8Vector* vectors = layer_->vectors.data();
  for (const std::uint32_t index : std::span(first, last)) __builtin_prefetch(vectors + index);
  unscored_count_ += last - first;
}

void GraphWalk::start_search(const SearchGraph& graph, std::size_t layer_index,
                             const simd::Int16Query& query, std::size_t beam_width) {
  query_ = query;
  distance_count_ = hop_count_ = 0;
  std::size_t level = layer_index;
  while (level + 1 < kLayerCount && graph.layers[level].linked_count > kMaxScannedLayerSize &&
         graph.layers[level + 1].linked_count > 0) {
    ++level;
  }
  enter_layer(graph.layers[level], level == layer_index ? beam_width : kUpperBeamWidth);
  add_entry_points(0, layer_->linked_count, 1, 0);
  while (level > layer_index) {
    run_beam_search();
    entry_points_ = expanded_;
    --level;
    enter_layer(graph.layers[level], level == layer_index ? beam_width : kUpperBeamWidth);
    visit_nodes(entry_points_.size(),
                [&](std::size_t rank) { return entry_points_[rank].index * kLayerRatio; });
    finish_round(0);
  }
}

void GraphWalk::enter_layer(const Layer& layer, std::size_t beam_width) {
  for (const ScoredNode node : expanded_) expanded_bits_[node.index / 64] = 0;
  visited_.clear();
  layer_ = &layer;
  unscored_count_ = frontier_size_ = 0;
  expanded_.clear();
  beam_.assign(beam_width, std::numeric_limits<float>::infinity());
}

void GraphWalk::add_entry_points(std::uint32_t begin, std::uint32_t end, std::uint32_t stride,
                                 float max_distance) {
  visit_nodes((end - begin + stride - 1) / stride,
              [=](std::size_t rank) { return begin + rank * stride; });
  finish_round(max_distance);
}

float GraphWalk::get_distance_limit(float max_distance) const {
  return std::max(max_distance, beam_.back());
}

void GraphWalk::add_to_beam(float distance) {
  if (distance >= beam_.back()) return;
  for (std::size_t rank = beam_.size() - 1; rank > 0; --rank) {
    beam_[rank] = std::min(beam_[rank], std::max(beam_[rank - 1], distance));
  }
  beam_[0] = std::min(beam_[0], distance);
}

std::span<const ScoredNode> GraphWalk::take_nearest_nodes(float max_distance) {
  const float limit = get_distance_limit(max_distance);
  ScoredNode* const frontier = frontier_.data();
  std::size_t size = 0;
  for (const ScoredNode node : std::span(frontier, frontier_size_)) {
    frontier[size] = node;
    size += node.distance < limit;
  }
  const std::size_t count = std::min(size, std::max(std::min(kMinNodesPerRound, beam_.size()),
                                                    expanded_.size() / kRoundGrowthDivisor));
  move_nearest_to_end({frontier, size}, count);
  frontier_size_ = size - count;
  return {frontier + frontier_size_, count};
}

std::span<const ScoredNode> GraphWalk::begin_round(float max_distance) {
  const std::size_t previous_count = expanded_.size();
  while (frontier_size_ > 0 && expanded_.size() == previous_count) {
    const std::span<const ScoredNode> nearest = take_nearest_nodes(max_distance);
    for (const ScoredNode node : nearest) {
      __builtin_prefetch(&layer_->nodes[node.index].edges);
      __builtin_prefetch(&layer_->nodes[node.index].payload);
    }
    for (const ScoredNode node : nearest) {
      std::uint64_t& word = expanded_bits_[node.index / 64];
      const std::uint64_t bit = std::uint64_t{1} << node.index % 64;
      if ((word & bit) == 0) expanded_.push_back(node);
      word |= bit;
    }
  }
  const std::span<const ScoredNode> selected = std::span(expanded_).subspan(previous_count);
  hop_count_ += selected.size();
  for (const ScoredNode node : selected) add_to_beam(node.distance);
  for (const ScoredNode node : selected) {
    const auto& edges = layer_->nodes[node.index].edges;
    visit_nodes(kMaxDegree,
                [&](std::size_t slot) { return edges[slot].load(std::memory_order_acquire); });
  }
  return selected;
}

void GraphWalk::finish_round(float max_distance) {
  const auto indexes = std::span(unscored_).first(std::exchange(unscored_count_, 0));
  reserve_buffer(cosines_, indexes.size());
  reserve_buffer(frontier_, frontier_size_ + indexes.size());
  simd::gather_cosines(query_, layer_->vectors.data(), indexes, cosines_.data());
  const float limit = get_distance_limit(max_distance);
  const float* cosine = cosines_.data();
  ScoredNode* last = frontier_.data() + frontier_size_;
  for (const std::uint32_t index : indexes) {
    const float distance = 1 - *cosine++;
    *last = {index, distance};
    last += distance < limit;
  }
  frontier_size_ = last - frontier_.data();
  distance_count_ += indexes.size();
}

void GraphWalk::run_beam_search() {
  while (!begin_round(0).empty()) finish_round(0);
}

}  // namespace kestrel::graph

#include "graph/graph_walk.h"

#include <algorithm>
#include <limits>

namespace kestrel::graph {
namespace {

// A layer of up to this many nodes is scanned, and the layers above it are not used.
constexpr std::size_t kMaxScannedLayerSize = 256;
constexpr std::size_t kUpperBeamWidth = 2;
constexpr std::size_t kMinNodesPerRound = 4;
// A long search expands this fraction of its expanded nodes per round, which keeps the total cost
// of filtering the frontier linear.
constexpr std::size_t kRoundGrowthDivisor = 8;

template <typename T>
void reserve_buffer(std::vector<T>& buffer, std::size_t size) {
  if (buffer.size() < size) [[unlikely]]
    buffer.resize(2 * size);
}

}  // namespace

GraphWalk& GraphWalk::get_thread_instance() {
  thread_local GraphWalk instance;
  return instance;
}

template <typename GetIndex>
void GraphWalk::visit_nodes(std::size_t count, GetIndex get_index) {
  reserve_buffer(visited_, visited_count_ + count);
  std::uint32_t* const first = visited_.data() + visited_count_;
  std::uint32_t* last = first;
  std::uint64_t* const words = visited_bits_.data();
  for (std::size_t rank = 0; rank < count; ++rank) {
    const std::uint32_t index = get_index(rank);
    const std::uint64_t word = words[index / 64];
    const std::uint64_t marked_word = word | std::uint64_t{1} << index % 64;
    words[index / 64] = marked_word;
    *last = index;
    last += word != marked_word;
  }
  const simd::Int8Vector* vectors = layer_->vectors.data();
  for (const std::uint32_t index : std::span(first, last)) __builtin_prefetch(vectors + index);
  visited_count_ += last - first;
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
  add_entry_points(0, layer_->linked_count, 0);
  while (level > layer_index) {
    run_beam_search();
    entry_points_.swap(expanded_);
    --level;
    enter_layer(graph.layers[level], level == layer_index ? beam_width : kUpperBeamWidth);
    visit_nodes(entry_points_.size(),
                [&](std::size_t rank) { return entry_points_[rank].index * kLayerRatio; });
    finish_round(0);
  }
}

void GraphWalk::enter_layer(const Layer& layer, std::size_t beam_width) {
  std::uint64_t* const words = visited_bits_.data();
  for (const std::uint32_t index : std::span(visited_).first(visited_count_)) words[index / 64] = 0;
  layer_ = &layer;
  visited_count_ = scored_count_ = frontier_size_ = 0;
  expanded_.clear();
  beam_.assign(beam_width, std::numeric_limits<float>::infinity());
}

void GraphWalk::add_entry_points(std::uint32_t begin, std::uint32_t end, float max_distance) {
  visit_nodes(end - begin, [=](std::size_t rank) { return begin + rank; });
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

std::span<const ScoredNode> GraphWalk::begin_round(float max_distance) {
  const float limit = get_distance_limit(max_distance);
  ScoredNode* const frontier = frontier_.data();
  std::size_t size = 0;
  for (const ScoredNode node : std::span(frontier, frontier_size_)) {
    frontier[size] = node;
    size += node.distance < limit;
  }
  const std::size_t count = std::min(size, std::max(std::min(kMinNodesPerRound, beam_.size()),
                                                    expanded_.size() / kRoundGrowthDivisor));
  const auto last = std::make_reverse_iterator(frontier + size);
  std::partial_sort(last, last + count, last + size);
  frontier_size_ = size - count;
  expanded_.insert(expanded_.end(), last, last + count);
  hop_count_ += count;

  const std::span<const ScoredNode> selected = std::span(expanded_).last(count);
  for (const ScoredNode node : selected) {
    __builtin_prefetch(&layer_->nodes[node.index].edges);
    __builtin_prefetch(&layer_->nodes[node.index].payload);
  }
  for (const ScoredNode node : selected) add_to_beam(node.distance);
  for (const ScoredNode node : selected) {
    const auto& edges = layer_->nodes[node.index].edges;
    visit_nodes(kMaxDegree,
                [&](std::size_t slot) { return edges[slot].load(std::memory_order_acquire); });
  }
  return selected;
}

void GraphWalk::finish_round(float max_distance) {
  const auto indexes = std::span(visited_).subspan(scored_count_, visited_count_ - scored_count_);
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
  scored_count_ = visited_count_;
  distance_count_ += indexes.size();
}

void GraphWalk::run_beam_search() {
  while (!begin_round(0).empty()) finish_round(0);
}

}  // namespace kestrel::graph

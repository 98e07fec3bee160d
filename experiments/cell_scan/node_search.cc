#include "cell_scan/node_search.h"

#include "index/cold/format/arrays.h"

namespace kestrel::cell_scan {
namespace {

// No row is expected to be nearer than its node's centroid by more than this distance.
constexpr float kMaxRowGain = 0.06F;

}  // namespace

void NodeSearch::start_search(const Vector& query) {
  scorer_ = index::Scorer(query);
  hits_ = index::HitCollector(kHitLimit, true);
  for (const std::uint32_t index : visited_nodes_) visited_words_[index / 64] = 0;
  visited_nodes_.clear();
  unopened_nodes_.clear();
}

void NodeSearch::score_nodes(Candidates& nodes) {
  std::size_t count = 0;
  for (const std::uint32_t index : std::span(nodes.indexes).first(nodes.count)) {
    __builtin_prefetch(&set_.centroids[index]);
    nodes.indexes[count] = index;
    count += ~visited_words_[index / 64] >> index % 64 & 1;
    visited_words_[index / 64] |= std::uint64_t{1} << index % 64;
  }
  nodes.count = count;
  scored_count_ += count;
  const auto indexes = std::span(nodes.indexes).first(count);
  visited_nodes_.insert(visited_nodes_.end(), indexes.begin(), indexes.end());
  simd::gather_cosines(scorer_.get_query(), set_.centroids.data(), indexes, nodes.distances.data());
  const float max_distance = std::sqrt(get_bound()) + kMaxRowGain;
  for (std::size_t rank = 0; rank < count; ++rank) {
    const float squared_distance = nodes.distances[rank] = 2 - 2 * nodes.distances[rank];
    if (squared_distance >= max_distance * max_distance) continue;
    unopened_nodes_.push_back({std::sqrt(squared_distance), indexes[rank]});
    __builtin_prefetch(&set_.nodes[indexes[rank]]);
  }
}

void NodeSearch::open_nodes(float radius_weight, std::size_t max_count) {
  const float bound = std::sqrt(get_bound());
  std::erase_if(unopened_nodes_, [&](const ScoredNode& node) {
    return node.distance - radius_weight * set_.nodes[node.index].radius >= bound;
  });
  const std::size_t count = std::min(max_count, unopened_nodes_.size());
  const auto end = unopened_nodes_.begin() + count;
  std::ranges::nth_element(unopened_nodes_, end, {}, &ScoredNode::distance);
  const auto get_rows = [&](std::size_t rank) {
    const NodeSet::Node& node = set_.nodes[unopened_nodes_[rank].index];
    return std::span(&set_.rows[node.first_row], node.row_count);
  };
  for (std::size_t rank = 0; rank < count; ++rank) cold::prefetch_array(get_rows(rank));
  for (std::size_t rank = 0; rank < count; ++rank) {
    for (const NodeSet::Row& row : get_rows(rank)) {
      hits_.add_hit({.product_id = row.product_id,
                     .position = row.position,
                     .score = scorer_.compute_score(row.vector)});
    }
  }
  unopened_nodes_.erase(unopened_nodes_.begin(), end);
}

}  // namespace kestrel::cell_scan

#include "index/hot/graph_search.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace kestrel::hot {
namespace {

// At an effort of 1, a node is expanded if it is farther than the last hit by a fraction of at most
// kMarginScale / sqrt(expanded node count). The more nodes are expanded, the more edges lead to
// each remaining neighbor, so filtered searches and large limits need only a small margin.
constexpr float kMarginScale = 2.1F;
// The margin beyond the hit at the first quartile. It matters when all hits are about equally far,
// as they are around a delisted neighborhood. It ends after kMaxQuartileHopCount hops, because it
// can cover the whole index if the query is far from every row.
constexpr float kQuartileMargin = 0.23F;
constexpr std::size_t kMaxQuartileHopCount = 8000;
// If another node searches a nearer partition, the final bound is tighter than the local one. A
// routing gap equal to the last hit's distance counts as this many expanded nodes.
constexpr float kHopsPerRelativeGap = 1000;
// A walk this long has usually left the query's own cluster, and edges between distant clusters are
// sparse. It then also scores an even sample of all nodes.
constexpr std::size_t kMinSampledHopCount = 400;
constexpr std::size_t kHopsPerHit = 3;
constexpr std::size_t kSamplesPerHop = 6;
// The beam carries a search to the query's neighborhood when the score bound is already tight.
constexpr float kMinBeamWidth = 12;
constexpr float kMaxBeamWidth = 256;
constexpr std::uint32_t kPendingNodesPerRound = 1024;

}  // namespace

GraphSearch::GraphSearch(RowMatcher& matcher, float routing_gap)
    : matcher_(matcher),
      data_(matcher.get_data()),
      walk_(graph::GraphWalk::get_thread_instance()),
      buffers_(get_thread_buffers()),
      routing_gap_(routing_gap),

      pending_begin_(data_.graph.layers[0].linked_count),
      pending_end_(data_.graph.layers[0].nodes.size()) {
  const float beam_width =
      std::min(kMaxBeamWidth, kMinBeamWidth * std::max(1.0F, matcher.get_query().effort));
  walk_.start_search(data_.graph, 0, matcher.get_components(),
                     static_cast<std::size_t>(beam_width));
}

GraphSearch::Buffers& GraphSearch::get_thread_buffers() {
  thread_local Buffers buffers;
  return buffers;
}

float GraphSearch::get_max_distance() const {
  const float effort = matcher_.get_query().effort;
  const float distance = 1 - matcher_.get_score_bound();
  if (distance <= 0) return 0;
  const float hop_count =
      1 + walk_.get_expanded_nodes().size() + kHopsPerRelativeGap * routing_gap_ / distance;
  const float max_distance = distance * (1 + effort * kMarginScale / std::sqrt(hop_count));
  const std::vector<index::Hit>& hits = matcher_.get_collector().get_hits();
  if (hits.empty() || get_hop_count() > kMaxQuartileHopCount) return max_distance;
  return std::max(max_distance, (1 - hits[hits.size() / 4].score) * (1 + effort * kQuartileMargin));
}

bool GraphSearch::add_late_entry_points() {
  if (pending_begin_ < pending_end_) {
    const std::uint32_t end = std::min(pending_end_, pending_begin_ + kPendingNodesPerRound);
    walk_.add_entry_points(std::exchange(pending_begin_, end), end, 1, get_max_distance());
    return true;
  }
  if (has_sampled_nodes_ ||
      get_hop_count() < kMinSampledHopCount + kHopsPerHit * matcher_.get_query().limit)
    return false;
  has_sampled_nodes_ = true;
  walk_.add_entry_points(0, pending_end_, 1 + pending_end_ / (kSamplesPerHop * get_hop_count()),
                         get_max_distance());
  return true;
}

// Each step prefetches for a later one: the rows of one round are read during the next.
bool GraphSearch::run_until(std::size_t max_distance_count) {
  while (get_distance_count() < max_distance_count) {
    const std::span<const graph::ScoredNode> nodes = walk_.begin_round(get_max_distance());
    prefetch_members(nodes);
    offer_candidates();
    if (!nodes.empty()) {
      walk_.finish_round(get_max_distance());
      score_members(nodes);
    } else if (!add_late_entry_points()) {
      return true;
    }
  }
  offer_candidates();
  return false;
}

void GraphSearch::prefetch_members(std::span<const graph::ScoredNode> nodes) {
  buffers_.members.clear();
  for (const graph::ScoredNode& scored : nodes) {
    const graph::Node& node = data_.graph.layers[0].nodes[scored.index];
    if (node.payload_size == 0) continue;
    const std::uint32_t first_member = node.payload;
    __builtin_prefetch(&data_.member_rows[first_member]);
    for (std::uint32_t member = first_member; member < first_member + node.payload_size; ++member) {
      __builtin_prefetch(&data_.member_vectors[member]);
      buffers_.members.push_back(member);
    }
  }
}

void GraphSearch::score_members(std::span<const graph::ScoredNode> nodes) {
  buffers_.member_scores.resize(buffers_.members.size());
  simd::gather_cosines(matcher_.get_components(), data_.member_vectors.data(), buffers_.members,
                       buffers_.member_scores.data());
  member_distance_count_ += buffers_.members.size();
  const float bound = matcher_.get_score_bound();
  const auto add_candidate = [&](VectorId vector_id, float score) {
    if (score < bound) return;
    buffers_.candidates.push_back({data_.get_newest_row(vector_id), vector_id, score});
    matcher_.prefetch_row(buffers_.candidates.back().newest_row);
  };
  std::size_t rank = 0;
  for (const graph::ScoredNode& scored : nodes) {
    const std::size_t member_count = data_.graph.layers[0].nodes[scored.index].payload_size;
    if (member_count == 0) add_candidate(scored.index, 1 - scored.distance);
    for (const std::size_t end = rank + member_count; rank < end; ++rank) {
      add_candidate(kFirstMemberId + buffers_.members[rank], buffers_.member_scores[rank]);
    }
  }
}

void GraphSearch::offer_candidates() {
  for (const Candidate& candidate : buffers_.candidates)
    matcher_.offer_copies(candidate.newest_row, candidate.vector_id, candidate.score);
  buffers_.candidates.clear();
}

}  // namespace kestrel::hot

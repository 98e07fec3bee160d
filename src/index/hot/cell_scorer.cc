#include "index/hot/cell_scorer.h"

#include "index/cells/prefetch.h"

namespace kestrel::hot {
namespace {

constexpr std::size_t kScoredChunkSize = 16;
constexpr std::size_t kScoredPrefetchDistance = 64;
// The first cells rarely shrink a ball that earlier hits have bounded.
constexpr std::size_t kBoundedBatchSize = 32;
constexpr std::size_t kOpenedChunkSize = 16;
constexpr std::size_t kMaxDeferredNodeCount = 8192;
constexpr std::size_t kNodesPerCharge = 1024;
// The node filter's first rejections are the nearest ones, and get an estimate for routing.
constexpr std::size_t kMaxHiddenNodeCount = 2048;
constexpr std::array<float, 256> kMinMemberCosines = [] {
  std::array<float, 256> cosines{};
  for (std::size_t code = 0; code < cosines.size(); ++code)
    cosines[code] = graph::convert_to_cosine(graph::decode_length(code));
  return cosines;
}();

}  // namespace

CellScorer::CellScorer(RowMatcher& matcher, const cells::StopRule& rule,
                       FirstScoreRange first_scores)
    : NodeScorer(rule),
      matcher_(matcher),
      first_scores_(first_scores),
      layer_(matcher.get_data().get_bottom_layer()),
      queue_(matcher, prefetches_) {
  if (rule.last_hit && matcher.get_collector().get_max_per_merchant() > 0)
    merchant_bounds_.emplace(matcher);
  buffers_->urgent_nodes.clear();
  buffers_->deferred_nodes.clear();
  update_balls();
}

cells::CellQuery CellScorer::make_cell_query() const {
  const index::SearchQuery& query = matcher_.get_query();
  return {.vector = simd::rotate_vector(query.vector),
          .max_base_distances = query.max_base_distances,
          .budget = query.budget,
          .first_batch_size = std::isfinite(matcher_.get_score_bound()) ? kBoundedBatchSize : 2};
}

void CellScorer::update_balls() {
  const float best_score = std::max(
      std::clamp(matcher_.get_collector().get_best_score(), first_scores_.min, first_scores_.max),
      matcher_.get_score_bound());
  set_scores(graph::convert_to_cosine(matcher_.get_max_distance(best_score)),
             graph::convert_to_cosine(matcher_.get_distance_bound()));
}

inline bool CellScorer::may_reach_balls(const Candidate& node) const {
  bool may_reach = false;
  for (const cells::Ball& ball : get_balls())
    may_reach |= cells::may_reach_ball(node.cosine, node.min_cosine, ball, cells::kNodeStage);
  return may_reach;
}

Status CellScorer::score_nodes(const cells::NodeBatch& batch) {
  std::span nodes = batch.nodes;
  if (walk_ != nullptr) {
    unvisited_nodes_.assign(nodes.begin(), nodes.end());
    std::erase_if(unvisited_nodes_, [&](std::uint32_t node) { return walk_->is_visited(node); });
    nodes = unvisited_nodes_;
  }
  if (const auto& filter = matcher_.get_node_filter()) {
    admitted_nodes_.assign(nodes.begin(), nodes.end());
    matcher_.charge_work(filter->filter_nodes(admitted_nodes_, layer_.nodes.size()));
    if (hidden_count_ < kMaxHiddenNodeCount) estimate_hidden_scores(nodes, admitted_nodes_);
    nodes = admitted_nodes_;
  }
  score_admitted_nodes(nodes);
  if (has_exceeded_work())
    return index::make_work_limit_error(matcher_.get_spent_work(), max_spent_work_);
  return matcher_.get_status();
}

void CellScorer::estimate_hidden_scores(std::span<const std::uint32_t> nodes,
                                        std::span<const std::uint32_t> admitted_nodes) {
  std::vector<std::uint32_t> hidden_nodes;
  for (const std::uint32_t node : nodes) {
    if (!admitted_nodes.empty() && admitted_nodes[0] == node) {
      admitted_nodes = admitted_nodes.subspan(1);
    } else if (hidden_count_++ < kMaxHiddenNodeCount) {
      cells::prefetch_line(&layer_.vectors[hidden_nodes.emplace_back(node)]);
    }
  }
  std::vector<float> cosines(hidden_nodes.size());
  simd::gather_cosines(matcher_.get_components(), layer_.vectors.data(), hidden_nodes,
                       cosines.data());
  for (const float cosine : cosines) matcher_.get_collector().add_hidden_score(cosine);
  matcher_.charge_work(cosines.size() * kVisitedNodeCost);
}

void CellScorer::score_summary_nodes(std::vector<std::uint32_t> nodes) {
  std::erase_if(nodes, [&](std::uint32_t node) { return layer_.nodes[node].is_free(); });
  score_admitted_nodes(nodes);
}

void CellScorer::score_listed_nodes() {
  score_summary_nodes(matcher_.get_node_filter()->list_nodes(layer_.nodes.size()));
}

void CellScorer::finish_scan() {
  if (const auto& filter = matcher_.get_node_filter())
    score_summary_nodes(filter->list_changed_nodes());
  open_nodes(buffers_->deferred_nodes);
}

inline void CellScorer::select_candidates(std::span<const std::uint32_t> indexes,
                                          float urgent_cosine) {
  std::array<float, kScoredChunkSize> cosines{};
  simd::gather_cosines(matcher_.get_components(), layer_.vectors.data(), indexes, cosines.data());
  std::array<float, kScoredChunkSize> min_cosines{};
  const graph::Node* const nodes = layer_.nodes.data();
  for (std::size_t rank = 0; rank < indexes.size(); ++rank)
    min_cosines[rank] = kMinMemberCosines[nodes[indexes[rank]].radius];
  // The compiler vectorizes this loop, which has a square root for each node.
  std::array<std::int32_t, kScoredChunkSize> reaches{};
  for (const cells::Ball ball : get_balls()) {
#pragma GCC unroll 1
    for (std::size_t rank = 0; rank < kScoredChunkSize; ++rank)
      reaches[rank] |= static_cast<int>(
          cells::may_reach_ball(cosines[rank], min_cosines[rank], ball, cells::kNodeStage));
  }
  std::array<std::uint8_t, kScoredChunkSize> ranks;
  std::size_t count = 0;
  for (std::size_t rank = 0; rank < indexes.size(); ++rank) {
    ranks[count] = rank;
    count += reaches[rank];
  }
  for (const std::size_t rank : std::span(ranks).first(count)) {
    (cosines[rank] > urgent_cosine ? buffers_->urgent_nodes : buffers_->deferred_nodes)
        .push_back({indexes[rank], cosines[rank], min_cosines[rank]});
  }
}

void CellScorer::score_admitted_nodes(std::span<const std::uint32_t> nodes) {
  CountedVector<Candidate>& urgent_nodes = buffers_->urgent_nodes;
  for (std::span remaining = nodes; !remaining.empty() && !is_stopped();) {
    const std::span indexes = remaining.first(std::min(remaining.size(), kNodesPerCharge));
    remaining = remaining.subspan(indexes.size());
    const float urgent_cosine = get_balls().end()[-1].score;
    std::size_t prefetched_count = 0;
    for (std::size_t begin = 0; begin < indexes.size(); begin += kScoredChunkSize) {
      const std::size_t prefetch_end = std::min(indexes.size(), begin + kScoredPrefetchDistance);
      for (; prefetched_count < prefetch_end; ++prefetched_count) {
        cells::prefetch_line(&layer_.vectors[indexes[prefetched_count]]);
        cells::prefetch_line(&layer_.nodes[indexes[prefetched_count]]);
      }
      const std::span chunk =
          indexes.subspan(begin, std::min(kScoredChunkSize, indexes.size() - begin));
      select_candidates(chunk, urgent_cosine);
    }
    node_count_ += indexes.size();
    matcher_.charge_work(indexes.size() * kCellNodeCost);
    std::ranges::sort(urgent_nodes, std::greater(), &Candidate::cosine);
    open_nodes(urgent_nodes);
    if (buffers_->deferred_nodes.size() > kMaxDeferredNodeCount)
      open_nodes(buffers_->deferred_nodes);
  }
}

void CellScorer::open_nodes(CountedVector<Candidate>& nodes) {
  std::size_t rank = 0;
  const auto select_chunk = [&](std::array<NearNode, kOpenedChunkSize>& chunk) {
    std::size_t count = 0;
    for (; rank < nodes.size() && count < chunk.size(); ++rank) {
      if (!may_reach_balls(nodes[rank])) continue;
      queue_.prefetch_node(nodes[rank].index);
      chunk[count++] = {nodes[rank].index, graph::convert_to_length(nodes[rank].cosine)};
    }
    prefetches_.issue_prefetches();
    return std::span(chunk).first(count);
  };
  // The groups of one chunk are prefetched while the previous chunk is opened.
  std::array<std::array<NearNode, kOpenedChunkSize>, 2> chunks;
  std::span<NearNode> next_chunk = select_chunk(chunks[0]);
  for (std::size_t step = 1; !next_chunk.empty() && !is_stopped(); ++step) {
    const std::span<NearNode> chunk = std::exchange(next_chunk, select_chunk(chunks[step % 2]));
    const std::size_t member_count = queue_.get_member_count();
    for (const NearNode node : merchant_bounds_ ? merchant_bounds_->select_nodes(chunk) : chunk)
      queue_.add_node(node.index, node.distance);
    queue_.offer_all_rows();
    matcher_.charge_work((queue_.get_member_count() - member_count) * kMemberCost);
    update_balls();
  }
  nodes.clear();
}

}  // namespace kestrel::hot

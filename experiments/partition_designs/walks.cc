#include "walks.h"

#include <absl/container/flat_hash_set.h>

#include <queue>

#include "base/lease.h"
#include "index/graph/graph_walk.h"
#include "index/graph/pruning.h"

namespace kestrel::partition_designs {
namespace {

constexpr std::size_t kBeamWidth = 12;
constexpr std::size_t kUpperBeamWidth = 2;
constexpr std::size_t kMaxUpperHopCount = 256;

class Search {
 public:
  Search(const Corpus& corpus, const Query& query, const WalkOptions& options)
      : corpus_(corpus), query_(query), options_(options), exits_(corpus.partitions.size()) {}

  WalkResult search_partitions() {
    const bool is_one_walk =
        options_.design != Design::kSeparate && options_.design != Design::kRemoteEntry;
    for (const routing::RankedPartition& ranked : query_.route.partitions) {
      const Partition& partition = corpus_.partitions[ranked.partition_id];
      const bool is_first = result_.partition_count == 0;
      if (!is_first && (is_one_walk || ranked.min_hit_distance > hits_.back())) break;
      if (partition.graph->layers[0].nodes.size() == 0) continue;
      ++result_.partition_count;
      queue_ = {};
      if (options_.design == Design::kOneGraph) {
        descend_layers(*corpus_.whole, 0);
      } else if (exits_[ranked.partition_id].empty()) {
        descend_layers(*partition.graph, partition.first_node);
      }
      for (const std::uint32_t node : exits_[ranked.partition_id]) visit_node(node);
      expand_nodes(is_first ? kBeamWidth : options_.secondary_beam_width);
    }
    result_.found_count =
        std::ranges::upper_bound(hits_, query_.last_hit_distance + 1e-6F) - hits_.begin();
    return result_;
  }

 private:
  using QueuedNode = std::pair<float, std::uint32_t>;

  void descend_layers(const graph::SearchGraph& graph, std::uint32_t first_node) {
    const Lease<graph::GraphWalk> walk;
    walk->start_search(graph, 1, query_.components, kUpperBeamWidth,
                       {.follows_nearest_node = false});
    walk->run_steps(kMaxUpperHopCount);
    result_.distance_count += walk->get_distance_count() + walk->get_scanned_count();
    for (const graph::ReachedNode& node : walk->get_expanded_nodes()) {
      visit_node(first_node + graph.layers[1].nodes[node.index].payload);
    }
  }

  void visit_node(std::uint32_t node) {
    if (!visited_.insert(node).second) return;
    ++result_.distance_count;
    const float distance = graph::convert_to_length(
        simd::compute_cosine(query_.components, corpus_.whole->layers[0].vectors[node]));
    graph::add_to_beam(hits_, distance);
    queue_.emplace(distance, node);
  }

  void expand_nodes(std::size_t beam_width) {
    std::vector<float> beam(beam_width, INFINITY);
    for (; !queue_.empty();) {
      const auto [distance, node] = queue_.top();
      if (distance > std::max(beam.back(), hits_.back() * (1 + options_.margin))) return;
      queue_.pop();
      graph::add_to_beam(beam, distance);
      for (const std::uint32_t neighbor : list_edges(node)) visit_node(neighbor);
    }
  }

  std::vector<std::uint32_t> list_edges(std::uint32_t node) {
    const graph::Layer& whole = corpus_.whole->layers[0];
    if (options_.design == Design::kOneGraph) return whole.get_edges(node);
    const std::size_t own_index = corpus_.find_partition(node);
    const Partition& own = corpus_.partitions[own_index];
    std::vector<std::uint32_t> edges = own.graph->layers[0].get_edges(node - own.first_node);
    for (std::uint32_t& neighbor : edges) neighbor += own.first_node;
    if (options_.design == Design::kSeparate) return edges;
    for (const std::uint32_t neighbor : whole.get_edges(node)) {
      const std::size_t index = corpus_.find_partition(neighbor);
      if (index == own_index) continue;
      (options_.design == Design::kRemoteEntry ? exits_[index] : edges).push_back(neighbor);
    }
    if (options_.design != Design::kPrunedEdges || edges.size() <= graph::kMaxDegree) return edges;
    return graph::prune_edges(whole, node, edges, graph::kMaxDegree);
  }

  const Corpus& corpus_;
  const Query& query_;
  const WalkOptions& options_;
  std::vector<float> hits_ = std::vector<float>(kLimit, INFINITY);  // Ascending distances.
  absl::flat_hash_set<std::uint32_t> visited_;
  std::priority_queue<QueuedNode, std::vector<QueuedNode>, std::greater<>> queue_;
  std::vector<std::vector<std::uint32_t>> exits_;  // By the partition that they lead to.
  WalkResult result_;
};

}  // namespace

WalkResult run_walks(const Corpus& corpus, const Query& query, const WalkOptions& options) {
  return Search(corpus, query, options).search_partitions();
}

}  // namespace kestrel::partition_designs

// The last two stages of both designs: scoring nodes by their centroids, and then their rows.
#pragma once

#include "cell_scan/candidates.h"
#include "cell_scan/node_set.h"
#include "index/common/hit_collector.h"
#include "index/common/scorer.h"

namespace kestrel::cell_scan {

// A search visits what it estimates to lie within these multiples of its last hit's squared
// distance.
struct SearchFactors {
  float cluster;    // To scan a cluster's cells.
  float expansion;  // To scan a cell's nodes, or a node's edges.
  float node;       // To score a node's centroid.
  // A node's rows are scored if its centroid is within this share of its radius beyond the last
  // hit.
  float radius_weight;
};

// For one thread. Borrows `set`.
class NodeSearch {
 public:
  explicit NodeSearch(const NodeSet& set) : set_(set), visited_words_(set.nodes.size() / 64 + 1) {}

  // Searches for the 10 nearest products.
  void start_search(const Vector& query);
  // Removes the nodes that this search has scored, and gives the others their centroid's distance.
  void score_nodes(Candidates& nodes);
  // Scores the rows of up to `max_count` of the nearest scored nodes.
  void open_nodes(float radius_weight, std::size_t max_count = SIZE_MAX);

  // Returns the squared distance of the last hit, or infinity while hits are missing.
  float get_bound() const { return std::max(2 - 2 * hits_.get_score_bound(), 0.0F); }
  // A hit has only its product, position and score.
  const std::vector<index::Hit>& get_hits() const { return hits_.get_hits(); }
  std::uint64_t get_scored_count() const { return scored_count_; }

 private:
  static constexpr std::uint32_t kHitLimit = 10;

  struct ScoredNode {
    float distance;  // Not squared.
    std::uint32_t index;
  };

  const NodeSet& set_;
  index::Scorer scorer_{Vector{1}};
  index::HitCollector hits_{kHitLimit, true};
  std::vector<std::uint64_t> visited_words_;
  std::vector<std::uint32_t> visited_nodes_;
  std::vector<ScoredNode> unopened_nodes_;
  std::uint64_t scored_count_ = 0;
};

}  // namespace kestrel::cell_scan

// Plain best-first searches that count distances under each way to partition a graph.
//
// An edge between partitions is taken from the whole graph, which is the best that joining the
// partitions could find. Every partition gets the bound of the earlier ones.
#pragma once

#include "corpus.h"

namespace kestrel::partition_designs {

enum class Design {
  kOneGraph,
  kSeparate,     // Each needed partition is entered from its top layer.
  kRemoteEntry,  // It is entered through the edges that leave the earlier walks.
  kAddedEdges,   // One walk, on each partition's own edges and those that leave it.
  kPrunedEdges,  // The same, pruned to the usual degree.
};

struct WalkOptions {
  Design design;
  float margin;
  std::size_t secondary_beam_width;  // In a partition other than the query's own.
};

struct WalkResult {
  std::size_t found_count = 0;
  std::size_t distance_count = 0;
  std::size_t partition_count = 0;
};

WalkResult run_walks(const Corpus& corpus, const Query& query, const WalkOptions& options);

}  // namespace kestrel::partition_designs

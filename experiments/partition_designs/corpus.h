// The product centroids of the reference corpus, linked both as one graph and by partition.
#pragma once

#include <memory>
#include <vector>

#include "cluster/routing/router.h"
#include "index/graph/search_graph.h"

namespace kestrel::partition_designs {

inline constexpr std::size_t kLimit = 10;

struct CorpusOptions {
  std::uint64_t image_count = 1'000'000;
  std::size_t partition_count = 9;
  // Only this many partitions around the median one are built. If that omits some, all queries
  // belong to the median one.
  std::size_t built_count = 9;
  std::size_t query_count = 1000;
  std::size_t thread_count = 1;
};

struct Partition {
  std::uint32_t first_node = 0;  // Its nodes are consecutive in the whole graph.
  std::unique_ptr<graph::SearchGraph> graph = std::make_unique<graph::SearchGraph>();
};

struct Query {
  simd::Int16Query components;
  routing::Route route;
  float last_hit_distance;  // By exhaustive search.
};

struct Corpus {
  std::size_t find_partition(std::uint32_t node) const;

  std::unique_ptr<graph::SearchGraph> whole = std::make_unique<graph::SearchGraph>();
  std::vector<Partition> partitions;  // By PartitionId. One that is not built has no nodes.
  std::vector<Query> queries;
};

Result<Corpus> build_corpus(const CorpusOptions& options);

}  // namespace kestrel::partition_designs

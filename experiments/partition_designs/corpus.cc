#include "corpus.h"

#include <numeric>

#include "base/bytes.h"
#include "base/parallel.h"
#include "cluster/routing/training.h"
#include "index/graph/bulk_linker.h"
#include "index/graph/graph_walk.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::partition_designs {
namespace {

using Router = std::shared_ptr<const routing::Router>;
using Vectors = std::vector<simd::Int8Vector>;

Vector compute_product_centroid(ProductId product_id) {
  std::array<double, kDimension> sum{};
  for (const Vector& photo : synthetic::embed_product(product_id)) {
    std::ranges::transform(sum, photo, sum.begin(), std::plus());
  }
  return *normalize_vector(sum);
}

Result<Router> train_router(const CorpusOptions& options) {
  std::vector<HalfVector> sample(routing::kTrainingSampleSize);
  for (std::size_t index = 0; index < sample.size(); ++index) {
    sample[index] =
        encode_half_vector(synthetic::embed_image(mix_bits(index) % options.image_count));
  }
  std::vector<PartitionId> ids(options.partition_count);
  std::iota(ids.begin(), ids.end(), 0);
  pb::RoutingTree tree;
  tree.set_root_id(ids.size());
  ASSIGN_OR_RETURN(*tree.add_nodes(),
                   routing::train_routing_node(ids.size(), ids, sample, options.thread_count,
                                               options.image_count));
  return routing::Router::create(tree);
}

std::vector<Vector> draw_queries(const routing::Router& router, const CorpusOptions& options) {
  constexpr ImageId kAbsentImageOffset = ImageId{1} << 40;
  std::vector<Vector> queries;
  for (std::uint64_t id = 0; queries.size() < options.query_count; ++id) {
    const ImageId offset = queries.size() % 10 == 9 ? kAbsentImageOffset : 0;
    const Vector query = synthetic::embed_query(offset + mix_bits(id) % options.image_count, id);
    if (options.built_count >= options.partition_count ||
        router.assign_partition(encode_half_vector(query)) == options.partition_count / 2) {
      queries.push_back(query);
    }
  }
  return queries;
}

// Selects the partitions that the queries' routes rank highest.
std::vector<bool> select_partitions(std::span<const Query> queries, const CorpusOptions& options) {
  std::vector<double> weights(options.partition_count);
  for (const Query& query : queries) {
    double rank = 0;
    for (const routing::RankedPartition& ranked : query.route.partitions) {
      weights[ranked.partition_id] += std::pow(++rank, -2);
    }
  }
  std::vector<double> sorted = weights;
  std::ranges::sort(sorted, std::greater());
  std::vector<bool> are_built;
  are_built.reserve(weights.size());
  for (const double weight : weights) {
    are_built.push_back(weight >= sorted[std::min(options.built_count, sorted.size()) - 1]);
  }
  return are_built;
}

// Omits resales, whose exact copies would share a node.
std::vector<Vectors> generate_nodes(const routing::Router& router,
                                    const std::vector<bool>& are_built,
                                    const CorpusOptions& options) {
  std::vector<Vectors> vectors(options.partition_count);
  std::mutex mutex;
  run_in_parallel(options.thread_count, options.image_count / synthetic::kImagesPerProduct, 1 << 16,
                  [&](ProductId begin, ProductId end, auto) {
                    for (ProductId product_id = begin; product_id < end; ++product_id) {
                      if (!synthetic::has_unique_design(product_id * synthetic::kImagesPerProduct))
                        continue;
                      const Vector centroid = compute_product_centroid(product_id);
                      const PartitionId id = router.assign_partition(encode_half_vector(centroid));
                      if (!are_built[id]) continue;
                      const simd::Int8Vector code = simd::quantize_vector(centroid);
                      const std::lock_guard lock(mutex);
                      vectors[id].push_back(code);
                    }
                  });
  return vectors;
}

void find_last_hits(const graph::Layer& layer, std::span<Query> queries) {
  constexpr std::size_t kBlockSize = 512;
  std::vector<std::vector<float>> beams(queries.size(), std::vector<float>(kLimit, 2));
  std::array<float, kBlockSize> cosines;
  for (std::size_t begin = 0; begin < layer.nodes.size(); begin += kBlockSize) {
    const std::size_t count = std::min(kBlockSize, layer.nodes.size() - begin);
    for (std::size_t index = 0; index < queries.size(); ++index) {
      simd::compute_cosines(queries[index].components, &layer.vectors[begin], kDimension, count,
                            cosines.data());
      for (const float cosine : std::span(cosines).first(count)) {
        if (1 - cosine < beams[index].back()) graph::add_to_beam(beams[index], 1 - cosine);
      }
    }
  }
  for (std::size_t index = 0; index < queries.size(); ++index) {
    queries[index].last_hit_distance = graph::convert_to_length(1 - beams[index].back());
  }
}

}  // namespace

std::size_t Corpus::find_partition(std::uint32_t node) const {
  return std::ranges::upper_bound(partitions, node, {}, &Partition::first_node) -
         partitions.begin() - 1;
}

Result<Corpus> build_corpus(const CorpusOptions& options) {
  ASSIGN_OR_RETURN(const Router router, train_router(options));
  Corpus corpus;
  for (const Vector& query : draw_queries(*router, options)) {
    corpus.queries.push_back(
        {simd::quantize_query(query), router->route_query(encode_half_vector(query))});
  }
  graph::Layer& layer = corpus.whole->layers[0];
  for (Vectors& vectors :
       generate_nodes(*router, select_partitions(corpus.queries, options), options)) {
    Partition& partition = corpus.partitions.emplace_back();
    partition.first_node = layer.nodes.size();
    for (const simd::Int8Vector& vector : std::exchange(vectors, {})) {
      layer.add_node(vector);
      partition.graph->layers[0].add_node(vector);
    }
  }
  graph::link_all_nodes(*corpus.whole, options.thread_count);
  for (Partition& partition : corpus.partitions)
    graph::link_all_nodes(*partition.graph, options.thread_count);
  run_in_parallel(options.thread_count, corpus.queries.size(), 32, [&](auto begin, auto end, auto) {
    find_last_hits(layer, std::span(corpus.queries).subspan(begin, end - begin));
  });
  return corpus;
}

}  // namespace kestrel::partition_designs

#include "neighbors.h"

#include <algorithm>
#include <mutex>

#include "base/parallel.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::bench {
namespace {

constexpr std::size_t kProductsPerBlock = 256;
constexpr std::size_t kProductsPerPass = 16;
constexpr std::size_t kProductsPerTask = 1024 * kProductsPerBlock;

using Lanes = float __attribute__((vector_size(4 * kQueriesPerTile)));
using Block = std::array<Vector, kProductsPerBlock>;
struct alignas(64) Tile : std::array<Lanes, kDimension> {};  // One query per lane.
using Ranking = std::vector<std::pair<float, ProductId>>;  // A min-heap of kNeighborCount entries.

void offer_product(float score, ProductId product_id, Ranking& ranking) {
  if (score <= ranking.front().first) return;
  std::ranges::pop_heap(ranking, std::greater());
  ranking.back() = {score, product_id};
  std::ranges::push_heap(ranking, std::greater());
}

// The loops have constant bounds and are unrolled, so that the sums stay in registers.
[[gnu::target_clones("arch=x86-64-v4", "default")]] void score_block(const Tile& tile,
                                                                     const Block& vectors,
                                                                     ProductId first_id,
                                                                     Ranking* rankings) {
  Lanes bounds;
  for (std::size_t lane = 0; lane < kQueriesPerTile; ++lane) bounds[lane] = rankings[lane][0].first;
  for (std::size_t first = 0; first < kProductsPerBlock; first += kProductsPerPass) {
    std::array<Lanes, kProductsPerPass> scores = {};
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
#pragma GCC unroll 16
      for (std::size_t index = 0; index < kProductsPerPass; ++index)
        scores[index] += tile[axis] * vectors[first + index][axis];
    }
    Lanes best = scores[0];
#pragma GCC unroll 16
    for (const Lanes& score : scores) best = score > best ? score : best;
    for (std::size_t lane = 0; lane < kQueriesPerTile; ++lane) {
      for (std::size_t index = 0; best[lane] > bounds[lane] && index < kProductsPerPass; ++index)
        offer_product(scores[index][lane], first_id + first + index, rankings[lane]);
    }
  }
}

}  // namespace

std::vector<ProductId> find_neighbors(std::span<const Vector> queries, ProductId begin,
                                      ProductId end, std::size_t thread_count) {
  std::vector<Tile> tiles(queries.size() / kQueriesPerTile);
  for (std::size_t index = 0; index < queries.size(); ++index) {
    for (std::size_t axis = 0; axis < kDimension; ++axis)
      tiles[index / kQueriesPerTile][axis][index % kQueriesPerTile] = queries[index][axis];
  }
  const Ranking empty(kNeighborCount, {0, begin});
  std::vector rankings(thread_count, std::vector(queries.size(), empty));
  run_in_parallel(
      thread_count, end - begin, kProductsPerTask, [&](auto from, auto to, auto thread) {
        for (ProductId first_id = begin + from; first_id < begin + to;
             first_id += kProductsPerBlock) {
          Block vectors = {};
          const std::size_t count = std::min(kProductsPerBlock, begin + to - first_id);
          for (std::size_t index = 0; index < count; ++index)
            vectors[index] =
                synthetic::embed_image((first_id + index) * synthetic::kImagesPerProduct);
          for (std::size_t tile = 0; tile < tiles.size(); ++tile) {
            score_block(tiles[tile], vectors, first_id, &rankings[thread][tile * kQueriesPerTile]);
          }
        }
      });
  std::vector<ProductId> neighbors;
  for (std::size_t index = 0; index < queries.size(); ++index) {
    Ranking merged = empty;
    for (const std::vector<Ranking>& thread_rankings : rankings) {
      for (const auto& [score, id] : thread_rankings[index]) offer_product(score, id, merged);
    }
    for (const auto& [score, id] : merged) neighbors.push_back(id);
  }
  return neighbors;
}

}  // namespace kestrel::bench

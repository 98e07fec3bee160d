#include "tools/load/score_filter.h"

#include <cstring>

#include "index/simd/instruction_set.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::load {
namespace {

using Floats4 = float __attribute__((vector_size(16)));
using Floats8 = float __attribute__((vector_size(32)));
using Floats16 = float __attribute__((vector_size(64)));

// Scores one product's images against kTileSize registers of queries at a time.
template <typename Floats, std::size_t kTileSize>
[[gnu::always_inline]] inline std::uint64_t filter_product(const QueryPanel& panel,
                                                           const Vector* images) {
  constexpr std::size_t kLaneCount = sizeof(Floats) / sizeof(float);
  alignas(64) float best_scores[kPanelWidth];
  for (std::size_t first = 0; first < kPanelWidth; first += kTileSize * kLaneCount) {
    Floats sums[synthetic::kImagesPerProduct][kTileSize] = {};
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      for (std::size_t tile = 0; tile < kTileSize; ++tile) {
        Floats queries;
        std::memcpy(&queries, &panel.components[axis][first + tile * kLaneCount], sizeof(queries));
        for (std::size_t image = 0; image < synthetic::kImagesPerProduct; ++image) {
          sums[image][tile] += queries * images[image][axis];
        }
      }
    }
    for (std::size_t tile = 0; tile < kTileSize; ++tile) {
      Floats best = sums[0][tile];
      for (const auto& image_sums : sums) best = image_sums[tile] > best ? image_sums[tile] : best;
      std::memcpy(&best_scores[first + tile * kLaneCount], &best, sizeof(best));
    }
  }
  // The count vectorizes, and is nearly always zero.
  unsigned match_count = 0;
  for (std::size_t lane = 0; lane < kPanelWidth; ++lane) {
    match_count += best_scores[lane] > panel.min_scores[lane];
  }
  std::uint64_t query_mask = 0;
  for (std::size_t lane = 0; match_count > 0 && lane < kPanelWidth; ++lane) {
    query_mask |= std::uint64_t{best_scores[lane] > panel.min_scores[lane]} << lane;
  }
  return query_mask;
}

std::uint64_t filter_product_portable(const QueryPanel& panel, const Vector* images) {
  return filter_product<Floats4, 2>(panel, images);
}

[[gnu::target("avx2,fma")]] std::uint64_t filter_product_avx2(const QueryPanel& panel,
                                                              const Vector* images) {
  return filter_product<Floats8, 2>(panel, images);
}

[[gnu::target("avx512f")]] std::uint64_t filter_product_avx512(const QueryPanel& panel,
                                                               const Vector* images) {
  return filter_product<Floats16, 4>(panel, images);
}

}  // namespace

void filter_products(const QueryPanel& panel, const Vector* images,
                     std::span<std::uint64_t> query_masks) {
  const auto kernel =
      simd::select_kernel(filter_product_portable, filter_product_avx2, filter_product_avx512);
  for (std::size_t index = 0; index < query_masks.size(); ++index) {
    query_masks[index] = kernel(panel, images + index * synthetic::kImagesPerProduct);
  }
}

}  // namespace kestrel::load

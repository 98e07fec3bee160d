#include "tools/load/score_filter.h"

#include <cmath>
#include <cstring>

#include "index/simd/instruction_set.h"

namespace kestrel::load {
namespace {

using Floats4 = float __attribute__((vector_size(16)));
using Floats8 = float __attribute__((vector_size(32)));
using Floats16 = float __attribute__((vector_size(64)));

// Exceeds the rounding error of a squared distance.
constexpr float kRoundingMargin = 1e-4;

// Compares kProductsPerTile balls with kTileSize registers of queries at a time.
template <typename Floats, std::size_t kTileSize>
[[gnu::always_inline]] inline void filter_tile(const QueryPanel& panel, const ProductBall* balls,
                                               std::uint64_t* query_masks) {
  constexpr std::size_t kLaneCount = sizeof(Floats) / sizeof(float);
  alignas(64) float scores[kProductsPerTile][kPanelWidth];
  for (std::size_t first = 0; first < kPanelWidth; first += kTileSize * kLaneCount) {
    Floats sums[kProductsPerTile][kTileSize] = {};
    for (std::size_t axis = 0; axis < kDimension; ++axis) {
      for (std::size_t tile = 0; tile < kTileSize; ++tile) {
        Floats queries;
        std::memcpy(&queries, &panel.components[axis][first + tile * kLaneCount], sizeof(queries));
        for (std::size_t product = 0; product < kProductsPerTile; ++product) {
          sums[product][tile] += queries * balls[product].center[axis];
        }
      }
    }
    for (std::size_t product = 0; product < kProductsPerTile; ++product) {
      for (std::size_t tile = 0; tile < kTileSize; ++tile) {
        const Floats sum = sums[product][tile];
        std::memcpy(&scores[product][first + tile * kLaneCount], &sum, sizeof(sum));
      }
    }
  }
  for (std::size_t product = 0; product < kProductsPerTile; ++product) {
    const float squared_norms = 1 + balls[product].squared_center_norm - kRoundingMargin;
    const float radius = balls[product].radius;
    std::uint32_t masks[2] = {};
    for (std::uint32_t half = 0; half < 2; ++half) {
      for (std::uint32_t bit = 0; bit < kPanelWidth / 2; ++bit) {
        const std::size_t lane = half * kPanelWidth / 2 + bit;
        const float limit = panel.max_distances[lane] + radius;
        const bool is_near = squared_norms - 2 * scores[product][lane] <= limit * limit;
        masks[half] |= static_cast<std::uint32_t>(is_near) << bit;
      }
    }
    query_masks[product] = masks[0] | std::uint64_t{masks[1]} << 32;
  }
}

void filter_tile_portable(const QueryPanel& panel, const ProductBall* balls,
                          std::uint64_t* query_masks) {
  filter_tile<Floats4, 2>(panel, balls, query_masks);
}

[[gnu::target("avx2,fma")]] void filter_tile_avx2(const QueryPanel& panel, const ProductBall* balls,
                                                  std::uint64_t* query_masks) {
  filter_tile<Floats8, 2>(panel, balls, query_masks);
}

[[gnu::target("avx512f")]] void filter_tile_avx512(const QueryPanel& panel,
                                                   const ProductBall* balls,
                                                   std::uint64_t* query_masks) {
  filter_tile<Floats16, 4>(panel, balls, query_masks);
}

}  // namespace

ProductBall compute_ball(std::span<const Vector> images) {
  ProductBall ball{};
  const float weight = 1.0F / images.size();
  for (const Vector& image : images) {
    for (std::size_t axis = 0; axis < kDimension; ++axis) ball.center[axis] += weight * image[axis];
  }
  ball.squared_center_norm = compute_dot_product(ball.center, ball.center);
  float min_score = 1;
  for (const Vector& image : images)
    min_score = std::min(min_score, compute_dot_product(ball.center, image));
  ball.radius = std::sqrt(1 + ball.squared_center_norm - 2 * min_score + kRoundingMargin);
  return ball;
}

void filter_products(const QueryPanel& panel, std::span<const ProductBall> balls,
                     std::uint64_t* query_masks) {
  const auto kernel =
      simd::select_kernel(filter_tile_portable, filter_tile_avx2, filter_tile_avx512);
  for (std::size_t index = 0; index < balls.size(); index += kProductsPerTile)
    kernel(panel, &balls[index], query_masks + index);
}

}  // namespace kestrel::load

#include "index/cells/tile_kernels.h"

#include <gmock/gmock.h>

#include "index/cells/stop_rule.h"
#include "index/cells/vector_math.h"
#include "index/simd/instruction_set.h"

namespace kestrel::cells {
namespace {

constexpr std::uint32_t kAllTiles = (1U << kMaxExtentTileCount) - 1;

using Masks = std::array<std::uint32_t, kMaxExtentTileCount>;

// `scan` writes matches to its argument, and returns their end.
template <typename Scan>
Masks collect_masks(Scan scan) {
  std::array<TileMatches, kMaxExtentTileCount + 1> matches;
  Masks masks{};
  for (const TileMatches& match : std::span(matches.data(), scan(matches.data())))
    masks.at(match.tile) = match.slot_mask;
  return masks;
}

class TileKernelsTest : public testing::TestWithParam<simd::InstructionSet> {
 protected:
  const TileKernels& kernels_ = *std::array{&kPortableTileKernels, &kAvx2TileKernels,
                                            &kAvx512TileKernels}[static_cast<int>(GetParam())];
  std::mt19937_64 generator_{1};
};

TEST_P(TileKernelsTest, SignScanEqualsThePortableOne) {
  std::size_t match_count = 0;
  for (int trial = 0; trial < 500; ++trial) {
    std::array<SignTile, kMaxExtentTileCount> tiles;
    Extent extent{};
    for (std::size_t tile = 0; tile < tiles.size(); ++tile) {
      for (auto& row : tiles[tile].bytes) std::ranges::generate(row, std::ref(generator_));
      extent.max_radii[tile] = 150 + generator_() % 106;
      extent.min_radii[tile] = generator_() % extent.max_radii[tile];
      extent.min_cosines[tile] = 127 - generator_() % 160;
    }
    Vector query = draw_unit_vector(generator_);
    // A dominant axis saturates the weights.
    if (trial % 4 == 0) query[trial % kDimension] = 1;
    const simd::Int8Vector code = encode_direction(draw_unit_vector(generator_));
    const float scale = 0.001F * (trial % 3);
    Vector centroid;
    std::ranges::copy(code, centroid.begin());
    const CellOffset offset{query.data(), code.data(), scale,
                            (view_column(query) - scale * view_column(centroid)).squaredNorm()};
    const Ball balls[] = {make_ball(0.9F, kExactRule), make_ball(0.7F, HitRule{})};
    const std::size_t tile_count = 1 + generator_() % tiles.size();
    const auto scan_with = [&](const TileKernels& kernels) {
      SignTest test;
      kernels.prepare_test(offset, extent, tile_count, balls, 1 + trial % 2, test);
      return collect_masks([&](TileMatches* matches) {
        return kernels.scan_signs(test, tiles.data(), 0, Masks{}.data(), matches);
      });
    };
    const Masks expected = scan_with(kPortableTileKernels);
    ASSERT_EQ(scan_with(kernels_), expected) << "trial=" << trial;
    match_count += std::ranges::count_if(expected, [](auto mask) { return mask % 0xFFFF != 0; });
  }
  EXPECT_GT(match_count, 200) << "too few tiles have both passing and failing nodes";
}

INSTANTIATE_TEST_SUITE_P(InstructionSets, TileKernelsTest,
                         testing::ValuesIn(simd::get_supported_instruction_sets()));

}  // namespace
}  // namespace kestrel::cells

#include "index/cells/tile_kernels.h"

#include <gmock/gmock.h>

#include "index/cells/vector_math.h"
#include "index/simd/instruction_set.h"

namespace kestrel::cells {
namespace {

class TileKernelsTest : public testing::TestWithParam<simd::InstructionSet> {
 protected:
  Centroid draw_centroid(float max_scale) {
    Centroid centroid{encode_direction(draw_unit_vector(generator_)),
                      max_scale * (generator_() % 3) / 2, 0, 0.7F, 0.2F};
    for (const std::int8_t component : centroid.code)
      centroid.squared_norm += std::pow(centroid.scale * component, 2.0F);
    return centroid;
  }

  const TileKernels& kernels_ = *std::array{&kPortableTileKernels, &kAvx2TileKernels,
                                            &kAvx512TileKernels}[static_cast<int>(GetParam())];
  std::mt19937_64 generator_{1};
};

TEST_P(TileKernelsTest, CenterSelectionEqualsThePortableOne) {
  std::vector<Centroid> centroids(50);
  std::ranges::generate(centroids, [&] { return draw_centroid(0.003F); });
  // The largest product.
  std::ranges::fill(centroids[0].code, -127);
  std::vector<std::uint32_t> indexes(100 + kListPadding);
  std::size_t admitted_count = 0;
  for (std::size_t count = 0; count < 100; ++count) {
    std::ranges::generate(indexes, [&] { return generator_() % centroids.size(); });
    simd::Int16Query query = simd::quantize_query(draw_unit_vector(generator_));
    if (count % 10 == 0) std::ranges::fill(query.components, 32'000);
    const auto select_with = [&](const TileKernels& kernels) {
      std::vector<RankedCenter> centers(indexes.size());
      centers.resize(kernels.select_centers(query, centroids.data(), indexes.data(), count,
                                            {0.6F, 1.2F, 1.1F}, centers.data()));
      std::vector<std::pair<float, std::uint32_t>> pairs;
      pairs.reserve(centers.size());
      for (const RankedCenter center : centers)
        pairs.emplace_back(center.squared_distance, center.index);
      return pairs;
      pairs.reserve(centers.size());
    };
    const auto expected = select_with(kPortableTileKernels);
    ASSERT_EQ(select_with(kernels_), expected) << "count=" << count;
    admitted_count += expected.size();
  }
  EXPECT_THAT(admitted_count, testing::AllOf(testing::Gt(1000), testing::Lt(4000)));
}

TEST_P(TileKernelsTest, SignScanEqualsThePortableOne) {
  std::size_t match_count = 0;
  for (int trial = 0; trial < 500; ++trial) {
    std::array<SignTile, kMaxExtentTileCount> tiles;
    for (SignTile& tile : tiles) {
      for (auto& row : tile.bytes) std::ranges::generate(row, std::ref(generator_));
    }
    Extent extent{.node_count =
                      static_cast<std::uint32_t>(generator_() % (tiles.size() * kTileSize + 1))};
    for (std::size_t tile = 0; tile < tiles.size(); ++tile) {
      extent.max_radii[tile] = 128 + generator_() % 128;
      extent.min_radii[tile] = generator_() % extent.max_radii[tile];
      extent.min_cosines[tile] = 127 - generator_() % 160;
    }
    Vector query = draw_unit_vector(generator_);
    // A dominant axis saturates the weights.
    if (trial % 4 == 0) query[trial % kDimension] = 1;
    const Centroid centroid = draw_centroid(0.002F);
    Vector point;
    std::ranges::copy(centroid.code, point.begin());
    const float squared_distance =
        (view_column(query) - centroid.scale * view_column(point)).squaredNorm();
    const ExtentScan scan{query.data(),
                          &centroid,
                          &extent,
                          tiles.data(),
                          {{{0.45F, HUGE_VALF, HUGE_VALF}, 1}, {{0.77F, 1.2F, 0}, 0}},
                          static_cast<std::size_t>(1 + trial % 2),
                          trial % 7 == 0};
    const auto scan_with = [&](const TileKernels& kernels) {
      std::array<QueuedExtent, 1 + kMaxScannedExtentCount + kListPadding> queue{
          {{{squared_distance, 0}, 0}}};
      std::vector<TileMatches> matches(kMatchCapacity);
      matches.resize(kernels.scan_extents(scan, queue.data(), 1, matches.data()).match_count);
      std::array<std::uint32_t, kMaxExtentTileCount> masks{};
      for (const TileMatches& match : matches) masks.at(match.tile) = match.slot_mask;
      return masks;
    };
    const auto expected = scan_with(kPortableTileKernels);
    ASSERT_EQ(scan_with(kernels_), expected) << "trial=" << trial;
    match_count += std::ranges::count_if(expected, [](auto mask) { return mask % 0xFFFF != 0; });
  }
  EXPECT_GT(match_count, 200) << "too few tiles have both passing and failing nodes";
}

INSTANTIATE_TEST_SUITE_P(InstructionSets, TileKernelsTest,
                         testing::ValuesIn(simd::get_supported_instruction_sets()));

}  // namespace
}  // namespace kestrel::cells

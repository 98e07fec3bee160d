#include "index/cells/owner_prefilter.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "index/cells/cell_index.h"
#include "index/simd/instruction_set.h"

namespace kestrel::cells {
namespace {

TEST(OwnerPrefilterTest, AdmitsEveryVisibleOwnerAndFewOthersWithEachInstructionSet) {
  std::vector<std::uint16_t> slot_owners(kOwnerCount);
  std::iota(slot_owners.begin(), slot_owners.end(), 0);
  std::vector<std::uint8_t> visible_owners(kOwnerCount);
  std::mt19937_64 generator(1);
  visible_owners.front() = visible_owners.back() = 1;
  for (int index = 0; index < 18; ++index) visible_owners[generator() % kOwnerCount] = 200;
  const OwnerPrefilter prefilter = OwnerPrefilter::create(visible_owners);
  std::vector<std::vector<bool>> results;
  // The last instruction set is the default.
  for (const simd::InstructionSet instruction_set : simd::get_supported_instruction_sets()) {
    simd::set_instruction_set(instruction_set);
    std::vector<TileMatches> tiles;
    for (std::uint32_t tile = 0; tile < kOwnerCount / kTileSize; ++tile)
      tiles.push_back({tile, (1U << kTileSize) - 1, 0});
    prefilter.filter_tiles(slot_owners.data(), tiles);
    std::vector<bool>& is_admitted = results.emplace_back(kOwnerCount);
    for (std::size_t owner = 0; owner < kOwnerCount; ++owner) {
      is_admitted[owner] = (tiles[owner / kTileSize].slot_mask >> owner % kTileSize & 1) != 0;
      EXPECT_TRUE(is_admitted[owner] || visible_owners[owner] == 0) << "owner=" << owner;
    }
    EXPECT_LT(std::count(is_admitted.begin(), is_admitted.end(), true), kOwnerCount / 100);
    EXPECT_EQ(is_admitted, results.front());
  }
}

}  // namespace
}  // namespace kestrel::cells

#include "index/simd/walk_kernels.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "index/simd/instruction_set.h"

namespace kestrel::simd {
namespace {

class WalkKernelsTest : public testing::TestWithParam<InstructionSet> {
 protected:
  void SetUp() override { set_instruction_set(GetParam()); }

  std::mt19937 generator_;
};

void write_slot(std::vector<std::uint8_t>& lists, std::size_t owner, std::size_t slot,
                std::uint32_t index) {
  for (int bit = 0; bit < kEdgeBits; ++bit) {
    const std::size_t position = owner * kEdgeListBytes * 8 + slot * kEdgeBits + bit;
    lists[position / 8] |= (index >> bit & 1) << position % 8;
  }
}

TEST_P(WalkKernelsTest, VisitsEachValidTargetOnceInSlotOrder) {
  constexpr std::uint32_t kNodeCount = 3U << (kEdgeBits - 2);
  for (const std::size_t owner_count :
       {std::size_t{0}, std::size_t{1}, std::size_t{5}, kMaxOwnerCount}) {
    std::vector<std::uint8_t> lists(owner_count * kEdgeListBytes);
    std::vector<std::uint32_t> words(kNodeCount / 32);
    std::vector<std::uint32_t> owners;
    std::set<std::uint32_t> visited;
    for (std::uint32_t owner = owner_count; owner-- > 0;) {
      owners.push_back(owner);
      visited.insert(owner);
      words[0] |= 1U << owner;
    }
    std::vector<std::uint32_t> expected;
    for (const std::uint32_t owner : owners) {
      for (std::size_t slot = 0; slot < kEdgeCount; ++slot) {
        // Half of the targets repeat or share a word, and an eighth are beyond kNodeCount.
        const std::uint32_t target = generator_() % (generator_() % 2 == 0 ? 100 : 1U << kEdgeBits);
        write_slot(lists, owner, slot, target);
        if (target < kNodeCount && visited.insert(target).second) expected.push_back(target);
      }
    }
    std::vector<std::uint32_t> targets(owner_count * kEdgeCount + kWalkPadding);
    const auto visit_edges = [&] {
      return get_walk_kernels().visit_edges(lists.data(), owners.data(), owner_count, kNodeCount,
                                            words.data(), targets.data());
    };
    EXPECT_EQ(std::vector(targets.begin(), targets.begin() + visit_edges()), expected);
    EXPECT_EQ(visit_edges(), 0);
  }
}

TEST_P(WalkKernelsTest, ScoresAndTakesRowsOfAnyCount) {
  std::vector<Int8Vector> rows(50);
  for (Int8Vector& row : rows) {
    for (std::int8_t& component : row)
      component = static_cast<std::int8_t>(generator_() % 255 - 127);
  }
  const Int16Query query = widen_to_query(rows[0]);
  for (std::size_t count = 0; count < 20; ++count) {
    std::vector<std::uint32_t> indexes(count + kWalkPadding);
    for (std::uint32_t& index : indexes) index = generator_() % rows.size();
    std::vector<float> cosines(indexes.size());
    get_walk_kernels().score_rows(query, rows.data(), indexes.data(), count, cosines.data());
    std::vector<float> taken_cosines(indexes.size());
    std::vector<std::uint32_t> taken_indexes(indexes.size());
    const TakenCosines taken = get_walk_kernels().take_cosines(
        cosines.data(), indexes.data(), count, 0, taken_cosines.data(), taken_indexes.data());

    std::size_t expected_count = 0;
    float expected_maximum = kTakenCosine;
    for (std::size_t rank = 0; rank < count; ++rank) {
      const float cosine = compute_cosine(query, rows[indexes[rank]]);
      EXPECT_EQ(cosines[rank], cosine >= 0 ? kTakenCosine : cosine);
      if (cosine >= 0) {
        EXPECT_EQ(taken_cosines[expected_count], cosine);
        EXPECT_EQ(taken_indexes[expected_count++], indexes[rank]);
      } else {
        expected_maximum = std::max(expected_maximum, cosine);
      }
    }
    EXPECT_EQ(taken.count, expected_count);
    EXPECT_EQ(taken.max_remaining, expected_maximum);
  }
}

INSTANTIATE_TEST_SUITE_P(InstructionSets, WalkKernelsTest,
                         testing::ValuesIn(get_supported_instruction_sets()));

}  // namespace
}  // namespace kestrel::simd

#include "index/simd/huge_array.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>

namespace kestrel::simd {
namespace {

TEST(HugeArenaTest, ArraysAreAdjacentAndOutliveTheArenaAndEachOther) {
  constexpr std::size_t kSize = 3000;
  const std::size_t array_bytes = HugeArena::round_up_to_pages(kSize * sizeof(std::uint32_t));
  HugeArray<std::uint32_t> first;
  HugeArray<std::uint32_t> second;
  {
    HugeArena arena(3 * array_bytes);
    first = arena.take_array<std::uint32_t>(kSize);
    EXPECT_EQ(arena.take_array<char>(0).size(), 0);
    second = arena.take_array<std::uint32_t>(kSize);
  }
  EXPECT_EQ(second.data(), first.data() + array_bytes / sizeof(std::uint32_t));
  std::ranges::fill(first, 1);
  first = {};
  EXPECT_EQ(std::ranges::count(second, 0), kSize);
}

}  // namespace
}  // namespace kestrel::simd

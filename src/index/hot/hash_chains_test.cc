#include "index/hot/hash_chains.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/bytes.h"

namespace kestrel::hot {
namespace {

// Each key has three consecutive items.
std::uint64_t hash_item(std::uint32_t item) { return mix_bits(item / 3); }

TEST(HashChainsTest, VisitsItemsOfKeyNewestFirst) {
  HashChains chains(3000);
  for (std::uint32_t item = 0; item < 3000; ++item) chains.add_item(hash_item(item), hash_item);
  for (std::uint32_t first = 0; first < 3000; first += 3) {
    std::vector<std::uint32_t> actual;
    chains.visit_candidates(hash_item(first), [&](std::uint32_t item) {
      if (item / 3 == first / 3) actual.push_back(item);
      return true;
    });
    ASSERT_EQ(actual, (std::vector{first + 2, first + 1, first}));
  }
}

TEST(HashChainsTest, HoldsItemsWhoseHashHasNoTopBits) {
  HashChains chains(1);
  chains.add_item(0, [](std::uint32_t) { return 0; });
  std::vector<std::uint32_t> actual;
  chains.visit_candidates(0, [&](std::uint32_t item) {
    actual.push_back(item);
    return true;
  });
  EXPECT_EQ(actual, std::vector{0U});
}

TEST(HashChainsTest, SplitsDuringTraversalHideNoItem) {
  for (std::uint32_t first = 0; first < 300; first += 3) {
    HashChains chains(3000);
    std::uint32_t item_count = 0;
    // Equal tags make the visitor run for the other keys of the bucket too.
    const auto get_hash = [](std::uint32_t item) { return hash_item(item) >> 8; };
    const auto grow_table = [&](std::uint32_t size) {
      for (; item_count < size; ++item_count) chains.add_item(get_hash(item_count), get_hash);
    };
    grow_table(300);
    bool is_found = false;
    chains.visit_candidates(get_hash(first), [&](std::uint32_t item) {
      grow_table(3000);
      is_found |= item == first;
      return true;
    });
    ASSERT_TRUE(is_found) << "item=" << first;
  }
}

}  // namespace
}  // namespace kestrel::hot

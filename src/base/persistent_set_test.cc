#include "base/persistent_set.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace kestrel {
namespace {

// Makes trees of four levels from a few thousand items.
struct SmallLeaf : PlainLeaf<int> {
  using PlainLeaf::PlainLeaf;
  static constexpr std::size_t kMaxSize = 4;
};
using Set = PersistentSet<int, SmallLeaf>;

std::size_t count_unshared_items(const Set& old_set, const Set& new_set) {
  std::size_t item_count = 0;
  Set::visit_unshared_items(old_set, new_set, [&](const int*, const int*) { ++item_count; });
  return item_count;
}

TEST(PersistentSetTest, RandomEditsMatchStdSetAndLeaveCopiesUnchanged) {
  std::mt19937_64 random(1);
  Set actual;
  std::set<int> expected;
  for (int step = 0; step < 300; ++step) {
    std::map<int, bool> insertions;
    const std::uint64_t insertion_share = random() % 3;  // In halves.
    for (auto count = random() % (step % 4 == 0 ? 60'000 : 8); count > 0; --count) {
      insertions[static_cast<int>(random() % 6000)] = random() % 2 < insertion_share;
    }
    const Set previous = actual;
    std::set<int> replayed = expected;
    std::vector<Set::Edit> edits;
    for (const auto& [item, is_insertion] : insertions) {
      edits.push_back({item, is_insertion});
      is_insertion ? void(expected.insert(item)) : void(expected.erase(item));
    }
    actual.apply_edits(edits);
    ASSERT_EQ(previous.list_items(), std::vector(replayed.begin(), replayed.end()));

    Set::visit_unshared_items(previous, actual, [&](const int* old_item, const int* new_item) {
      ASSERT_TRUE(old_item != nullptr || replayed.insert(*new_item).second);
      ASSERT_TRUE(new_item != nullptr || replayed.erase(*old_item) == 1);
    });
    ASSERT_EQ(replayed, expected);
    ASSERT_EQ(actual.get_size(), expected.size());
    for (int item = step % 50 - 1; item <= 6000; item += 50) {
      ASSERT_EQ(actual.contains(item), expected.contains(item));
    }
    const std::size_t first_index = random() % (expected.size() + 1);
    std::vector slice(std::next(expected.begin(), first_index), expected.end());
    slice.resize(std::min<std::size_t>(slice.size(), 77));
    ASSERT_EQ(actual.list_items(first_index, 77), slice);
  }
}

TEST(PersistentSetTest, OneEditCopiesAtMostTwoLeaves) {
  std::vector<Set::Edit> edits;
  for (int item = 0; item < 100'000; item += 2) edits.push_back({item, true});
  Set set;
  set.apply_edits(edits);
  for (int item = 0; item < 100'000; item += 331) {
    const Set previous = set;
    set.apply_edits({{{item, item % 2 == 1}}});
    ASSERT_LE(count_unshared_items(previous, set), 2 * SmallLeaf::kMaxSize + 1);
  }
}

}  // namespace
}  // namespace kestrel

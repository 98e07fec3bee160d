#include "roles/log/state/product_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "support/status_assertions.h"

namespace kestrel::log {
namespace {

TEST(ProductSetTest, RandomEditsMatchStdSetAndLeaveASnapshotUnchanged) {
  std::mt19937_64 random(1);
  ProductSet actual;
  std::set<ProductId> expected;
  for (int step = 0; step < 60; ++step) {
    // Dense IDs around 0 and the largest value, and sparse ones between.
    std::vector<ProductId> ids(random() % 2000);
    for (ProductId& id : ids) id = (random() % 3000 - 1500) << (random() % 2 * 53);
    const SnapshotPart snapshot = actual.capture_snapshot();
    const bool is_insertion = step % 3 != 2;
    is_insertion ? actual.insert_ids(ids) : actual.erase_ids(ids);

    std::vector<ProductId> stored_ids;
    ASSERT_OK(snapshot([&](const pb::LogSnapshotBlock& block) {
      std::ranges::copy(block.delisted_product_ids(), std::back_inserter(stored_ids));
      return Status();
    }));
    ASSERT_EQ(stored_ids, std::vector(expected.begin(), expected.end()));
    for (const ProductId id : ids)
      is_insertion ? void(expected.insert(id)) : void(expected.erase(id));
    ASSERT_EQ(actual.get_size(), expected.size());
    const ProductId min_id = ids.empty() ? 0 : ids.front();
    std::vector<ProductId> expected_page(expected.lower_bound(min_id), expected.end());
    expected_page.resize(std::min<std::size_t>(expected_page.size(), 300));
    ASSERT_EQ(actual.list_ids(min_id, 300), expected_page);
    for (const ProductId id : ids) ASSERT_EQ(actual.contains(id + 1), expected.contains(id + 1));
  }
}

}  // namespace
}  // namespace kestrel::log

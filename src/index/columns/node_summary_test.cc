#include "index/columns/node_summary.h"

#include <gmock/gmock.h>

#include "index/columns/node_matcher.h"

namespace kestrel::columns {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(NodeSummaryTest, KeysKeepTheOrderAndElevenBits) {
  std::vector<std::int32_t> values = {INT32_MIN, INT32_MAX};
  for (int bit = 0; bit < 31; ++bit) {
    for (const int offset : {-2, -1, 0, 1})
      values.insert(values.end(), {(1 << bit) + offset, -(1 << bit) + offset});
  }
  std::ranges::sort(values);
  EXPECT_TRUE(std::ranges::is_sorted(values, {}, encode_key));
  EXPECT_GT(encode_key(INT32_MIN), kUnsetKey);
  for (std::int32_t value = -2048; value < 2048; ++value)
    ASSERT_LT(encode_key(value), encode_key(value + 1)) << value;
  EXPECT_LT(encode_key(1'000'000), encode_key(1'001'000));
}

TEST(NodeSummaryTest, ListsTheChangesOfAPublishedSummaryUntilTheyExpire) {
  NodeSummary summary(100);
  const AttributeWord price{0, AttributeKind::kInteger, 0, 7};
  summary.store_node(1, AttributeSpan(&price, 1), 10);
  summary.publish_rows(0);
  summary.store_node(2, AttributeSpan(&price, 1), 20);
  summary.store_node(3, std::nullopt, 30);
  EXPECT_THAT(summary.list_changed_nodes(0), ElementsAre(2, 3));
  EXPECT_THAT(summary.list_changed_nodes(20), ElementsAre(3));
  summary.expire_history(30);
  EXPECT_THAT(summary.list_changed_nodes(0), IsEmpty());

  const Condition condition{.min = 7, .max = 7};
  const NodeMatcher matcher(summary, {&condition, 1});
  std::vector<std::uint32_t> nodes = {3, 0, 2, 4};
  matcher.filter_nodes(nodes);
  EXPECT_THAT(nodes, ElementsAre(3, 2));
  nodes.clear();
  matcher.append_nodes(0, 2, nodes);
  EXPECT_THAT(nodes, ElementsAre(1));
}

}  // namespace
}  // namespace kestrel::columns

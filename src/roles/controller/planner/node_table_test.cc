#include "roles/controller/planner/node_table.h"

#include <gtest/gtest.h>

namespace kestrel::planner {
namespace {

// Each log leader counts a stalled node's age_ms from the start of its own term.
TEST(NodeTableTest, LeaderChangeDoesNotResetTheSilenceOfAStalledNode) {
  constexpr TimeMs kTermDurationMs = 10'000;
  NodeTable table;
  pb::NodeStatus status;
  status.set_name("hot-0");
  table.update_statuses({&status, 1}, 0);
  status.set_stalled_component("disk");
  TimeMs time_ms = 1000;
  for (; time_ms < 10 * kTermDurationMs; time_ms += 1000) {
    status.set_age_ms(time_ms % kTermDurationMs);
    table.update_statuses({&status, 1}, time_ms);
    ASSERT_EQ(table.get_silence_ms("hot-0"), time_ms);
  }
  status.clear_stalled_component();
  status.set_age_ms(0);
  table.update_statuses({&status, 1}, time_ms);
  EXPECT_TRUE(table.is_responsive("hot-0"));
}

class UnreachableNodeTest : public testing::Test {
 protected:
  // The first `unreachable_count` of four hot nodes are unreachable.
  void run_for_seconds(int seconds, int unreachable_count) {
    std::array<pb::NodeStatus, 4> statuses;
    for (int index = 0; index < 4; ++index) {
      statuses[index].set_name("hot-" + std::to_string(index));
      statuses[index].set_role("hot");
      statuses[index].set_is_unreachable(index < unreachable_count);
    }
    for (; seconds > 0; --seconds) table.update_statuses(statuses, time_ms += 1000);
  }

  NodeTable table;
  TimeMs time_ms = 0;
};

TEST_F(UnreachableNodeTest, IsSilentThroughTheRestartOfAGateway) {
  run_for_seconds(51, 2);
  run_for_seconds(5, 0);
  run_for_seconds(35, 2);
  EXPECT_EQ(table.get_silence_ms("hot-0"), 90'000);
  EXPECT_TRUE(table.is_responsive("hot-2"));
  run_for_seconds(7, 0);
  EXPECT_TRUE(table.is_responsive("hot-0"));
}

TEST_F(UnreachableNodeTest, StaysResponsiveAfterShortReports) {
  for (int round = 0; round < 10; ++round) {
    run_for_seconds(2, 1);
    run_for_seconds(1, 0);
    ASSERT_TRUE(table.is_responsive("hot-0"));
    run_for_seconds(1, 0);
  }
}

TEST_F(UnreachableNodeTest, StaysResponsiveIfMostOfItsTierIsUnreachable) {
  run_for_seconds(100, 3);
  EXPECT_EQ(table.get_silence_ms("hot-0"), 0);
}

}  // namespace
}  // namespace kestrel::planner

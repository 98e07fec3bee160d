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

}  // namespace
}  // namespace kestrel::planner

#include "io/rpc/loop_scaler.h"

#include <gmock/gmock.h>

#include <array>

namespace kestrel::rpc {
namespace {

// Returns the number of active loops after `window_count` windows of `load` cores, spread evenly.
std::size_t run_windows(LoopScaler& scaler, std::size_t active_count, double load,
                        int window_count) {
  for (; window_count > 0; --window_count) {
    std::array<double, 4> shares = {};
    std::fill_n(shares.begin(), active_count, std::min(load / active_count, 1.0));
    active_count = scaler.finish_window(shares);
  }
  return active_count;
}

TEST(LoopScalerTest, CountRisesAtOnceAndFallsSlowly) {
  LoopScaler scaler;
  EXPECT_EQ(run_windows(scaler, 1, 0.6, 100), 1);
  EXPECT_EQ(run_windows(scaler, 1, 1.2, 1), 2);
  EXPECT_EQ(run_windows(scaler, 2, 0.6, 100), 2);
  EXPECT_EQ(run_windows(scaler, 2, 10, 5), 4);
  EXPECT_EQ(run_windows(scaler, 4, 0.1, 5), 4);
  EXPECT_EQ(run_windows(scaler, 4, 0.1, 100), 1);
}

TEST(AssignConnectionsTest, ConnectionsMoveOnlyFromInactiveOrOverloadedLoops) {
  using Loads = std::vector<ConnectionLoad>;
  using testing::ElementsAre;
  EXPECT_THAT(assign_connections(Loads{{1, 100}, {0, 90}, {3, 1}}, 2), ElementsAre(1, 0, 0));
  EXPECT_THAT(assign_connections(Loads{{0, 100}, {0, 90}, {1, 1}}, 2), ElementsAre(0, 1, 1));
  EXPECT_THAT(assign_connections(Loads{{1, 100}, {2, 90}}, 1), ElementsAre(0, 0));
}

}  // namespace
}  // namespace kestrel::rpc

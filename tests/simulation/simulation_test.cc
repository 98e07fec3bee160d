#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/cluster_simulation.h"
#include "simulation/log_simulation.h"

namespace kestrel::simulation {
namespace {

class SilentLogEnvironment : public testing::Environment {
  void SetUp() override { spdlog::set_level(spdlog::level::off); }
};
// NOLINTNEXTLINE(cert-err58-cpp)
const auto* const kSilentLog = testing::AddGlobalTestEnvironment(new SilentLogEnvironment());

TEST(SimulationTest, LogRunDependsOnlyOnSeed) {
  const Counters expected = simulate_log(1);
  EXPECT_NE(simulate_log(2), expected);
  EXPECT_EQ(simulate_log(1), expected);
}

TEST(SimulationTest, ClusterRunDependsOnlyOnSeed) {
  const Counters expected = simulate_cluster(1);
  EXPECT_NE(simulate_cluster(2), expected);
  EXPECT_EQ(simulate_cluster(1), expected);
}

// The other properties hold trivially in a cluster that rejects its writes.
TEST(SimulationTest, ClusterAcceptsMostWrites) {
  Counters counters = simulate_cluster(1);
  EXPECT_GT(counters["accepted_writes"], 100);
  EXPECT_GT(counters["accepted_writes"], counters["rejected_writes"]);
}

}  // namespace
}  // namespace kestrel::simulation

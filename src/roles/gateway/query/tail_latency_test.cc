// Replica selection, hedging and ejection under open-loop load, in simulated time.
#include <gtest/gtest.h>

#include "support/fake_search_cluster.h"

namespace kestrel::query {
namespace {

using namespace std::chrono_literals;

std::uint32_t get_limit(const pb::ReadRequest& request) { return request.search().limit(); }

struct LoadReport {
  Clock::duration p99_latency;
  std::size_t partial_count = 0;
  double extra_attempt_ratio = 0;
};

class TailLatencyTest : public testing::Test, public FakeSearchCluster {
 protected:
  TailLatencyTest() {
    for (auto& [name, node] : nodes) {
      node.latency = 3ms;
      node.mean_extra_latency = 1ms;
    }
    run_load(3s);
    healthy_report = run_load(3s);
  }

  // 1,000 searches per second.
  LoadReport run_load(Clock::duration duration) {
    for (auto& [name, node] : nodes) node.requests.clear();
    LoadReport report;
    std::vector<Clock::duration> latencies;
    double first_count = 0;
    double extra_count = 0;
    const std::size_t search_count = duration / 1ms;
    for (std::size_t index = 0; index < search_count; ++index) {
      start_read(make_search(), [&, start = now.steady](const Result<ReadResult>& result) {
        latencies.push_back(now.steady - start);
        report.partial_count += result->coverage.is_partial();
        first_count += result->statistics.attempt_count - result->statistics.extra_attempt_count;
        extra_count += result->statistics.extra_attempt_count;
      });
      advance_time(1ms);
    }
    while (latencies.size() < search_count) advance_time(1ms);
    std::ranges::sort(latencies);
    report.p99_latency = latencies[search_count * 99 / 100];
    report.extra_attempt_ratio = extra_count / first_count;
    return report;
  }

  int count_full_answers_of_burst(int search_count) {
    int full_count = 0;
    for (int index = 0; index < search_count; ++index) {
      start_read(make_search(),
                 [&](const auto& result) { full_count += result->coverage.is_full(); });
    }
    advance_time(400ms);
    return full_count;
  }

  void expect_tolerated(const LoadReport& report) const {
    EXPECT_EQ(report.partial_count, 0);
    EXPECT_LE(report.p99_latency.count(), 2 * healthy_report.p99_latency.count());
    EXPECT_LE(report.extra_attempt_ratio, 0.1);
  }

  LoadReport healthy_report;
};

TEST_F(TailLatencyTest, HealthyReplicasShareLoadWithFewHedges) {
  EXPECT_LT(healthy_report.extra_attempt_ratio, 0.01);
  EXPECT_NEAR(nodes["cold-0"].requests.size(), nodes["cold-1"].requests.size(), 300);
}

TEST_F(TailLatencyTest, ExpensiveSearchOnAResponsiveNodeIsHedgedOnlyLate) {
  ReadSpec spec = make_search(TierSelection::kHotOnly);
  spec.request.mutable_search()->set_limit(kSlowLimit);
  start_read(spec, [](const auto&) {});
  const auto count_slow_requests = [&] {
    return std::ranges::count(nodes["hot-0"].requests, kSlowLimit, get_limit) +
           std::ranges::count(nodes["hot-1"].requests, kSlowLimit, get_limit);
  };
  run_load(140ms);
  EXPECT_EQ(count_slow_requests(), 0);
  run_load(50ms);
  EXPECT_EQ(count_slow_requests(), 1);
}

TEST_F(TailLatencyTest, BurstToResponsiveNodesIsNotShed) {
  EXPECT_EQ(count_full_answers_of_burst(2000), 2000);
}

TEST_F(TailLatencyTest, PausedNodeIsTolerated) {
  nodes["cold-0"].paused_until = now.steady + 1h;
  expect_tolerated(run_load(15s));
  EXPECT_LT(nodes["cold-0"].requests.size(), 20);
}

TEST_F(TailLatencyTest, BurstAfterAnIdlePeriodToleratesAPausedNode) {
  advance_time(20s);
  nodes["cold-0"].paused_until = now.steady + 1h;
  EXPECT_EQ(count_full_answers_of_burst(64), 64);
}

TEST_F(TailLatencyTest, DeadNodeIsTolerated) {
  nodes["hot-0"].is_down = true;
  expect_tolerated(run_load(5s));
}

TEST_F(TailLatencyTest, SlowNodeIsTolerated) {
  nodes["cold-0"].latency = 100ms;
  expect_tolerated(run_load(15s));
}

TEST_F(TailLatencyTest, NodeWithoutItsSegmentIsAvoided) {
  nodes["cold-0"].failures[get_fake_segment_id(kCold, 0)] = pb::TARGET_OUTCOME_NOT_HELD;
  expect_tolerated(run_load(5s));
  EXPECT_LT(nodes["cold-0"].requests.size(), 20);
}

TEST_F(TailLatencyTest, ResumedNodeRegainsItsShareGradually) {
  nodes["cold-0"].paused_until = now.steady + 2s;
  run_load(2s);
  run_load(300ms);
  EXPECT_LT(nodes["cold-0"].requests.size(), 50);
  run_load(2s);
  run_load(300ms);
  EXPECT_GT(nodes["cold-0"].requests.size(), 100);
}

TEST_F(TailLatencyTest, PausedColdTierGetsBoundedRequestsAndRecoversAtOnce) {
  nodes["cold-0"].paused_until = nodes["cold-1"].paused_until = now.steady + 10s;
  EXPECT_LE(run_load(10s).p99_latency, 300ms);
  EXPECT_LE(nodes["cold-0"].requests.size(), NodeHealth::kMaxOutstandingWhileSilent);
  advance_time(20ms);
  expect_tolerated(run_load(3s));
}

// The gateway and cold-0 were cut off together, and the gateway catches up first.
TEST_F(TailLatencyTest, ReturningGatewayAvoidsANodeThatHasNotCaughtUp) {
  is_log_reachable = false;
  nodes["cold-0"].stalled_position = position;
  advance_time(40s);
  for (int age_s = 39; age_s >= 0; --age_s)
    coordinator.get_history().add_record({++position, now.wall_ms - 1000 * age_s, now.steady});
  coordinator.get_freshness().add_confirmation({position, now.boot_ms, now});
  is_log_reachable = true;
  ASSERT_TRUE(coordinator.is_ready(now));
  EXPECT_TRUE(coordinator.is_connecting(now.steady));
  EXPECT_EQ(run_load(1s).partial_count, 0);
  EXPECT_EQ(nodes["cold-0"].requests.size(), 0);
  EXPECT_FALSE(coordinator.is_connecting(now.steady));
}

TEST_F(TailLatencyTest, OverloadedTierGetsAtMostTenPercentExtraAttempts) {
  for (auto& [name, node] : nodes) {
    for (const Tier tier : kTiers)
      node.failures[get_fake_segment_id(tier, 0)] = pb::TARGET_OUTCOME_OVERLOADED;
  }
  run_load(10s);
  const double ratio = run_load(10s).extra_attempt_ratio;
  EXPECT_GT(ratio, 0.05);
  EXPECT_LE(ratio, 0.1);
}

// Six machines with a hot and a cold node each, at 70% of the hot tier's capacity. Partitions form
// a ring, so a lost machine's share must pass from neighbor to neighbor.
class LostMachineTest : public testing::TestWithParam<bool>, public FakeSearchCluster {
 protected:
  static constexpr int kMachineCount = 6;
  static constexpr int kSearchesPerMs = 35;

  LostMachineTest() : FakeSearchCluster(make_fake_manifest(kMachineCount)) {
    for (auto& [name, node] : nodes) {
      node.latency = 3ms;
      node.mean_extra_latency = 1ms;
      node.service_time = name.starts_with("hot") ? 120us : 600us;
    }
  }

  void run_load(Clock::duration duration) {
    for (std::int64_t index = 0; index < kSearchesPerMs * (duration / 1ms); ++index) {
      const bool reads_cold_tier = random() % 5 == 0;
      ReadSpec spec = make_search(reads_cold_tier ? TierSelection::kAll : TierSelection::kHotOnly);
      Vector vector = {};
      vector[random() % (2 * kMachineCount)] = 1;
      spec.request.mutable_search()->set_vector(vector.data(), sizeof(vector));
      ++started_count;
      if (coordinator.can_start_read(0, now.steady)) {
        start_read(std::move(spec),
                   [=, this, start = now.steady](const Result<ReadResult>& result) {
                     timely_count += !result->coverage.is_partial() &&
                                     now.steady - start < (reads_cold_tier ? 150ms : 50ms);
                   });
      }
      advance_time(1000us / kSearchesPerMs);
    }
    for (auto& [name, node] : nodes) node.requests.clear();
  }

  std::mt19937 random{1};
  double started_count = 0;
  double timely_count = 0;
};

TEST_P(LostMachineTest, NearlyEveryAnswerIsCompleteAndTimely) {
  run_load(1s);
  for (const char* name : {"hot-2", "cold-2"}) {
    nodes[name].is_down = GetParam();
    if (!GetParam()) nodes[name].paused_until = now.steady + 1h;
  }
  run_load(2s);
  advance_time(400ms);
  EXPECT_GE(timely_count / started_count, 0.999);
}

INSTANTIATE_TEST_SUITE_P(, LostMachineTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Refusing" : "Silent"; });

// Eight machines with a replica of every hot partition. The gateway shares one with hot-0.
class LocalReplicaCluster : public FakeSearchCluster {
 public:
  static constexpr int kMachineCount = 8;
  static constexpr Clock::duration kServiceTime = 400us;

  struct Report {
    double local_share;
    double p99_latency_ms;
  };

  explicit LocalReplicaCluster(bool has_preference = true)
      : FakeSearchCluster(make_fake_manifest(kMachineCount, kMachineCount),
                          {has_preference ? "hot-0" : ""}) {
    for (auto& [name, node] : nodes) {
      node.latency = name == "hot-0" ? 300us : 2ms;
      node.mean_extra_latency = name == "hot-0" ? 500us : 2ms;
      node.service_time = kServiceTime;
    }
  }

  // Both loads are Poisson processes, in units of one node's capacity. Each remote node gets
  // `remote_load` from other gateways. Expects complete answers.
  Report run_load(double load, double remote_load, std::chrono::duration<double> duration) {
    for (auto& [name, node] : nodes) node.requests.clear();
    std::vector<double> latencies_ms;
    const double total_load = load + (kMachineCount - 1) * remote_load;
    for (const auto end = now.steady + duration; now.steady < end;) {
      advance_time(1ns * std::llround(kServiceTime / 1ns *
                                      std::exponential_distribution(total_load)(random_)));
      if (!std::bernoulli_distribution(load / total_load)(random_)) {
        FakeNode& node = nodes[fmt::format("hot-{}", 1 + random_() % (kMachineCount - 1))];
        node.busy_until = std::max(node.busy_until, now.steady) + node.service_time;
        continue;
      }
      start_read(make_search(TierSelection::kHotOnly), [&, start = now.steady](const auto& result) {
        EXPECT_FALSE(result->coverage.is_partial());
        latencies_ms.push_back((now.steady - start) / 1.0ms);
      });
    }
    advance_time(400ms);
    std::ranges::sort(latencies_ms);
    return {1.0 * nodes["hot-0"].requests.size() / latencies_ms.size(),
            latencies_ms[latencies_ms.size() * 99 / 100]};
  }

 private:
  std::mt19937 random_{1};
};

TEST(LocalReplicaTest, EquallyLoadedMachinesAnswerLocallyAndSooner) {
  for (const double load : {0.02, 0.3, 0.8}) {
    const auto report = LocalReplicaCluster().run_load(load, load, 2s / load);
    EXPECT_GT(report.local_share, 0.9) << load;
    EXPECT_LT(report.p99_latency_ms,
              LocalReplicaCluster(false).run_load(load, load, 2s / load).p99_latency_ms)
        << load;
  }
}

TEST(LocalReplicaTest, SlowerMachinePassesOnWhatItCannotServe) {
  LocalReplicaCluster cluster;
  cluster.nodes["hot-0"].service_time *= 2;
  const auto report = cluster.run_load(0.7, 0.7, 3s);
  EXPECT_NEAR(report.local_share, 0.65, 0.07);
  EXPECT_LT(report.p99_latency_ms, 15);
}

TEST(LocalReplicaTest, NodeWithAHighLatencyIsAvoided) {
  LocalReplicaCluster cluster;
  cluster.nodes["hot-0"].latency = 20ms;
  EXPECT_LT(cluster.run_load(0.6, 0.6, 3s).local_share, 0.15);
}

TEST(LocalReplicaTest, SingleGatewaySpreadsItsLoad) {
  const auto report = LocalReplicaCluster().run_load(6, 0, 2s);
  EXPECT_LT(report.local_share, 0.18);
  EXPECT_LT(report.p99_latency_ms, 25);
}

TEST(LocalReplicaTest, PausedNodeIsHedgedAndEjectedAndThenPreferredAgain) {
  LocalReplicaCluster cluster;
  cluster.run_load(0.6, 0.6, 2s);
  cluster.nodes["hot-0"].paused_until = cluster.now.steady + 3s;
  EXPECT_LT(cluster.run_load(0.6, 0.6, 2s).p99_latency_ms, 20);
  EXPECT_LT(cluster.nodes["hot-0"].requests.size(), 20);
  cluster.run_load(0.6, 0.6, 3s);
  EXPECT_GT(cluster.run_load(0.6, 0.6, 1s).local_share, 0.9);
}

}  // namespace
}  // namespace kestrel::query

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

}  // namespace
}  // namespace kestrel::query

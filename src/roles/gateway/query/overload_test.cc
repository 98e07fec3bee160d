// The concurrency limits and the work budget under open-loop load, in simulated time. The fake
// nodes shed nothing, so without a limit their queues grow until no answer is complete.
#include <gtest/gtest.h>

#include "support/fake_search_cluster.h"

namespace kestrel::query {
namespace {

using namespace std::chrono_literals;

constexpr Clock::duration kServiceTime = 4ms;
constexpr Clock::duration kCapacityInterval = kServiceTime / 2;  // A tier has two nodes.

struct Outcomes {
  int complete_count = 0;
  int hot_covered_count = 0;
  int started_count = 0;
};

class OverloadTest : public testing::TestWithParam<int>, public FakeSearchCluster {
 protected:
  void limit_tier(Tier tier) {
    for (const int index : {0, 1})
      nodes[fmt::format("{}-{}", get_tier_name(tier), index)].service_time = kServiceTime;
  }

  void offer_search(ClientId client_id) {
    if (!coordinator.can_start_read(client_id, now.steady)) return;
    ReadSpec spec = make_search();
    spec.request.set_client_id(client_id);
    ++outcomes[client_id].started_count;
    start_read(spec, [=, this](const Result<ReadResult>& result) {
      outcomes[client_id].complete_count += result->coverage.is_full();
      outcomes[client_id].hot_covered_count +=
          result->coverage.ranges[1].outcome.status == RangeStatus::kCovered;
    });
  }

  // Client 1 offers `factor` times the capacity, and client 2 a tenth of it.
  void run_load(double factor, Clock::duration duration) {
    outcomes = {};
    const auto interval = std::chrono::duration_cast<Clock::duration>(kCapacityInterval / factor);
    for (int index = 0; index < duration / interval; ++index) {
      offer_search(1);
      if (index % static_cast<int>(10 * factor) == 0) offer_search(2);
      advance_time(interval);
    }
  }

  void expect_goodput_near_capacity() {
    run_load(GetParam(), 10s);
    run_load(GetParam(), 4s);
    EXPECT_GT(outcomes[1].complete_count + outcomes[2].complete_count,
              0.9 * (4s / kCapacityInterval));
  }

  std::array<Outcomes, 3> outcomes;
};

TEST_P(OverloadTest, OverloadedHotTierKeepsItsGoodput) {
  limit_tier(kHot);
  expect_goodput_near_capacity();
}

TEST_P(OverloadTest, OverloadedColdTierKeepsItsGoodputAndDelaysNoHotSearch) {
  limit_tier(kCold);
  expect_goodput_near_capacity();
  EXPECT_GT(outcomes[1].hot_covered_count, 0.98 * GetParam() * (4s / kCapacityInterval));
  EXPECT_GT(outcomes[2].complete_count, 0.95 * outcomes[2].started_count);
}

TEST_P(OverloadTest, LoadBelowCapacityIsCompleteAfterAnOverload) {
  for (const Tier tier : kTiers) limit_tier(tier);
  run_load(GetParam(), 10s);
  run_load(0.7, 1s);
  advance_time(400ms);
  run_load(0.7, 2s);
  advance_time(400ms);
  EXPECT_EQ(outcomes[1].complete_count, 0.7 * (2s / kCapacityInterval));
}

TEST_P(OverloadTest, LongSearchesDoNotHoldTheLimitedSlots) {
  limit_tier(kCold);
  run_load(GetParam(), 10s);
  run_load(0.5, 300ms);
  ReadSpec long_search = make_search();
  long_search.timeout = 60s;
  long_search.request.set_client_id(1);
  long_search.request.mutable_search()->set_limit(kSlowLimit);
  for (int index = 0; index < 100; ++index) {
    start_read(long_search, [](const auto&) {});
    run_load(0.5, 4ms);
  }
  advance_time(400ms);
  run_load(0.5, 400ms);
  advance_time(400ms);
  EXPECT_EQ(outcomes[1].complete_count, outcomes[1].started_count);
}

TEST_P(OverloadTest, HotMatchRoundLeavesNoFinishedReadWaitingForAColdSlot) {
  limit_tier(kCold);
  run_load(GetParam(), 10s);
  advance_time(400ms);
  int match_request_count = 0;
  add_images = [&](const pb::ReadRequest& request, pb::ReadResponse& response) {
    match_request_count += request.search().goal() == pb::SEARCH_GOAL_BEST_MATCH;
    if (request.targets(0).segment_id() >= get_fake_segment_id(kCold, 0)) return;
    for (int index = 0; index < request.targets_size(); ++index)
      response.add_sufficient_best_scores(1);
  };
  for (int index = 0; index < 200; ++index) offer_search(1);
  advance_time(5ms);
  // The loop resumes between the two tiers' cutoffs. So the reads that wait for a cold slot start
  // their hot match rounds in the step that ends their cold tier.
  now.steady += 305ms;
  match_request_count = 0;
  advance_time(400ms);
  EXPECT_GT(match_request_count, 0);
  add_images = nullptr;  // A search without hits sends more requests than run_load assumes.
  run_load(0.5, 1s);
  advance_time(400ms);
  EXPECT_EQ(outcomes[1].complete_count, outcomes[1].started_count);
}

TEST_P(OverloadTest, BurstWaitsBeforeTheNodesLimitsWouldFailIt) {
  for (std::size_t index = 0; index < GetParam() * NodeHealth::kMaxOutstanding; ++index)
    offer_search(1);
  advance_time(400ms);
  EXPECT_EQ(outcomes[1].complete_count, outcomes[1].started_count);
  EXPECT_TRUE(coordinator.can_start_read(1, now.steady));
}

INSTANTIATE_TEST_SUITE_P(Factors, OverloadTest, testing::Values(3, 10));

// One of many loops, which sends 150 searches per second to eight mostly idle cold nodes. The
// parameter is how many of them stall for 80 of every 100 ms, as beside a busy hot node.
class StallingNodeTest : public testing::TestWithParam<int>, public FakeSearchCluster {
 protected:
  StallingNodeTest() : FakeSearchCluster(make_fake_manifest(8)) {
    for (int index = 0; index < 8; ++index) {
      FakeNode& node = nodes[fmt::format("cold-{}", index)];
      node.mean_extra_latency = 10ms;
      if (index < GetParam()) schedule_event(index * 13ms, [&] { stall_periodically(node); });
    }
  }

  void stall_periodically(FakeNode& node) {
    node.busy_until = now.steady + 80ms;
    schedule_event(100ms, [&] { stall_periodically(node); });
  }

  int count_complete_searches(int search_count) {
    int complete_count = 0;
    for (int index = 0; index < search_count; ++index) {
      ReadSpec spec = make_search();
      Vector vector = {};
      vector[random() % kFakePartitionCount] = 1;
      spec.request.mutable_search()->set_vector(vector.data(), sizeof(vector));
      start_read(spec, [&](const auto& result) { complete_count += result->coverage.is_full(); });
      advance_time(1us * std::llround(1e6 * std::exponential_distribution(150.0)(random)));
    }
    advance_time(400ms);
    return complete_count;
  }

  static constexpr int kSearchCount = 5000;
  std::mt19937 random{1};
};

TEST_P(StallingNodeTest, QueueDelayWithinTheTimeoutLosesNoColdRange) {
  EXPECT_GE(count_complete_searches(kSearchCount), 0.999 * kSearchCount);
}

TEST_P(StallingNodeTest, LimitEndsAfterAnOverload) {
  const auto set_outcomes = [&](const std::map<SegmentId, pb::TargetOutcome>& failures) {
    for (int index = 0; index < 8; ++index)
      nodes[fmt::format("cold-{}", index)].failures = failures;
  };
  std::map<SegmentId, pb::TargetOutcome> refusals;
  for (int index = 0; index < kFakePartitionCount; ++index)
    refusals[get_fake_segment_id(kCold, index)] = pb::TARGET_OUTCOME_OVERLOADED;
  set_outcomes(refusals);
  ASSERT_EQ(count_complete_searches(300), 0);
  set_outcomes({});
  count_complete_searches(600);
  EXPECT_GE(count_complete_searches(kSearchCount), 0.999 * kSearchCount);
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, StallingNodeTest, testing::Values(3, 8));

TEST(ConcurrencyLimitTest, StartsOnlyIfFarMoreThanHalfOfTheResponsesAreDelayed) {
  for (const int delayed_count : {3, 4}) {
    ConcurrencyLimit limit;
    for (int index = 0; index < 10; ++index) limit.add_read();
    Clock::time_point now;
    for (int index = 0; index < 100; ++index, now += 10ms)
      limit.add_response(index % 5 < delayed_count ? Congestion::kDelayed : Congestion::kNone, now);
    EXPECT_EQ(limit.has_free_slot(now), delayed_count == 3);
  }
}

class StartedLimitTest : public testing::Test {
 protected:
  StartedLimitTest() {
    for (int index = 0; index < 2; ++index) limit.add_read();
    for (int index = 0; index < 100; ++index) limit.add_response(Congestion::kShed, now += 10ms);
    EXPECT_FALSE(limit.has_free_slot(now));
  }

  ConcurrencyLimit limit;
  Clock::time_point now;
};

TEST_F(StartedLimitTest, OccasionalDelaysOfAKeyBelowItsLimitDoNotSustainIt) {
  for (int index = 0; index < 100; ++index)
    limit.add_response(index % 10 == 9 ? Congestion::kDelayed : Congestion::kNone, now += 100ms);
  for (int index = 0; index < 100; ++index) limit.add_read();
  EXPECT_TRUE(limit.has_free_slot(now));
}

TEST_F(StartedLimitTest, FirstResponseAfterAPauseDoesNotRenewIt) {
  limit.add_response(Congestion::kNone, now += 1900ms);
  EXPECT_TRUE(limit.has_free_slot(now + 200ms));
}

}  // namespace
}  // namespace kestrel::query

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

TEST_P(OverloadTest, BurstWaitsBeforeTheNodesLimitsWouldFailIt) {
  for (std::size_t index = 0; index < GetParam() * NodeHealth::kMaxOutstanding; ++index)
    offer_search(1);
  advance_time(400ms);
  EXPECT_EQ(outcomes[1].complete_count, outcomes[1].started_count);
  EXPECT_TRUE(coordinator.can_start_read(1, now.steady));
}

INSTANTIATE_TEST_SUITE_P(Factors, OverloadTest, testing::Values(3, 10));

constexpr std::uint64_t kOrdinaryWork = 1'000'000;

std::uint64_t learn_budget(
    const std::function<std::pair<std::uint64_t, ClientId>(int)>& get_search) {
  BudgetEstimator estimator;
  for (int index = 0; index < 100'000; ++index) {
    const auto [work, client_id] = get_search(index);
    estimator.add_search(work, client_id, Clock::time_point(index * 1ms));
  }
  return estimator.get_budget();
}

// Ordinary searches cost kOrdinaryWork in each tier, and outliers 50 times as much.
class OutlierTest : public testing::Test, public FakeSearchCluster {
 protected:
  OutlierTest() : FakeSearchCluster(make_fake_manifest(8)) {
    add_images = [this](const pb::ReadRequest& request, pb::ReadResponse& response) {
      const bool is_outlier = request.search().buyer_id() == kOutlierBuyerId;
      const bool is_restricted = request.search().buyer_id() == kRestrictedBuyerId;
      const std::uint64_t work = kOrdinaryWork * (is_outlier ? 50 : is_restricted ? 20 : 1);

      const bool is_stopped = request.stops_at_allowance() && work > request.work_allowance();
      response.set_spent_work(is_stopped ? request.work_allowance() : work);
      if (is_stopped) response.set_outcomes(0, pb::TARGET_OUTCOME_WORK_LIMIT);
      for (std::uint32_t index = 0; index < request.search().limit(); ++index) {
        pb::Image& image = *response.add_images();
        image.set_position(request.targets(0).segment_id() * 100 + index);
        image.set_score(is_outlier ? 0.5F : 0.9F);
      }
    };
  }

  // Every 50th search is an outlier. Returns the share of those that are complete.
  double run_load(Clock::duration interval, int search_count) {
    int complete_count = 0;
    for (int index = 0; index < search_count; ++index) {
      ReadSpec spec = make_search();
      const bool is_outlier = index % 50 == 0;
      spec.request.mutable_search()->set_buyer_id(is_outlier         ? kOutlierBuyerId
                                                  : index % 100 == 1 ? kRestrictedBuyerId
                                                                     : 0);
      start_read(spec, [&, is_outlier](const Result<ReadResult>& result) {
        const CoverageRange* range = result->coverage.find_incomplete_range();
        EXPECT_TRUE(range == nullptr ||
                    (is_outlier && range->outcome.failure == Failure::kWorkLimit));
        complete_count += is_outlier && range == nullptr;
        work_by_kind[is_outlier] += result->statistics.spent_work;
      });
      advance_time(interval);
    }
    advance_time(10ms);
    return complete_count / (search_count / 50.0);
  }

  static constexpr BuyerId kOutlierBuyerId = 7;
  static constexpr BuyerId kRestrictedBuyerId = 8;  // Has near hits, and costs 20 times as much.
  std::array<double, 2> work_by_kind = {};
};

TEST_F(OutlierTest, OutliersAreCompleteUnlessTheirKeyIsBusy) {
  EXPECT_EQ(run_load(50ms, 3000), 1);
  EXPECT_GT(work_by_kind[true], 3 * work_by_kind[false]);
  run_load(200us, 5000);
  work_by_kind = {};
  EXPECT_LT(run_load(200us, 20'000), 0.1);
  EXPECT_LT(work_by_kind[true], 0.2 * work_by_kind[false]);
}

TEST_F(OutlierTest, AllowanceGrowsWithTheLimitAndWithNearHits) {
  run_load(1ms, 3000);
  const auto get_allowance = [&](std::uint32_t limit, BuyerId buyer_id) {
    ReadSpec spec = make_search();
    spec.request.mutable_search()->set_limit(limit);
    spec.request.mutable_search()->set_buyer_id(buyer_id);
    for (auto& [name, node] : nodes) node.requests.clear();
    EXPECT_TRUE(run_read(spec).ok());
    const auto& requests = nodes[nodes["cold-0"].requests.empty() ? "cold-1" : "cold-0"].requests;
    return static_cast<double>(requests.at(0).work_allowance()) / kOrdinaryWork;
  };
  EXPECT_NEAR(get_allowance(10, 0), 64, 6);
  EXPECT_NEAR(get_allowance(100, 0), 160, 16);
  EXPECT_LT(get_allowance(10, kOutlierBuyerId), 9);
}

TEST(BudgetEstimatorTest, BudgetFollowsTheCostOfOrdinarySearchesWithinItsBounds) {
  EXPECT_EQ(learn_budget([](int) { return std::pair(1000, 1); }), BudgetEstimator::kMinBudget);
  EXPECT_NEAR(learn_budget([](int) { return std::pair(kOrdinaryWork, 1); }), 8 * kOrdinaryWork,
              kOrdinaryWork);
  EXPECT_EQ(learn_budget([](int) { return std::pair(1'000'000'000, 1); }),
            BudgetEstimator::kMaxBudget);
}

TEST(BudgetEstimatorTest, ExpensiveMajorityAndAnotherKeysFloodDoNotRaiseTheBudget) {
  const auto get_work = [](bool is_ordinary) { return kOrdinaryWork * (is_ordinary ? 1 : 100); };
  EXPECT_LT(learn_budget([&](int index) { return std::pair(get_work(index % 3 == 0), 1); }),
            9 * kOrdinaryWork);
  EXPECT_LT(learn_budget([&](int index) {
              return std::pair(get_work(index % 50 == 0), 1 + (index % 50 == 0));
            }),
            9 * kOrdinaryWork);
}

}  // namespace
}  // namespace kestrel::query

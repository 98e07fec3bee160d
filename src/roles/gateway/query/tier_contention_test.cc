// Admission on two machines whose hot and cold nodes share a core, in simulated time.
#include <gtest/gtest.h>

#include <deque>

#include "support/fake_search_cluster.h"

namespace kestrel::query {
namespace {

using namespace std::chrono_literals;

// The parameter is the share of searches with tiers=all.
class SharedCoreTest : public testing::TestWithParam<double>, public FakeSearchCluster {
 protected:
  SharedCoreTest() { run_time_slice(); }

  // In searches per second.
  static double get_capacity() {
    return kMachineCount * (1s / kSlice) / (kSliceCounts[kHot] + GetParam() * kSliceCounts[kCold]);
  }

  // Offers `factor` times the capacity. A search that cannot start is refused at once.
  void run_load(double factor, Clock::duration duration) {
    hot_count = all_count = refused_count = 0;
    std::exponential_distribution gap_s(factor * get_capacity());
    for (const Deadline end = now.steady + duration; now.steady < end;) {
      advance_time(1ns * std::llround(1e9 * gap_s(arrival_random_)));
      const bool has_cold_tier = std::bernoulli_distribution(GetParam())(arrival_random_);
      if (!coordinator.can_start_read(0, now.steady)) {
        ++refused_count;
        continue;
      }
      start_read(make_search(has_cold_tier ? TierSelection::kAll : TierSelection::kHotOnly),
                 [=, this](const Result<ReadResult>& result) {
                   (has_cold_tier ? all_count : hot_count) += !result->coverage.is_partial();
                 });
    }
  }

  int hot_count = 0;  // Both count complete answers.
  int all_count = 0;
  int refused_count = 0;
  // The cold nodes leave this share of their time slices to another process, or to nothing.
  double cold_stall_share = 0;
  bool is_stall_idle = false;

 private:
  static constexpr int kMachineCount = 2;
  static constexpr Clock::duration kSlice = 1ms;
  static constexpr PerTier<int> kSliceCounts = {2, 6};

  struct QueuedRead {
    AttemptId attempt_id;
    pb::ReadRequest request;
    Clock::time_point arrived_at;
    int used_slice_count = 0;
    Clock::duration queue_delay = {};
  };
  struct Machine {
    PerTier<std::deque<QueuedRead>> queues;
    PerTier<double> cpu_shares = {};
    double idle_share = 1;
  };

  void send_read(const NodeEndpoint& node, AttemptId attempt_id,
                 const pb::ReadRequest& request) override {
    machines_[node.name.back() - '0'].queues[node.name.starts_with("hot") ? kHot : kCold].push_back(
        {attempt_id, request, now.steady});
  }

  void respond(Machine& machine, Tier tier, pb::TargetOutcome outcome) {
    const QueuedRead& read = machine.queues[tier].front();
    pb::ReadResponse response = execute_read(FakeNode(), read.request).value();
    std::ranges::fill(*response.mutable_outcomes(), outcome);
    response.set_queue_delay_us(read.queue_delay / 1us);
    response.set_cpu_share(machine.cpu_shares[tier]);
    response.set_is_yielding(tier == kCold && machine.idle_share < 0.05);
    schedule_event(kSlice, [this, id = read.attempt_id, response] {
      coordinator.handle_read_response(id, response, now);
    });
    machine.queues[tier].pop_front();
  }

  void run_read(Machine& machine, Tier tier) {
    std::deque<QueuedRead>& queue = machine.queues[tier];
    while (queue.size() > 1 && now.steady - queue.front().arrived_at > 150ms)
      respond(machine, tier, pb::TARGET_OUTCOME_OVERLOADED);
    QueuedRead& read = queue.front();
    if (read.used_slice_count++ == 0) read.queue_delay = now.steady - read.arrived_at;
    machine.cpu_shares[tier] += kSliceWeight;
    if (read.used_slice_count == kSliceCounts[tier])
      respond(machine, tier, pb::TARGET_OUTCOME_COMPLETE);
  }

  // The hot node has priority in four of five time slices.
  void run_time_slice() {
    const bool has_hot_priority = ++slice_count_ % 5 != 0;
    for (Machine& machine : machines_) {
      for (double& share : machine.cpu_shares) share *= 1 - kSliceWeight;
      machine.idle_share *= 1 - kSliceWeight;
      const bool is_stalled = std::bernoulli_distribution(cold_stall_share)(arrival_random_);
      const bool has_cold_read = !machine.queues[kCold].empty() && !is_stalled;
      if (!machine.queues[kHot].empty() && (has_hot_priority || !has_cold_read)) {
        run_read(machine, kHot);
      } else if (has_cold_read) {
        run_read(machine, kCold);
      } else if (!is_stalled || is_stall_idle) {
        machine.idle_share += kSliceWeight;
      }
    }
    schedule_event(kSlice, [this] { run_time_slice(); });
  }

  static constexpr double kSliceWeight = 1.0 / 200;
  std::array<Machine, kMachineCount> machines_;
  int slice_count_ = 0;
  std::mt19937 arrival_random_{1};
};

TEST_P(SharedCoreTest, EachClassKeepsItsRateAtTwoAndFiveTimesTheCapacity) {
  for (const double factor : {2, 5}) {
    run_load(factor, 2s);
    run_load(factor, 5s);
    EXPECT_GE(all_count, 0.85 * 5 * GetParam() * get_capacity()) << "factor=" << factor;
    EXPECT_GE(hot_count, 0.85 * 5 * (1 - GetParam()) * get_capacity()) << "factor=" << factor;
  }
  run_load(0.7, 3s);
  run_load(0.7, 3s);
  EXPECT_EQ(refused_count, 0);
}

TEST_P(SharedCoreTest, ColdTierThatWaitsForItsDiskCausesNoRefusal) {
  cold_stall_share = 0.9;
  is_stall_idle = true;
  run_load(0.9, 5s);
  EXPECT_LT(all_count, 0.5 * 0.9 * 5 * GetParam() * get_capacity());
  EXPECT_EQ(refused_count, 0);
}

TEST_P(SharedCoreTest, ColdTierThatLosesItsCoreToAnotherProcessCausesNoRefusal) {
  cold_stall_share = 0.95;
  run_load(0.6, 5s);
  EXPECT_LT(all_count, 0.5 * 0.6 * 5 * GetParam() * get_capacity());
  EXPECT_EQ(refused_count, 0);
}

INSTANTIATE_TEST_SUITE_P(ColdShares, SharedCoreTest, testing::Values(0.2, 1));

}  // namespace
}  // namespace kestrel::query

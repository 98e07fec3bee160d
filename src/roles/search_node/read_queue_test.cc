#include "roles/search_node/read_queue.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace kestrel::search_node {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

// The reads of one kind. A nanosecond of CPU time is one unit of work.
struct Stream {
  ClientId client_id = 1;
  Clock::duration cost = 200us;
  double rate = 0;                   // Poisson arrivals per second.
  std::size_t connection_count = 0;  // Closed-loop clients, besides those arrivals.
  Clock::duration timeout = 300ms;
  std::optional<index::WorkUnits> allowance = 4'000'000;
  bool is_low_priority = false;
  bool declares_cost = false;  // After 0.2 ms of CPU time.

  Clock::time_point next_arrival_time;
  std::size_t pending_count = 0;
  std::map<pb::TargetOutcome, double> outcome_counts;
  std::vector<Clock::duration> latencies;  // Of complete reads.
  Seconds cpu_time{};

  double get_total_count() const {
    double total_count = 0;
    for (const auto& [outcome, count] : outcome_counts) total_count += count;
    return total_count;
  }
  double get_complete_share() const { return latencies.size() / get_total_count(); }
  Clock::duration get_p99_latency() {
    std::ranges::sort(latencies);
    return latencies.at(latencies.size() * 99 / 100);
  }
};

// Simulates one thread.
class ReadQueueTest : public testing::Test {
 protected:
  static constexpr Seconds kDuration = 20s;

  struct Read : ReadQueue::Entry {
    Stream* stream;
  };

  // `delay_ratio` is the thread's wait for its core, per unit of its own CPU time.
  void run_streams(const std::vector<Stream*>& streams, int delay_ratio = 0) {
    ReadQueue queue(options_);
    queue.get_cpu_budget().set_machine_load(machine_load_);
    for (Clock::time_point now(initial_stall_); now.time_since_epoch() < kDuration;) {
      for (Stream* stream : streams) add_arrivals(queue, *stream, now);
      auto* read = static_cast<Read*>(queue.take_read(now));
      if (read == nullptr) {
        now += 20us;
        continue;
      }
      const Clock::duration remaining = read->stream->cost - read->cpu_time;
      Clock::duration time = read->stop_reason ? 0us : std::min(remaining, read->get_time_slice());
      if (read->stream->declares_cost && !read->stop_reason && read->spent_work == 0) {
        time = 200us;
        queue.review_prediction(*read, read->stream->cost / 1ns, now);
      }
      now += (1 + delay_ratio) * time;
      read->spent_work += time / 1ns;
      read->stream->cpu_time += time;
      queue.charge_time(*read, time);
      queue.get_cpu_budget().add_thread_times(time, delay_ratio * time);
      max_started_count_ =
          std::max<std::size_t>(max_started_count_, reads_.size() - queue.get_queued_count());
      if (!read->stop_reason && time < remaining) continue;
      queue.remove_read(*read);
      finish_read(*read, read->stop_reason.value_or(pb::TARGET_OUTCOME_COMPLETE), now);
    }
  }

  void add_arrivals(ReadQueue& queue, Stream& stream, Clock::time_point now) {
    while (stream.rate > 0 && stream.next_arrival_time <= now) {
      add_read(queue, stream, stream.next_arrival_time);
      stream.next_arrival_time += std::chrono::duration_cast<Clock::duration>(
          Seconds(std::exponential_distribution(stream.rate)(random_)));
    }
    while (stream.pending_count < stream.connection_count) add_read(queue, stream, now);
  }

  void add_read(ReadQueue& queue, Stream& stream, Clock::time_point now) {
    auto owner = std::make_unique<Read>(Read{{.client_id = stream.client_id,
                                              .arrived_at = now,
                                              .deadline = now + stream.timeout,
                                              .allowance = stream.allowance,
                                              .is_low_priority = stream.is_low_priority,
                                              .is_concurrent = !reads_.empty()},
                                             &stream});
    Read& read = *owner;
    reads_[&read] = std::move(owner);
    ++stream.pending_count;
    if (!queue.add_read(read)) finish_read(read, pb::TARGET_OUTCOME_OVERLOADED, now);
  }

  void finish_read(Read& read, pb::TargetOutcome outcome, Clock::time_point now) {
    --read.stream->pending_count;
    ++read.stream->outcome_counts[outcome];
    if (outcome == pb::TARGET_OUTCOME_COMPLETE)
      read.stream->latencies.push_back(now - read.arrived_at);
    reads_.erase(&read);
  }

  ReadQueue::Options options_;
  Clock::duration initial_stall_{};
  MachineLoad machine_load_{.idle_share = 0};
  std::mt19937_64 random_{1};
  std::map<Read*, std::unique_ptr<Read>> reads_;
  std::size_t max_started_count_ = 0;
};

TEST_F(ReadQueueTest, ExpensiveSearchesCompleteOnAnIdleThread) {
  Stream sequential{.cost = 250ms, .connection_count = 1};
  run_streams({&sequential});
  EXPECT_EQ(sequential.get_complete_share(), 1);
  EXPECT_GT(sequential.cpu_time / kDuration, 0.95);
}

TEST_F(ReadQueueTest, ConcurrentExpensiveSearchesCompleteWithinALongTimeout) {
  Stream concurrent{.cost = 20ms, .connection_count = 24, .timeout = 10s};
  run_streams({&concurrent});
  EXPECT_EQ(concurrent.get_complete_share(), 1);
  EXPECT_GT(concurrent.cpu_time / kDuration, 0.9);
}

TEST_F(ReadQueueTest, FloodWithLongTimeoutsLeavesSearchesOfTheSameKeyComplete) {
  Stream ordinary{.rate = 2500};
  Stream flood{.cost = 3ms, .connection_count = 128, .timeout = 3s};
  run_streams({&ordinary, &flood});
  EXPECT_EQ(ordinary.get_complete_share(), 1);
  EXPECT_EQ(flood.get_complete_share(), 1);
  EXPECT_GT(flood.cpu_time / kDuration, 0.45);
}

TEST_F(ReadQueueTest, OccasionalExpensiveSearchCompletesUnderLoad) {
  Stream ordinary{.rate = 1500};
  Stream expensive{.cost = 50ms, .rate = 0.3};
  run_streams({&ordinary, &expensive});
  EXPECT_GE(expensive.get_total_count(), 3);
  EXPECT_EQ(expensive.get_complete_share(), 1);
  EXPECT_LT(ordinary.get_p99_latency(), 2ms);
}

TEST_F(ReadQueueTest, UnderLoadExpensiveSearchesStopNearTheirAllowanceAndMildOnesComplete) {
  Stream ordinary{.rate = 2000};
  Stream mild{.cost = 3ms, .rate = 100};
  Stream expensive{.cost = 100ms, .rate = 40};
  run_streams({&ordinary, &mild, &expensive});
  EXPECT_EQ(ordinary.get_complete_share(), 1);
  EXPECT_EQ(mild.get_complete_share(), 1);
  EXPECT_GT(expensive.outcome_counts[pb::TARGET_OUTCOME_WORK_LIMIT], 700);
  EXPECT_LT(expensive.cpu_time / expensive.get_total_count(), 5.5ms);
}

TEST_F(ReadQueueTest, UnderLoadPredictedExpensiveSearchesStopAtOnceAndLeaveTheCreditToOthers) {
  Stream ordinary{.rate = 3500};
  Stream mild{.cost = 7ms, .rate = 3, .declares_cost = true};
  Stream expensive{.cost = 100ms, .rate = 40, .declares_cost = true};
  run_streams({&ordinary, &mild, &expensive});
  EXPECT_EQ(ordinary.get_complete_share(), 1);
  EXPECT_EQ(mild.get_complete_share(), 1);
  EXPECT_GT(expensive.outcome_counts[pb::TARGET_OUTCOME_WORK_LIMIT], 700);
  EXPECT_LT(expensive.cpu_time / expensive.get_total_count(), 0.5ms);
}

TEST_F(ReadQueueTest, UnderLoadALargeAllowanceDoesNotAdmitPredictedExpensiveSearches) {
  Stream ordinary{.rate = 3500};
  Stream expensive{.cost = 20ms, .rate = 40, .allowance = 100'000'000, .declares_cost = true};
  run_streams({&ordinary, &expensive});
  EXPECT_EQ(ordinary.get_complete_share(), 1);
  EXPECT_LT(expensive.cpu_time / expensive.get_total_count(), 0.5ms);
}

TEST_F(ReadQueueTest, PredictedExpensiveSearchesCompleteOnAnIdleThread) {
  Stream sequential{.cost = 250ms, .connection_count = 1, .declares_cost = true};
  run_streams({&sequential});
  EXPECT_EQ(sequential.get_complete_share(), 1);
}

TEST_F(ReadQueueTest, UnderLoadPredictedExpensiveSearchesCompleteIfRare) {
  Stream ordinary{.rate = 3500};
  Stream expensive{.cost = 50ms, .rate = 0.3, .declares_cost = true};
  run_streams({&ordinary, &expensive});
  EXPECT_GE(expensive.latencies.size(), 3);
}

TEST_F(ReadQueueTest, UnderLoadPredictedExpensiveSearchesCompleteWithinALongTimeout) {
  Stream ordinary{.rate = 3500};
  Stream expensive{.cost = 20ms, .connection_count = 1, .timeout = 3s, .declares_cost = true};
  run_streams({&ordinary, &expensive});
  EXPECT_EQ(expensive.get_complete_share(), 1);
}

TEST_F(ReadQueueTest, FloodOfAnotherClientLeavesOrdinarySearchesComplete) {
  Stream ordinary{.rate = 3000};
  Stream flood{.client_id = 2, .cost = 100ms, .connection_count = 64, .timeout = 3s};
  run_streams({&ordinary, &flood});
  EXPECT_GT(ordinary.get_complete_share(), 0.8);
  EXPECT_LT(max_started_count_, options_.slot_count);
}

TEST_F(ReadQueueTest, LightClientPassesTheBacklogOfAHeavyOne) {
  Stream heavy{.rate = 50'000};
  Stream light{.client_id = 2, .cost = 2ms, .rate = 50};
  run_streams({&heavy, &light});
  EXPECT_EQ(light.get_complete_share(), 1);
  EXPECT_LT(light.get_p99_latency(), 10ms);
}

TEST_F(ReadQueueTest, OverloadWastesNoWork) {
  Stream ordinary{.cost = 2ms, .rate = 5000};
  run_streams({&ordinary});
  EXPECT_GT(ordinary.latencies.size() * ordinary.cost / kDuration, 0.99);
  EXPECT_EQ(ordinary.outcome_counts[pb::TARGET_OUTCOME_TIMEOUT], 0);
}

TEST_F(ReadQueueTest, ShedsNothingAfterAShortStall) {
  initial_stall_ = 200ms;
  Stream ordinary{.cost = 2ms, .rate = 250};
  run_streams({&ordinary});
  EXPECT_EQ(ordinary.get_complete_share(), 1);
}

TEST_F(ReadQueueTest, ClientsGetEqualSharesOfIdleCapacity) {
  Stream first{.cost = 1h, .connection_count = 4, .timeout = 1h};
  Stream second{.client_id = 2, .cost = 1h, .connection_count = 1, .timeout = 1h};
  run_streams({&first, &second});
  EXPECT_NEAR(first.cpu_time / second.cpu_time, 1, 0.2);
}

TEST_F(ReadQueueTest, ShortReadsPassALongReadOfTheirOwnClient) {
  Stream ordinary{.rate = 1000};
  Stream long_reads{.cost = 500ms, .connection_count = 2, .timeout = 10s, .allowance = {}};
  run_streams({&ordinary, &long_reads});
  EXPECT_LT(ordinary.get_p99_latency(), 3ms);
  EXPECT_EQ(long_reads.get_complete_share(), 1);
}

TEST_F(ReadQueueTest, LowPriorityReadUsesAllThatOthersLeave) {
  Stream ordinary{.rate = 3500};
  Stream scan{.client_id = 2,
              .cost = 300ms,
              .connection_count = 1,
              .timeout = 3s,
              .allowance = {},
              .is_low_priority = true};
  run_streams({&ordinary, &scan});
  EXPECT_LT(ordinary.get_p99_latency(), 3ms);
  EXPECT_GT(scan.cpu_time / kDuration, 0.28);
}

TEST_F(ReadQueueTest, BackgroundReadsYieldTheirSlots) {
  Stream ordinary{.rate = 20};
  Stream expensive{.cost = 1s, .connection_count = 8, .timeout = 60s};
  run_streams({&ordinary, &expensive});
  EXPECT_EQ(ordinary.get_complete_share(), 1);
  EXPECT_LT(ordinary.get_p99_latency(), 30ms);
  EXPECT_EQ(max_started_count_, options_.slot_count / 2);
}

TEST_F(ReadQueueTest, ClientStartsOneReadWhileALighterOneWaitsForTheDisk) {
  ReadQueue queue({.slot_count = 9});
  std::deque<ReadQueue::Entry> entries;
  const auto start_reads = [&](ClientId client_id, int count, Clock::duration cpu_time) {
    for (int index = 0; index < count; ++index) {
      entries.push_back({.client_id = client_id, .deadline = Deadline(1h)});
      EXPECT_TRUE(queue.add_read(entries.back()));
    }
    int started_count = 0;
    for (; ReadQueue::Entry* entry = queue.take_read({}); ++started_count) {
      queue.charge_time(*entry, cpu_time);
      entry->is_blocked = true;
    }
    return started_count;
  };
  EXPECT_EQ(start_reads(1, 6, 100us), 5);
  EXPECT_EQ(start_reads(2, 3, 900us), 1);
  queue.remove_read(entries[5]);  // The lighter client's queue is now empty.
  EXPECT_EQ(start_reads(2, 0, 900us), 1);
}

TEST_F(ReadQueueTest, BackgroundStaysBelowTheCpuQuota) {
  options_.cpu.quota_share = 0.5;
  Stream expensive{.cost = 20ms, .connection_count = 2, .timeout = 3s};
  run_streams({&expensive});
  EXPECT_EQ(expensive.get_complete_share(), 1);
  EXPECT_NEAR(expensive.cpu_time / kDuration, 0.44, 0.02);
}

TEST_F(ReadQueueTest, ForegroundStaysBelowTheCpuQuota) {
  options_.cpu.quota_share = 0.5;
  Stream heavy{.cost = 3ms, .connection_count = 4};
  Stream light{.client_id = 2, .rate = 100};
  run_streams({&heavy, &light});
  EXPECT_NEAR((heavy.cpu_time + light.cpu_time) / kDuration, 0.45, 0.01);
  EXPECT_LT(light.get_p99_latency(), 5ms);
}

TEST_F(ReadQueueTest, BackgroundLeavesASharedCoreToOtherProcesses) {
  Stream expensive{.cost = 200ms, .connection_count = 1, .timeout = 60s};
  run_streams({&expensive}, /*delay_ratio=*/1);
  EXPECT_NEAR(expensive.cpu_time / kDuration, 0.1, 0.03);
}

TEST_F(ReadQueueTest, YieldingThreadKeepsAFifthOfASharedCore) {
  options_.cpu.yields_cpu = true;
  Stream ordinary{.connection_count = 8};
  run_streams({&ordinary}, /*delay_ratio=*/1);
  EXPECT_NEAR(ordinary.cpu_time / kDuration, 0.21, 0.02);
}

TEST_F(ReadQueueTest, YieldingThreadDoesNotPauseOnAMachineWithIdleTime) {
  options_.cpu.yields_cpu = true;
  machine_load_.idle_share = 0.2;
  Stream ordinary{.cost = 1ms, .rate = 250};
  run_streams({&ordinary}, /*delay_ratio=*/1);
  EXPECT_EQ(ordinary.get_complete_share(), 1);
  EXPECT_LT(ordinary.get_p99_latency(), 15ms);
}

TEST(CpuBudgetTest, YieldingThreadPausesOnlyIfTheMachineStaysSaturated) {
  CpuBudget budget({.yields_cpu = true});
  Clock::time_point now;
  // The thread runs for 2 of every 5 ms, and waits for its core for the rest.
  const auto count_pauses = [&](double idle_share, int step_count) {
    budget.set_machine_load({.idle_share = idle_share});
    int pause_count = 0;
    for (int step = 0; step < step_count; ++step) {
      budget.advance_time(now += 5ms);
      budget.allows_foreground() ? budget.add_thread_times(2ms, 3ms) : void(++pause_count);
    }
    return pause_count;
  };
  for (int burst = 0; burst < 10; ++burst)
    EXPECT_EQ(count_pauses(0, 80) + count_pauses(0.1, 80), 0);
  EXPECT_GT(count_pauses(0, 400), 80);
}

TEST_F(ReadQueueTest, YieldingThreadDoesNotPauseForABuilder) {
  options_.cpu.yields_cpu = true;
  machine_load_.low_priority_share = 0.5;
  Stream ordinary{.connection_count = 8};
  run_streams({&ordinary}, /*delay_ratio=*/1);
  EXPECT_NEAR(ordinary.cpu_time / kDuration, 0.5, 0.02);
}

TEST_F(ReadQueueTest, YieldingThreadUsesAllOfItsOwnCore) {
  options_.cpu.yields_cpu = true;
  Stream ordinary{.connection_count = 8};
  run_streams({&ordinary});
  EXPECT_GT(ordinary.cpu_time / kDuration, 0.99);
}

}  // namespace
}  // namespace kestrel::search_node

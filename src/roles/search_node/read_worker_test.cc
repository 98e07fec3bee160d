#include "roles/search_node/read_worker.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "base/thread_cpu_time.h"
#include "support/wait_until.h"

namespace kestrel::search_node {
namespace {

using namespace std::chrono_literals;

// A read with this ID runs until it is stopped. Others end after one checkpoint.
constexpr std::uint64_t kEndlessReadId = 7;

class ReadWorkerTest : public testing::Test {
 protected:
  struct Outcome {
    std::optional<pb::TargetOutcome> stop_reason;
    bool has_executed;
  };

  ReadWorkerTest() {
    for (std::size_t index = 0; index < loops_.size(); ++index)
      loops_[index].run_and_wait(
          [&] { workers_[index] = std::make_unique<ReadWorker>(loops_[index], options_); });
  }
  ~ReadWorkerTest() override {
    for (std::size_t index = 0; index < loops_.size(); ++index)
      loops_[index].run_and_wait([&] { workers_[index]->stop(); });
    for (rpc::EventLoop& loop : loops_) loop.stop();
  }

  void execute_read(Read& read, index::WorkBudget& budget) {
    ++execution_count_;
    while (budget.charge_work(1000) && read.request.read_id() == kEndlessReadId) {
    }
    read.response.emplace();
  }

  // Submits to the first worker.
  std::future<Outcome> submit_read(std::uint64_t read_id, Clock::duration timeout = 1h,
                                   std::optional<index::WorkUnits> allowance = {}) {
    const auto promise = std::make_shared<std::promise<Outcome>>();
    auto read = std::make_unique<Read>();
    read->arrived_at = Clock::now();
    read->deadline = read->arrived_at + timeout;
    read->allowance = allowance;
    read->request.set_read_id(read_id);
    read->respond = [promise, &read = *read](const auto&) {
      promise->set_value({read.stop_reason, read.response.has_value()});
    };
    std::future<Outcome> future = promise->get_future();
    workers_[0]->submit_read(std::move(read));
    return future;
  }

  // Replaces the first worker, keeps it busy for `warmup` and a second, and returns the share of a
  // core that it used in that second.
  double measure_cpu_share(const CpuBudget::Options& cpu_options, Clock::duration warmup = {}) {
    Clock::duration start_cpu_time{};
    loops_[0].run_and_wait([&] {
      options_.queue.cpu = cpu_options;
      workers_[0] = std::make_unique<ReadWorker>(loops_[0], options_);
    });
    submit_read(kEndlessReadId, warmup).get();
    loops_[0].run_and_wait([&] { start_cpu_time = read_thread_cpu_time(); });
    const Clock::time_point start_time = Clock::now();
    submit_read(kEndlessReadId, 1s).get();
    std::chrono::duration<double> cpu_time{};
    loops_[0].run_and_wait([&] { cpu_time = read_thread_cpu_time() - start_cpu_time; });
    return cpu_time / (Clock::now() - start_time);
  }

  std::atomic<int> execution_count_ = 0;
  bool has_second_worker_ = false;
  std::array<rpc::EventLoop, 2> loops_;
  std::array<std::unique_ptr<ReadWorker>, 2> workers_;
  ReadWorker::Options options_{
      .execute_read = std::bind_front(&ReadWorkerTest::execute_read, this),
      .finish_read = [](Read& read) { read.respond(pb::ReadResponse()); },
      .find_least_loaded_worker = [this]() -> ReadWorker& {
        return *workers_[has_second_worker_ && workers_[1]->get_load() < workers_[0]->get_load()];
      }};
};

TEST_F(ReadWorkerTest, ShortReadsPassALongOneWhichNeverRestarts) {
  auto endless = submit_read(kEndlessReadId);
  for (int index = 0; index < 20; ++index) EXPECT_FALSE(submit_read(1).get().stop_reason);
  workers_[0]->cancel_reads(kEndlessReadId + 1);
  EXPECT_EQ(endless.wait_for(10ms), std::future_status::timeout);
  workers_[0]->cancel_reads(kEndlessReadId);
  EXPECT_EQ(endless.get().stop_reason, pb::TARGET_OUTCOME_TIMEOUT);
  EXPECT_EQ(execution_count_, 21);
}

TEST_F(ReadWorkerTest, ExpiredOrCancelledReadDoesNotExecute) {
  EXPECT_FALSE(submit_read(1, 0s).get().has_executed);
  std::vector<std::future<Outcome>> endless(options_.queue.slot_count / 2);
  for (auto& future : endless) future = submit_read(kEndlessReadId);
  auto queued = submit_read(1);
  workers_[0]->cancel_reads(1);
  EXPECT_FALSE(queued.get().has_executed);
}

TEST_F(ReadWorkerTest, SearchThatCannotFinishStopsBeforeItsDeadline) {
  for (int index = 0; index < 3; ++index) submit_read(kEndlessReadId, 1h, 1000);
  EXPECT_EQ(submit_read(kEndlessReadId, 2s, 1000).get().stop_reason, pb::TARGET_OUTCOME_WORK_LIMIT);
}

TEST_F(ReadWorkerTest, ReadsOfOneLoopSpreadOnlyBehindABacklog) {
  has_second_worker_ = true;
  for (int index = 0; index < 20; ++index) submit_read(1).get();
  EXPECT_EQ(workers_[0]->get_moved_read_count(), 0);
  loops_[0].run_and_wait([this] {
    for (int index = 0; index < 2; ++index) submit_read(kEndlessReadId);
  });
  ASSERT_TRUE(wait_until([this] { return execution_count_ == 22; }));
  EXPECT_EQ(workers_[0]->get_load(), 1);
  EXPECT_EQ(workers_[1]->get_load(), 1);
}

TEST_F(ReadWorkerTest, ThreadStaysWithinItsCpuQuota) {
  EXPECT_LT(measure_cpu_share({.quota_share = 0.3}), 0.33);
}

TEST_F(ReadWorkerTest, YieldingThreadLeavesMostOfASharedCoreToAnother) {
  cpu_set_t cores{};
  CPU_SET(::sched_getcpu(), &cores);
  const auto pin_thread = [&] { EXPECT_EQ(::sched_setaffinity(0, sizeof(cores), &cores), 0); };
  loops_[0].run_and_wait(pin_thread);
  const std::jthread competitor([&](const std::stop_token& stop_token) {
    pin_thread();
    while (!stop_token.stop_requested()) {
    }
  });
  EXPECT_LT(measure_cpu_share({.yields_cpu = true}, 800ms), 0.35);  // Half without yielding.
}

TEST(ThreadClockTest, ReportsTheCpuTimeSinceTheLastCall) {
  ThreadClock clock;
  clock.read_elapsed_times();
  const Clock::time_point start_time = Clock::now();
  Clock::duration cpu_time = {};
  while (cpu_time < 50ms && Clock::now() < start_time + 30s)
    cpu_time += clock.read_elapsed_times().cpu_time;
  EXPECT_GE(cpu_time, 50ms);
  // The kernel updates the account at each timer tick.
  EXPECT_LE(cpu_time, Clock::now() - start_time + 10ms);
}

}  // namespace
}  // namespace kestrel::search_node

#include "roles/search_node/read_pool.h"

#include <gmock/gmock.h>

#include <thread>

#include "support/wait_until.h"

namespace kestrel::search_node {
namespace {

using namespace std::chrono_literals;
using index::WorkUnits;

constexpr WorkUnits kAllowance = 1'000'000;
constexpr WorkUnits kStepWork = 250'000;
constexpr ClientId kBlockingClientId = 9;
constexpr WorkUnits kEndless = UINT64_MAX;

// What a read does, and what became of it.
struct FakeSearch {
  WorkUnits work = 0;
  std::atomic<bool> is_blocked = false;  // It occupies its thread after its work.
  std::atomic<WorkUnits> spent_work = 0;
  std::atomic<int> run_count = 0;
  std::atomic<int> finish_number = 0;  // 0 until it has finished.
  Status status;
  std::optional<pb::TargetOutcome> rejection;
};

// One core and one foreground thread. A client may have 4 searches on background threads.
class ReadPoolTest : public testing::Test {
 protected:
  ~ReadPoolTest() override {
    for (FakeSearch& search : searches) search.is_blocked = false;
  }

  FakeSearch& submit_search(ClientId client_id, WorkUnits work, bool is_blocked = false,
                            Clock::duration timeout = 1h) {
    FakeSearch& search = searches.at(search_count++);
    search.work = work;
    search.is_blocked = is_blocked;
    auto read =
        std::make_unique<Read>(Read{.deadline = make_deadline(timeout), .allowance = kAllowance});
    read->request.set_client_id(client_id);
    read->request.set_read_id(search_count);
    pool.submit_read(std::move(read));
    return search;
  }

  void execute_search(Read& read, index::WorkBudget& budget) {
    FakeSearch& search = searches[read.request.read_id() - 1];
    ++search.run_count;
    while (budget.get_spent_work() < search.work && budget.charge_work(kStepWork)) {
      search.spent_work = budget.get_spent_work();
    }
    while (search.is_blocked) std::this_thread::sleep_for(100us);
    search.status = budget.get_status();
    read.response.emplace();
  }

  void finish_search(const Read& read, pb::TargetOutcome outcome) {
    FakeSearch& search = searches[read.request.read_id() - 1];
    if (!read.response) search.rejection = outcome;
    search.finish_number = ++finished_count;
  }

  static bool wait_for_end(const FakeSearch& search) {
    return wait_until([&] { return search.finish_number > 0; });
  }
  static bool wait_for_work(const FakeSearch& search, WorkUnits work) {
    return wait_until([&] { return search.spent_work >= work; });
  }
  FakeSearch& occupy_foreground() {
    FakeSearch& search = submit_search(kBlockingClientId, kStepWork, /*is_blocked=*/true);
    EXPECT_TRUE(wait_for_work(search, kStepWork));
    return search;
  }

  std::array<FakeSearch, 32> searches;
  std::size_t search_count = 0;
  std::atomic<int> finished_count = 0;
  std::atomic<int> background_queue_count = 0;
  ReadPool pool{{.foreground_thread_count = 1,
                 .core_count = 1,
                 .queue_limit = 16,
                 .read_idle_time = [] { return 2 * Clock::now().time_since_epoch(); },
                 .execute_read = std::bind_front(&ReadPoolTest::execute_search, this),
                 .finish_read = std::bind_front(&ReadPoolTest::finish_search, this),
                 .on_background_queue = [this] { ++background_queue_count; }}};
};

TEST_F(ReadPoolTest, ExpensiveSearchCompletesInOneRunOnAnIdleNode) {
  const FakeSearch& search = submit_search(1, 1000 * kAllowance);
  ASSERT_TRUE(wait_for_end(search));
  EXPECT_TRUE(search.status.ok());
  EXPECT_EQ(search.run_count, 1);
}

TEST_F(ReadPoolTest, BackgroundSearchRunsOnlyWhileTheForegroundIsIdle) {
  const FakeSearch& expensive = submit_search(1, kEndless);
  ASSERT_TRUE(wait_for_work(expensive, 2 * kAllowance));
  FakeSearch& ordinary = occupy_foreground();
  const WorkUnits work = expensive.spent_work;
  std::this_thread::sleep_for(10ms);  // A running search would take thousands of steps.
  EXPECT_LE(expensive.spent_work, work + kStepWork);
  ordinary.is_blocked = false;
  EXPECT_TRUE(wait_for_work(expensive, work + 100 * kAllowance));
}

TEST_F(ReadPoolTest, BackgroundSearchWithoutIdleCapacityEndsAtItsDeadline) {
  const FakeSearch& expensive = submit_search(1, kEndless, false, 1s);
  occupy_foreground();
  ASSERT_TRUE(wait_for_end(expensive));
  EXPECT_EQ(expensive.status.code(), StatusCode::kDeadlineExceeded);
}

TEST_F(ReadPoolTest, ClientsGetEqualSharesOfIdleCapacity) {
  FakeSearch& blocker = occupy_foreground();
  for (const ClientId client_id : {1, 1, 1, 1, 2}) submit_search(client_id, kEndless);
  blocker.is_blocked = false;
  ASSERT_TRUE(wait_for_work(searches[5], 10'000 * kAllowance));
  occupy_foreground();
  double first_client_work = 0;
  for (const int index : {1, 2, 3, 4}) first_client_work += searches[index].spent_work;
  EXPECT_NEAR(first_client_work / searches[5].spent_work, 1, 0.2);
}

TEST_F(ReadPoolTest, SearchWithoutABackgroundThreadStartsAgainWhenOneIsFree) {
  for (int index = 0; index < 4; ++index) submit_search(1, kEndless);
  const FakeSearch& restarted = submit_search(1, 3 * kAllowance);
  const FakeSearch& expired = submit_search(1, 3 * kAllowance, false, 10min);
  ASSERT_TRUE(wait_until([&] { return background_queue_count == 2; }));
  ASSERT_TRUE(wait_for_end(submit_search(2, 3 * kAllowance)));

  EXPECT_TRUE(pool.expire_background_reads(make_deadline(30min)));
  EXPECT_TRUE(index::is_work_limit_error(expired.status));
  EXPECT_EQ(expired.rejection, std::nullopt);
  EXPECT_GT(expired.finish_number, 0);

  pool.cancel_reads(1);
  ASSERT_TRUE(wait_for_end(searches[0]) && wait_for_end(restarted));
  EXPECT_EQ(searches[0].status.code(), StatusCode::kCancelled);
  EXPECT_TRUE(restarted.status.ok());
  EXPECT_EQ(restarted.run_count, 2);
}

TEST_F(ReadPoolTest, FloodNeitherFillsTheQueueNorDelaysAnotherClient) {
  occupy_foreground();
  for (int index = 0; index < 8; ++index) submit_search(kBlockingClientId, kStepWork);
  EXPECT_EQ(submit_search(kBlockingClientId, kStepWork).rejection, pb::TARGET_OUTCOME_OVERLOADED);
  const FakeSearch& other = submit_search(2, kStepWork);
  ASSERT_TRUE(wait_for_end(other));
  EXPECT_EQ(other.run_count, 1);
  EXPECT_EQ(pool.get_queue_length(), 8);
}

TEST_F(ReadPoolTest, CancelledAndExpiredReadsLeaveTheQueueWithoutRunning) {
  FakeSearch& blocker = occupy_foreground();
  const FakeSearch& cancelled = submit_search(kBlockingClientId, kStepWork);
  pool.cancel_reads(search_count);
  const FakeSearch& expired = submit_search(kBlockingClientId, kStepWork, false, 0s);
  blocker.is_blocked = false;
  ASSERT_TRUE(wait_for_end(cancelled) && wait_for_end(expired));
  EXPECT_EQ(cancelled.run_count + expired.run_count, 0);
}

TEST_F(ReadPoolTest, ClientGetsOneThreadPerCoreBesideAnotherClientsShortReads) {
  ReadPool wide_pool(
      {.foreground_thread_count = 4,
       .core_count = 1,
       .queue_limit = 16,
       .read_idle_time = [] { return Clock::duration(); },
       .execute_read =
           [this](Read&, index::WorkBudget&) { wait_until([this] { return finished_count > 0; }); },
       .finish_read = [](Read&, pb::TargetOutcome) {}});
  const auto submit_reads = [&](ClientId client_id) {
    for (int index = 0; index < 3; ++index) {
      auto read = std::make_unique<Read>(Read{.deadline = make_deadline(1h)});
      read->request.set_client_id(client_id);
      wide_pool.submit_read(std::move(read));
    }
  };
  EXPECT_TRUE(wide_pool.admit_short_read(2, make_deadline(1h)));
  submit_reads(3);
  EXPECT_EQ(wide_pool.get_queue_length(), 2);
  submit_reads(2);
  EXPECT_EQ(wide_pool.get_queue_length(), 2);
  EXPECT_FALSE(wide_pool.admit_short_read(3, Clock::now()));
  finished_count = 1;
}

}  // namespace
}  // namespace kestrel::search_node

#include "index/common/work_budget.h"

#include <gmock/gmock.h>

namespace kestrel::index {
namespace {

constexpr WorkUnits kInterval = WorkBudget::kCheckpointInterval;

TEST(WorkBudgetTest, CallsCheckpointAtTheStartAndOncePerInterval) {
  std::vector<WorkUnits> totals;
  WorkBudget budget(Deadline::max(), [&](WorkUnits total) {
    totals.push_back(total);
    return Status();
  });
  EXPECT_TRUE(budget.charge_work(0));
  for (int step = 0; step < 9; ++step) EXPECT_TRUE(budget.charge_work(kInterval / 4));
  EXPECT_THAT(totals, testing::ElementsAre(0, kInterval, 2 * kInterval));
  EXPECT_EQ(budget.get_spent_work(), 9 * kInterval / 4);
}

TEST(WorkBudgetTest, StaysStoppedAfterTheCheckpointFails) {
  int call_count = 0;
  WorkBudget budget(Deadline::max(), [&](WorkUnits total) {
    return ++call_count == 2 ? make_work_limit_error(total, 1) : Status();
  });
  EXPECT_TRUE(budget.charge_work(0));
  EXPECT_FALSE(budget.charge_work(kInterval));
  EXPECT_FALSE(budget.charge_work(0));
  EXPECT_TRUE(is_work_limit_error(budget.get_status()));
}

TEST(WorkBudgetTest, DeclaredWorkCanStopTheNextCharge) {
  WorkUnits declared_work = 0;
  WorkBudget budget(
      Deadline::max(),
      [&](WorkUnits total) {
        return declared_work > 0 ? make_work_limit_error(total, 1) : Status();
      },
      [&](WorkUnits work) { declared_work = work; });
  EXPECT_TRUE(budget.charge_work(0));
  budget.declare_work(7);
  EXPECT_EQ(declared_work, 7);
  EXPECT_FALSE(budget.charge_work(0));
}

TEST(WorkBudgetTest, ExpiredDeadlineStopsTheFirstCharge) {
  WorkBudget budget(Clock::now());
  EXPECT_FALSE(budget.charge_work(0));
  EXPECT_EQ(budget.get_status().code(), StatusCode::kDeadlineExceeded);
}

}  // namespace
}  // namespace kestrel::index

#include "roles/log/admission/rule_budget.h"

#include <gtest/gtest.h>

#include "support/log_writes.h"
#include "support/status_assertions.h"

namespace kestrel::log {
namespace {

using namespace std::chrono_literals;

class RuleBudgetTest : public testing::Test {
 protected:
  RuleBudgetTest() { send_heartbeat(65'000'000); }

  void send_heartbeat(std::uint64_t resident_bytes, const std::string& name = "cold-0") {
    pb::NodeStatus node;
    node.set_name(name);
    node.set_role("cold");
    node.set_memory_capacity_bytes(100'000'000);
    node.set_resident_bytes(resident_bytes);
    node.add_segments()->set_memory_bytes(60'000'000);  // Half of the rest holds 645,000 buyers.
    budget_.record_heartbeat(node, rules_, now_);
  }

  static pb::VisibilityChanges make_approvals(MerchantId merchant_id, BuyerId count,
                                              BuyerId first_id = 0) {
    pb::VisibilityChanges changes;
    pb::VisibilityChange& change = *changes.add_changes();
    change.set_merchant_id(merchant_id);
    for (BuyerId id = first_id; id < first_id + count; ++id) change.add_approve_buyers(id);
    return changes;
  }

  static pb::VisibilityChanges make_block() {
    pb::VisibilityChanges changes = make_approvals(1, 0);
    changes.mutable_changes(0)->add_block_buyers(5);
    return changes;
  }

  void store_approvals(BuyerId count) {
    rules_.set_applied_rules(visibility::RuleSet().apply_changes(make_approvals(1, count)), 5);
  }

  Status reserve_changes(const pb::VisibilityChanges& changes) {
    return budget_.reserve_bytes(rules_, RuleBudget::estimate_growth(rules_, changes),
                                 RuleBudget::compute_growth(rules_, changes), now_);
  }

  RuleBudget budget_;
  DeferredRules rules_;
  Clock::time_point now_;
};

TEST_F(RuleBudgetTest, CountsAWriteOnceFromItsAdmissionOn) {
  ASSERT_OK(reserve_changes(make_approvals(1, 400'000)));
  EXPECT_TRUE(absl::IsUnavailable(reserve_changes(make_approvals(2, 400'000))));
  budget_.finish_write(RuleBudget::estimate_growth(rules_, make_approvals(1, 400'000)), 5);
  EXPECT_TRUE(absl::IsUnavailable(reserve_changes(make_approvals(2, 400'000))));
  store_approvals(400'000);
  EXPECT_TRUE(absl::IsResourceExhausted(reserve_changes(make_approvals(2, 400'000))));
  EXPECT_OK(reserve_changes(make_approvals(2, 200'000)));
}

TEST_F(RuleBudgetTest, FullBudgetAdmitsSmallWritesAndThoseThatAddNothing) {
  store_approvals(700'000);
  send_heartbeat(87'000'000);
  EXPECT_FALSE(reserve_changes(make_approvals(2, 2000)).ok());
  pb::VisibilityChanges repeated = make_approvals(1, 700'000);
  EXPECT_OK(reserve_changes(repeated));
  EXPECT_OK(reserve_changes(make_approvals(2, 500)));
  repeated.mutable_changes(0)->set_replace(true);
  EXPECT_EQ(RuleBudget::estimate_growth(rules_, repeated).byte_count, 0);
}

TEST_F(RuleBudgetTest, ChangeThatRemovesMoreThanItAddsIsAdmitted) {
  store_approvals(700'000);
  const auto exchange_buyers = [&](BuyerId first_id) {
    pb::VisibilityChanges changes = make_approvals(1, 2000, first_id);
    for (BuyerId id = 0; id < 3000; ++id) changes.mutable_changes(0)->add_revoke_buyers(id);
    return reserve_changes(changes);
  };
  EXPECT_OK(exchange_buyers(1'000'000));
  EXPECT_TRUE(absl::IsUnavailable(exchange_buyers(2'000'000))) << "both revoke the same buyers";
}

TEST_F(RuleBudgetTest, RemovalsOfAbsentBuyersFreeNothing) {
  store_approvals(700'000);
  pb::VisibilityChanges changes = make_approvals(1, 2000, 1'000'000);
  for (BuyerId id = 800'000; id < 803'000; ++id) changes.mutable_changes(0)->add_revoke_buyers(id);
  EXPECT_TRUE(absl::IsResourceExhausted(reserve_changes(changes)));
}

TEST_F(RuleBudgetTest, SmallWritesStayWithinTheMemoryThatIndexesLeave) {
  store_approvals(1'400'000);
  send_heartbeat(65'000'000);  // The node has not loaded the rules yet.
  for (const BuyerId count : {1, 1000})
    EXPECT_TRUE(absl::IsResourceExhausted(reserve_changes(make_approvals(2, count))));
}

TEST_F(RuleBudgetTest, FillingNodeStopsApprovalsAndThenBlocksButNoSuspension) {
  store_approvals(700'000);
  send_heartbeat(95'000'000);
  EXPECT_TRUE(absl::IsResourceExhausted(reserve_changes(make_approvals(2, 1))));
  EXPECT_OK(reserve_changes(make_block()));
  send_heartbeat(100'000'000);
  EXPECT_TRUE(absl::IsResourceExhausted(reserve_changes(make_block())));
  EXPECT_OK(reserve_changes(make_mode_write(9, pb::MERCHANT_MODE_SUSPENDED).change_visibility()));
}

TEST_F(RuleBudgetTest, NewLeaderDefersBulkWritesUntilHeartbeatsArriveOrAreOverdue) {
  const auto expect_node = [&](const std::string& name) {
    pb::Manifest manifest;
    manifest.add_members()->set_name(name);
    manifest.mutable_members(0)->set_role("cold");
    budget_.expect_heartbeats(manifest, {}, now_);
  };
  store_approvals(600'000);
  expect_node("cold-1");
  EXPECT_TRUE(absl::IsUnavailable(reserve_changes(make_approvals(2, 2000))));
  EXPECT_OK(reserve_changes(make_block()));
  send_heartbeat(85'000'000, "cold-1");
  expect_node("cold-1");
  EXPECT_OK(reserve_changes(make_approvals(2, 2000)));
  expect_node("dead");
  EXPECT_TRUE(absl::IsUnavailable(reserve_changes(make_approvals(3, 2000))));
  now_ += 4s;
  expect_node("dead");
  EXPECT_OK(reserve_changes(make_approvals(3, 2000)));
}

}  // namespace
}  // namespace kestrel::log

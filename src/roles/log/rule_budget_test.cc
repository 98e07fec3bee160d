#include "roles/log/rule_budget.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace kestrel::log {
namespace {

class RuleBudgetTest : public testing::Test {
 protected:
  RuleBudgetTest() {
    pb::NodeStatus node;
    node.set_role("cold");
    node.set_memory_capacity_bytes(100'000'000);
    node.add_segments()->set_memory_bytes(60'000'000);  // Half of the rest holds 645,000 buyers.
    budget_.record_heartbeat(node, {});
  }

  static pb::VisibilityChanges make_approvals(MerchantId merchant_id, BuyerId count) {
    pb::VisibilityChanges changes;
    pb::VisibilityChange& change = *changes.add_changes();
    change.set_merchant_id(merchant_id);
    change.set_replace(true);
    for (BuyerId id = 0; id < count; ++id) change.add_approve_buyers(id);
    return changes;
  }

  Result<std::uint64_t> reserve_approvals(MerchantId merchant_id, BuyerId count) {
    return budget_.reserve_bytes(rules_, make_approvals(merchant_id, count), {});
  }

  RuleBudget budget_;
  DeferredRules rules_;
};

TEST_F(RuleBudgetTest, CountsAWriteOnceFromItsAdmissionOn) {
  const std::uint64_t byte_count = reserve_approvals(1, 400'000).value();
  EXPECT_TRUE(absl::IsUnavailable(reserve_approvals(2, 400'000).status()));
  budget_.finish_write(byte_count, 5);
  EXPECT_TRUE(absl::IsUnavailable(reserve_approvals(2, 400'000).status()));
  rules_.set_applied_rules(visibility::RuleSet().apply_changes(make_approvals(1, 400'000)), 5);
  EXPECT_TRUE(absl::IsResourceExhausted(reserve_approvals(2, 400'000).status()));
  EXPECT_TRUE(reserve_approvals(2, 200'000).ok());
}

TEST_F(RuleBudgetTest, FullBudgetAdmitsSmallWritesAndThoseThatAddNothing) {
  rules_.set_applied_rules(visibility::RuleSet().apply_changes(make_approvals(1, 700'000)), 5);
  EXPECT_FALSE(reserve_approvals(2, 2000).ok());
  EXPECT_TRUE(reserve_approvals(2, 500).ok());
  EXPECT_EQ(reserve_approvals(1, 700'000).value(), 0);
}

TEST_F(RuleBudgetTest, KnownIssueChangeThatRemovesMoreThanItAddsIsRefused) {
  rules_.set_applied_rules(visibility::RuleSet().apply_changes(make_approvals(1, 700'000)), 5);
  pb::VisibilityChanges changes;
  pb::VisibilityChange& change = *changes.add_changes();
  change.set_merchant_id(1);
  for (BuyerId id = 0; id < 3000; ++id) change.add_revoke_buyers(id);
  for (BuyerId id = 0; id < 2000; ++id) change.add_approve_buyers(1'000'000 + id);
  const Status status = budget_.reserve_bytes(rules_, changes, {}).status();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()) << status, "the visibility rules would need");
}

TEST_F(RuleBudgetTest, KnownIssueSmallWritesExceedTheFreeMemory) {
  const auto rules = visibility::RuleSet().apply_changes(make_approvals(1, 1'400'000));
  ASSERT_GT(rules->estimate_memory_bytes(), 40'000'000);
  rules_.set_applied_rules(rules, 5);
  const bool is_admitted = reserve_approvals(2, 1000).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_admitted), "is_admitted");
}

}  // namespace
}  // namespace kestrel::log

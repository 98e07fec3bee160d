#include "tools/synthetic/merchant_rules.h"

#include <gtest/gtest.h>

#include <set>

namespace kestrel::synthetic {
namespace {

TEST(MerchantRulesTest, WritesGiveEveryMerchantAConsistentRule) {
  MerchantId expected_id = 0;
  double approved_only_count = 0;
  double approval_count = 0;
  for (const pb::Write& write : make_merchant_rule_writes()) {
    for (const pb::VisibilityChange& rule : write.change_visibility().changes()) {
      ASSERT_EQ(rule.merchant_id(), ++expected_id);
      std::set<BuyerId> buyer_ids(rule.approve_buyers().begin(), rule.approve_buyers().end());
      buyer_ids.insert(rule.block_buyers().begin(), rule.block_buyers().end());
      ASSERT_EQ(buyer_ids.size(), rule.approve_buyers_size() + rule.block_buyers_size());
      approved_only_count += rule.mode() == pb::MERCHANT_MODE_APPROVED_ONLY;
      approval_count += rule.approve_buyers_size();
    }
  }
  EXPECT_EQ(expected_id, kMerchantCount);
  EXPECT_NEAR(approved_only_count / kMerchantCount, 0.2, 0.01);
  EXPECT_NEAR(approval_count, 1.1e6, 0.1e6);
}

}  // namespace
}  // namespace kestrel::synthetic

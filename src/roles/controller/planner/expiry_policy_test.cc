#include "roles/controller/planner/expiry_policy.h"

#include <gtest/gtest.h>

#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/layout.h"

namespace kestrel::planner {
namespace {

// The only segment reflects position 100.
class ExpiryPolicyTest : public testing::Test {
 protected:
  ExpiryPolicyTest() {
    current.set_feature_level(manifest::kCheckpointLevel);
    current.mutable_hot()->mutable_partitions(0)->mutable_segments(0)->set_reflected_position(100);
  }

  pb::Manifest plan_next(const ExpiryInput& input) const {
    pb::Manifest next = current;
    plan_expiry({}, input, next);
    return next;
  }

  pb::Manifest current = manifest::make_initial_manifest();
};

TEST_F(ExpiryPolicyTest, RecordExpiresOnlyIfItIsOldAndReflectedAndCheckpointed) {
  EXPECT_EQ(plan_next({50, false, 200}).expired_position(), 50);
  EXPECT_EQ(plan_next({200, false, 60}).expired_position(), 60);
  EXPECT_EQ(plan_next({200, false, 200}).expired_position(), 100);
  current.set_feature_level(manifest::kCheckpointLevel - 1);
  EXPECT_EQ(plan_next({200, true, 200}).SerializeAsString(), current.SerializeAsString());
}

TEST_F(ExpiryPolicyTest, LaggingNodeKeepsItsRecordsUntilItCountsAsDead) {
  std::vector<pb::NodeStatus> statuses(1);
  statuses[0].set_applied_position(100);
  EXPECT_EQ(plan_next({200, false, 200, statuses}).expired_position(), 0);
  statuses[0].set_age_ms(90'000);
  EXPECT_EQ(plan_next({200, false, 200, statuses}).expired_position(), 100);
}

TEST_F(ExpiryPolicyTest, OnlyAnOldWriteCausesRebuildsAndOnlyAfterTheLastOnes) {
  EXPECT_EQ(plan_next({200, false}).refresh_position(), 0);
  EXPECT_EQ(plan_next({200, true}).refresh_position(), 200);
  current.set_refresh_position(150);
  EXPECT_EQ(plan_next({200, true}).refresh_position(), 150);
}

}  // namespace
}  // namespace kestrel::planner

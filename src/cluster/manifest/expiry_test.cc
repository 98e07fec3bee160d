#include "cluster/manifest/expiry.h"

#include <gtest/gtest.h>

#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"

namespace kestrel::manifest {
namespace {

// Has a hot snapshot that reflects position 100, and a cold segment whose rows reflect 80.
class ExpiryTest : public testing::Test {
 protected:
  ExpiryTest() {
    current.mutable_hot()->mutable_partitions(0)->mutable_segments(0)->set_reflected_position(100);
    pb::Segment& segment = *current.mutable_cold()->mutable_partitions(0)->add_segments();
    segment.set_reflected_position(90);
    segment.add_row_sets()->set_reflected_position(80);
  }

  bool may_expire(LogPosition position) const {
    pb::Manifest next = current;
    next.set_expired_position(position);
    return validate_expiry(current, next).ok();
  }

  pb::Manifest current = make_initial_manifest();
};

TEST_F(ExpiryTest, RecordsThatARowSetLacksStay) {
  EXPECT_TRUE(may_expire(80));
  EXPECT_FALSE(may_expire(81));
}

TEST_F(ExpiryTest, PinsAndImportsPreventExpiry) {
  current.set_expired_position(10);
  add_pin(current, "backup", 1000);
  EXPECT_FALSE(may_expire(11));
  EXPECT_TRUE(may_expire(10));
  current.clear_pins();
  current.mutable_import_preparation();
  EXPECT_FALSE(may_expire(11));
  current.clear_import_preparation();
  current.mutable_pending_import();
  EXPECT_FALSE(may_expire(11));
}

TEST_F(ExpiryTest, TasksKeepTheRecordsOfTheirInputsAndResults) {
  pb::Task& task = *current.add_jobs()->add_tasks();
  task.set_after_position(20);
  task.set_log_after_position(30);
  EXPECT_EQ(find_expirable_position(current), 30);
  task.add_row_sets()->set_reflected_position(70);
  EXPECT_EQ(find_expirable_position(current), 70);
  task.mutable_build()->set_is_hot(true);
  EXPECT_EQ(find_expirable_position(current), 30);
  task.mutable_shuffle();
  EXPECT_EQ(find_expirable_position(current), 20);
  task.mutable_result()->add_partitions()->add_segments()->set_reflected_position(60);
  EXPECT_EQ(find_expirable_position(current), 60);
}

TEST_F(ExpiryTest, ExpiredRecordsAreNeverNeededAgain) {
  current.set_expired_position(80);
  EXPECT_FALSE(may_expire(79));
  pb::Manifest next = current;
  next.mutable_hot()->mutable_partitions(0)->mutable_segments(0)->set_reflected_position(79);
  EXPECT_FALSE(validate_expiry(current, next).ok());
}

}  // namespace
}  // namespace kestrel::manifest

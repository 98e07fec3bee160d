#include "roles/log/service/object_admission.h"

#include <gmock/gmock.h>

#include "io/store/directory_store.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::log {
namespace {

class ObjectAdmissionTest : public testing::Test {
 protected:
  // Attempt 20 completes with an index file, a row file and the kept row file of build 7.
  ObjectAdmissionTest() {
    current.add_jobs()->add_tasks()->set_attempt_id(20);
    pb::Manifest& next = *write.mutable_update_manifest()->mutable_manifest();
    pb::Segment& segment =
        *next.add_jobs()->add_tasks()->mutable_result()->add_partitions()->add_segments();
    segment.mutable_index_file()->set_key("builds/20-a.cold");
    for (const char* key_prefix : {"builds/20-b", "builds/7-b"}) {
      pb::RowSet& row_set = *segment.add_row_sets();
      row_set.set_key_prefix(key_prefix);
      row_set.set_file_count(1);
    }
    for (const std::string& key : keys) EXPECT_OK(store->put_object(key, ""));
  }

  pb::AppendOutcome verify_output() {
    const auto rejection = admission.verify_keys(keys);
    return rejection ? rejection->outcome() : pb::APPEND_OUTCOME_ACCEPTED;
  }

  const ObjectAdmission::Keys keys = {"builds/20-a.cold", "builds/20-b-000000.rows"};
  const TemporaryDirectory directory;
  const std::shared_ptr<store::ObjectStore> store =
      store::open_directory_store(directory.get_path());
  int check_count = 0;
  int failing_check_index = -1;
  ObjectAdmission admission{*store, [this] {
                              return check_count++ == failing_check_index
                                         ? absl::FailedPreconditionError("outdated")
                                         : Status();
                            }};
  pb::Manifest current;
  pb::Write write;
};

TEST_F(ObjectAdmissionTest, RetryAfterAConflictNeedsNoStore) {
  EXPECT_EQ(admission.list_unverified_keys(current, write), keys);
  EXPECT_EQ(verify_output(), pb::APPEND_OUTCOME_ACCEPTED);
  EXPECT_THAT(admission.list_unverified_keys(current, write), testing::IsEmpty());
}

TEST_F(ObjectAdmissionTest, RetryThatWaitedBehindItsFirstAttemptNeedsNoStore) {
  EXPECT_EQ(verify_output(), pb::APPEND_OUTCOME_ACCEPTED);
  check_count = 0;
  EXPECT_EQ(verify_output(), pb::APPEND_OUTCOME_ACCEPTED);
  EXPECT_EQ(check_count, 0);
}

TEST_F(ObjectAdmissionTest, MissingObjectIsInvalid) {
  ASSERT_OK(store->delete_object(*keys.rbegin()));
  EXPECT_EQ(verify_output(), pb::APPEND_OUTCOME_INVALID);
  EXPECT_EQ(admission.list_unverified_keys(current, write), keys);
}

TEST_F(ObjectAdmissionTest, StoreMustBeCurrentBeforeAndAfterTheListing) {
  for (failing_check_index = 0; failing_check_index < 2; ++failing_check_index) {
    check_count = 0;
    EXPECT_EQ(verify_output(), pb::APPEND_OUTCOME_UPLOAD_LIMIT);
    EXPECT_EQ(admission.list_unverified_keys(current, write), keys);
  }
}

}  // namespace
}  // namespace kestrel::log

#include "io/store/exclusive_creation.h"

#include <gmock/gmock.h>

#include <future>

#include "io/store/directory_store.h"
#include "support/intercepted_store.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::store {
namespace {

class ExclusiveCreationTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  std::shared_ptr<ObjectStore> store = open_directory_store(directory.get_path());
};

TEST_F(ExclusiveCreationTest, FirstWriterSucceedsAndLeavesNoProposal) {
  ASSERT_OK(create_object_by_proposal(*store, "key", ""));
  EXPECT_EQ(create_object_by_proposal(*store, "key", "b").code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(store->get_object("key").value(), "");
  EXPECT_EQ(store->list_objects("").value().size(), 1);
}

TEST_F(ExclusiveCreationTest, WriterThatStallsBeforeItsProposalLoses) {
  InterceptedStore stalled(store, "key.proposal-",
                           [&] { EXPECT_OK(create_object_by_proposal(*store, "key", "b")); });
  EXPECT_EQ(create_object_by_proposal(stalled, "key", "a").code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(store->get_object("key").value(), "b");
}

TEST_F(ExclusiveCreationTest, KeyReceivesTheProposalOfAStalledWriter) {
  ASSERT_OK(store->put_object(make_proposal_key("key"), "KPRPa"));
  ASSERT_OK(store->put_object(make_proposal_key("key"), ""));
  EXPECT_EQ(create_object_by_proposal(*store, "key", "b").code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(store->get_object("key").value(), "a");
}

TEST_F(ExclusiveCreationTest, StalledWritersThatDisagreeBlockTheKey) {
  for (const char* proposal : {"KPRPa", "KPRPb"}) {
    ASSERT_OK(store->put_object(make_proposal_key("key"), proposal));
  }
  EXPECT_THAT(get_message(create_object_by_proposal(*store, "key", "a")),
              testing::HasSubstr("delete the objects key.proposal-*"));
  EXPECT_TRUE(absl::IsNotFound(store->get_object("key").status()));
}

TEST_F(ExclusiveCreationTest, ConcurrentWritersSucceedOnlyWithTheStoredBytes) {
  for (int round = 0; round < 20; ++round) {
    const std::string key = fmt::format("{}/key", round);
    std::vector<std::future<Status>> results;
    for (const char* bytes : {"0", "1", "2"}) {
      results.push_back(
          std::async(std::launch::async, create_object_by_proposal, std::ref(*store), key, bytes));
    }
    for (const auto& result : results) result.wait();
    for (std::size_t index = 0; index < results.size(); ++index) {
      const Status status = results[index].get();
      const bool is_stored = store->get_object(key).value() == std::to_string(index);
      EXPECT_TRUE(absl::IsAlreadyExists(status) || (status.ok() && is_stored)) << status;
    }
  }
}

}  // namespace
}  // namespace kestrel::store

#include "cluster/ownership/owned_store.h"

#include <gmock/gmock.h>

#include <future>
#include <map>

#include "io/store/pending_request.h"
#include "io/store/retry.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::ownership {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class OwnedStoreTest : public testing::Test {
 protected:
  std::shared_ptr<store::ObjectStore> open_unchecked(const Path& subdirectory = "") const {
    return store::open_object_store({.url = root / subdirectory}).value();
  }
  OwnedStore open_as(const std::string& owner, const Path& subdirectory = "") const {
    return {open_unchecked(subdirectory), owner};
  }

  std::map<Path, std::string> read_all_files() const {
    std::map<Path, std::string> files;
    for (const auto& entry : fs::recursive_directory_iterator(directory.get_path())) {
      files[entry.path()] = entry.is_regular_file() ? read_file(entry.path()).value() : "";
    }
    return files;
  }

  void expect_no_access(OwnedStore& store, const std::string& expected_text) const {
    const Path local_path = directory.get_path() / "local";
    ASSERT_OK(write_file_atomically(local_path, "local"));
    const auto files_before = read_all_files();
    for (const Status& status :
         {store.delete_object(key), store.put_object(key, "new"), store.create_object("new", ""),
          store.upload_file(key, local_path).status(), store.get_object(key).status(),
          store.get_object_range(key, 0, 1).status(), store.list_objects("").status(),
          store.download_file(key, {1, 0}, local_path)}) {
      EXPECT_EQ(status.code(), StatusCode::kUnavailable);
      EXPECT_THAT(get_message(status), HasSubstr(expected_text));
    }
    EXPECT_THAT(store.get_current_error(), HasSubstr(expected_text));
    EXPECT_EQ(read_all_files(), files_before);
  }

  // Writes what release 0.1.0 left in the store of cluster "a".
  void create_old_store() const {
    ASSERT_OK(open_unchecked()->put_object("log/created", "a"));
    ASSERT_OK(open_unchecked()->put_object(key, "old"));
  }

  TemporaryDirectory directory;
  const Path root = directory.get_path() / "store";
  const std::string key = "builds/1-2.hot";
};

TEST_F(OwnedStoreTest, StoreOfTheFirstReleaseServesOnlyItsOwner) {
  create_old_store();
  OwnedStore other = open_as("b");
  expect_no_access(other, "owner='a' expected='b'");
  EXPECT_EQ(other.claim_store().code(), StatusCode::kFailedPrecondition);
  OwnedStore owner = open_as("a");
  EXPECT_EQ(owner.get_object(key).value(), "old");
  ASSERT_OK(owner.delete_object(key));
  EXPECT_EQ(owner.get_object(key).status().code(), StatusCode::kNotFound);
  EXPECT_EQ(owner.get_current_error(), "");
}

TEST_F(OwnedStoreTest, MissingMarkerDeniesAccessUntilItIsWrittenAgain) {
  create_old_store();
  fs::remove(root / "log/created");
  OwnedStore store = open_as("a");
  expect_no_access(store, "has no marker");
  EXPECT_THAT(get_message(open_as("b").claim_store()), HasSubstr("holds key=" + key));
  ASSERT_OK(write_file_atomically(root / "log/created", "a\n"));
  EXPECT_OK(store.delete_object(key));
  EXPECT_EQ(store.get_current_error(), "");
}

TEST_F(OwnedStoreTest, UnreadableMarkerDeniesAccess) {
  create_old_store();
  OwnedStore store = open_as("a");
  ASSERT_OK(write_file_atomically(root / "log/created", "\xFF"));
  expect_no_access(store, "owner='\\xff'");
  fs::remove(root / "log/created");
  fs::create_symlink("created", root / "log/created");
  EXPECT_THAT(get_message(store.delete_object(key)), HasSubstr("cannot read"));
  EXPECT_FALSE(open_as("b").claim_store().ok());
  EXPECT_TRUE(fs::exists(root / key));
}

TEST_F(OwnedStoreTest, EmptyMountPointIsAnOutage) {
  create_old_store();
  OwnedStore store = open_as("a");
  ASSERT_OK(store.get_object(key));
  fs::rename(root, directory.get_path() / "unmounted");
  fs::create_directory(root);
  EXPECT_EQ(store.get_object(key).status().code(), StatusCode::kUnavailable);
  expect_no_access(store, "mounted");
}

TEST_F(OwnedStoreTest, PrefixInsideOrAboveAStoreHasNoOwner) {
  create_old_store();
  for (const char* subdirectory : {"builds", ".."}) {
    OwnedStore store = open_as("a", subdirectory);
    expect_no_access(store, "has no marker");
  }
}

TEST_F(OwnedStoreTest, NestedStoreIsRefusedWhereTheOuterOneDeletes) {
  create_old_store();
  for (const char* subdirectory : {"builds/7-x", "log/chunks/", "other/../builds"}) {
    EXPECT_THAT(get_message(open_as("b", subdirectory).claim_store()), HasSubstr("lies among"));
  }
  EXPECT_OK(open_as("b", "backups/log").claim_store());
  ASSERT_OK(open_as("c", "outer/builds/7-x").claim_store());
  EXPECT_THAT(get_message(open_as("d", "outer").claim_store()), HasSubstr("holds key=builds/7-x"));
}

TEST_F(OwnedStoreTest, BackupIsNotAStore) {
  ASSERT_OK(open_as(format_backup_owner("a"), "incomplete").claim_store());
  EXPECT_THAT(get_message(open_as("a", "incomplete").claim_store()), HasSubstr("backup-of-a"));
  ASSERT_OK(open_unchecked("old")->put_object("backup", "descriptor"));
  EXPECT_THAT(get_message(open_as("a", "old").claim_store()), HasSubstr("holds a backup"));
}

TEST_F(OwnedStoreTest, ExactlyOneConcurrentClaimSucceeds) {
  for (int round = 0; round < 20; ++round) {
    const auto claim = [&](const std::string& owner) {
      return open_as(owner, std::to_string(round)).claim_store().ok();
    };
    auto first = std::async(std::launch::async, claim, "a");
    auto second = std::async(std::launch::async, claim, "b");
    const bool has_first_won = first.get();
    ASSERT_NE(has_first_won, second.get());
    EXPECT_TRUE(claim(has_first_won ? "a" : "b"));
  }
}

TEST_F(OwnedStoreTest, WriteErrorIsReportedAlthoughReadsSucceed) {
  create_old_store();
  OwnedStore store = open_as("a");
  ASSERT_FALSE(store.put_object(key + "/child", "").ok());
  ASSERT_OK(store.get_object(key));
  EXPECT_THAT(store.get_current_error(), HasSubstr(key));
  ASSERT_OK(store.put_object(key, ""));
  EXPECT_EQ(store.get_current_error(), "");
}

TEST_F(OwnedStoreTest, ErrorIsReportedWhileARequestIsRetried) {
  const OwnedStore owned = open_as("a");
  std::vector<std::string> errors;
  const auto send_attempt = [&]() -> store::AttemptResult {
    if (errors.empty()) std::this_thread::sleep_for(store::kRetriedErrorTimeout);
    errors.push_back(owned.get_current_error());
    return {errors.size() < 4 ? absl::UnavailableError("SlowDown") : Status()};
  };
  ASSERT_OK(store::retry_request(store::kLongRetryTimeout, send_attempt,
                                 {.sleep_for = [](Clock::duration) {}}));
  EXPECT_THAT(errors, testing::ElementsAre("", "", "", "SlowDown"));
  EXPECT_EQ(owned.get_current_error(), "");
}

}  // namespace
}  // namespace kestrel::ownership

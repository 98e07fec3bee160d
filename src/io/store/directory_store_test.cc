#include "io/store/directory_store.h"

#include <gmock/gmock.h>

#include "base/bytes.h"
#include "io/store/file_transfer.h"
#include "support/file_corruption.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::store {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

class DirectoryStoreTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  const Path root = directory.get_path() / "store";
  const Path local_path = directory.get_path() / "local";
  std::shared_ptr<ObjectStore> store = open_directory_store(root);
};

TEST_F(DirectoryStoreTest, FailedStatFailsTheListing) {
  ASSERT_OK(store->put_object("a", "bytes"));
  std::filesystem::create_symlink("loop", root / "loop");
  EXPECT_THAT(get_message(store->list_objects("").status()), testing::HasSubstr("stat path="));
}

TEST_F(DirectoryStoreTest, DetachedDeviceIsNotAMissingFile) {
  for (const int error_number : {ENXIO, ENODEV, ENOMEDIUM}) {
    EXPECT_EQ(make_file_error(error_number, "open", root).code(), StatusCode::kUnknown);
  }
}

TEST_F(DirectoryStoreTest, NewStoreIsEmpty) {
  EXPECT_EQ(store->get_object("a").status().code(), StatusCode::kNotFound);
  EXPECT_THAT(store->list_objects("").value(), IsEmpty());
  EXPECT_OK(store->delete_object("a"));
}

TEST_F(DirectoryStoreTest, RangeBeyondTheObjectIsDataLoss) {
  ASSERT_OK(store->put_object("a/b", "abcdef"));
  EXPECT_EQ(store->get_object_range("a/b", 4, 2).value(), "ef");
  EXPECT_EQ(store->get_object_range("a/b", 4, 3).status().code(), StatusCode::kDataLoss);
}

TEST_F(DirectoryStoreTest, ListingMatchesAPrefixInsideAName) {
  for (const char* key : {"a/12", "a/1/x", "a/2", "b/1"}) ASSERT_OK(store->put_object(key, ""));
  EXPECT_THAT(store->list_objects("a/1").value(),
              ElementsAre(Field(&ObjectInfo::key, "a/1/x"), Field(&ObjectInfo::key, "a/12")));
}

TEST_F(DirectoryStoreTest, ListingRemovesOnlyItsOwnTemporaryFilesThatStayUnchanged) {
  const std::string abandoned_key = "a.0123456789abcdef.tmp";
  const std::string growing_key = "b.0123456789abcdef.tmp";
  for (const std::string& key : {abandoned_key, growing_key, std::string("foreign.tmp")}) {
    ASSERT_OK(store->put_object(key, ""));
    std::filesystem::last_write_time(root / key,
                                     std::chrono::file_clock::now() - std::chrono::hours(2));
  }
  store = open_directory_store(root, /*temporary_file_timeout=*/{});
  EXPECT_THAT(store->list_objects("").value(), ElementsAre(Field(&ObjectInfo::key, "foreign.tmp")));
  EXPECT_TRUE(std::filesystem::exists(root / abandoned_key));
  ASSERT_OK(store->put_object(growing_key, "more"));
  EXPECT_THAT(store->list_objects("").value(), ElementsAre(Field(&ObjectInfo::key, "foreign.tmp")));
  EXPECT_FALSE(std::filesystem::exists(root / abandoned_key));
  EXPECT_TRUE(std::filesystem::exists(root / growing_key));
}

TEST_F(DirectoryStoreTest, FileOfSeveralPartsIsDownloadedOnlyIfIntact) {
  const std::string bytes = std::string(kPartBytes, 'x') + "tail";
  ASSERT_OK(write_file_atomically(local_path, bytes));
  const ObjectDigest digest = store->upload_file("a", local_path).value();
  EXPECT_EQ(digest, (ObjectDigest{bytes.size(), compute_checksum(bytes)}));
  std::filesystem::remove(local_path);
  flip_file_byte(root / "a", kPartBytes);
  EXPECT_EQ(store->download_file("a", digest, local_path).code(), StatusCode::kDataLoss);
  EXPECT_FALSE(std::filesystem::exists(local_path));
  flip_file_byte(root / "a", kPartBytes);
  ASSERT_OK(store->download_file("a", digest, local_path));
  EXPECT_TRUE(read_file(local_path).value() == bytes);
}

TEST_F(DirectoryStoreTest, StreamDeliversPartsInOrderAndVerifiesTheObject) {
  std::string bytes;
  for (int number = 0; number < 100; ++number) bytes += std::to_string(number);
  ASSERT_OK(store->put_object("a", bytes));
  const auto stream_bytes = [&](std::string& output) {
    return stream_parts(
        "a", {bytes.size(), compute_checksum(bytes)},
        [&](const ByteSource& source) {
          RETURN_IF_ERROR(source.read_next(output.data(), 3));
          return source.read_next(output.data() + 3, output.size() - 3);
        },
        [&](auto offset, auto size) { return store->get_object_range("a", offset, size); }, 16);
  };
  std::string output(bytes.size(), '\0');
  ASSERT_OK(stream_bytes(output));
  EXPECT_EQ(output, bytes);
  output.resize(bytes.size() + 1);
  EXPECT_EQ(stream_bytes(output).code(), StatusCode::kDataLoss);
  output.resize(20);
  flip_file_byte(root / "a", bytes.size() - 1);
  EXPECT_EQ(stream_bytes(output).code(), StatusCode::kDataLoss);
}

TEST_F(DirectoryStoreTest, RootThatDisappearsIsAnOutage) {
  ASSERT_OK(store->put_object("a", "abc"));
  std::filesystem::rename(root, local_path);
  EXPECT_EQ(store->get_object("a").status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(store->get_object_range("a", 0, 1).status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(store->list_objects("").status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(store->delete_object("a").code(), StatusCode::kUnavailable);
  ASSERT_EQ(store->put_object("b", "").code(), StatusCode::kUnavailable);
  std::filesystem::rename(local_path, root);
  EXPECT_EQ(store->get_object("a").value(), "abc");
}

}  // namespace
}  // namespace kestrel::store

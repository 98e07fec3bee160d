#include "roles/search_node/mask_checkpoint.h"

#include <gmock/gmock.h>

#include "support/search_node_fixture.h"

namespace kestrel::search_node {
namespace {

using testing::Contains;
using testing::Not;

TEST(MaskCheckpointFormatTest, MatchesGoldenFileAndDetectsEveryDamage) {
  const MaskCheckpoint expected{0x0123456789abcdef, 1234, 1'800'000'000'000, "\x04\x02"};
  const std::string bytes = read_file(KESTREL_TEST_DATA "/mask_checkpoint_v1.bin").value();
  EXPECT_EQ(decode_checkpoint(bytes).value(), expected);
  EXPECT_EQ(encode_checkpoint(expected), bytes);
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string corrupt_bytes = bytes;
    corrupt_bytes[offset] ^= 1;
    EXPECT_TRUE(absl::IsDataLoss(decode_checkpoint(corrupt_bytes).status()));
    EXPECT_TRUE(absl::IsDataLoss(decode_checkpoint(bytes.substr(0, offset)).status()));
  }
}

TEST(MaskCheckpointFormatTest, MatchesGoldenFileWithATerm) {
  const MaskCheckpoint expected{0x0123456789abcdef, 1234, 1'800'000'000'000, "\x04\x02", 5};
  const std::string bytes = read_file(KESTREL_TEST_DATA "/mask_checkpoint_v2.bin").value();
  EXPECT_EQ(decode_checkpoint(bytes).value(), expected);
  EXPECT_EQ(encode_checkpoint(expected), bytes);
}

TEST(MaskCheckpointFormatTest, MatchesGoldenFileWithAttributes) {
  MaskCheckpoint expected{0x0123456789abcdef, 1234, 1'800'000'000'000, "\x04\x02", 5};
  expected.encoded_attributes = read_file(KESTREL_TEST_DATA "/attribute_file_v1.bin").value();
  const std::string bytes = read_file(KESTREL_TEST_DATA "/mask_checkpoint_v3.bin").value();
  EXPECT_EQ(decode_checkpoint(bytes).value(), expected);
  EXPECT_EQ(encode_checkpoint(expected), bytes);
}

TEST(MaskCheckpointFormatTest, LaterVersionIsUnimplemented) {
  std::string bytes = encode_checkpoint({});
  bytes[16] = 99;
  bytes.replace(8, 8, view_object_bytes(compute_checksum(bytes.substr(16))));
  EXPECT_TRUE(absl::IsUnimplemented(decode_checkpoint(bytes).status()));
}

// A stopped node whose checkpoint has image 1 deleted and product 7 delisted.
class MaskCheckpointTest : public SearchNodeFixture {
 protected:
  MaskCheckpointTest() : SearchNodeFixture(Tier::kCold) {
    options.checkpoint_interval = 2;
    start_node();
    append_write("delete_images { ids: 1 }");
    append_write("delist_products { ids: 7 }");
    EXPECT_TRUE(wait_until([&] { return options.store->get_object("index.masks").ok(); }));
    node.reset();
  }

  // Makes the checkpoint the only source of its changes.
  void clear_logged_writes() {
    for (pb::Record& record : records) record.clear_write();
  }

  void expect_restart_keeps_changes() {
    append_write("delete_images { ids: 2 }");
    start_node();
    EXPECT_EQ(count_images(state.position), kRowCount - 2);
    EXPECT_THAT(search_image_ids(30, state.position), Not(Contains(30)));
    EXPECT_THAT(search_image_ids(30, append_write("relist_products { ids: 7 }")), Contains(30));
  }
};

TEST_F(MaskCheckpointTest, RestartUsesLocalCheckpoint) {
  clear_logged_writes();
  ASSERT_OK(options.store->delete_object("index.masks"));
  expect_restart_keeps_changes();
}

TEST_F(MaskCheckpointTest, EmptyDiskUsesStoredCheckpoint) {
  clear_logged_writes();
  std::filesystem::remove_all(options.cache_directory);
  expect_restart_keeps_changes();
}

TEST_F(MaskCheckpointTest, CorruptCheckpointFallsBackToReplay) {
  std::filesystem::remove_all(options.cache_directory);
  overwrite_file(directory.get_path() / "store" / "index.masks");
  expect_restart_keeps_changes();
}

TEST_F(MaskCheckpointTest, CheckpointOfDiscardedRecordIsIgnored) {
  *records.back().mutable_write() = parse_text<pb::Write>("delete_images { ids: 3 }");
  records.back().set_time_ms(1);
  start_node();
  EXPECT_EQ(count_images(state.position), kRowCount - 2);
  EXPECT_THAT(search_image_ids(30, state.position), Contains(30));
}

}  // namespace
}  // namespace kestrel::search_node

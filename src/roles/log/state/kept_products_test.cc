// The size of the lists of products that a late deletion of a merchant keeps at feature level 3.
#include <gtest/gtest.h>

#include <numeric>

#include <algorithm>

#include "roles/log/state/level_3_rules.h"
#include "roles/log/state/record_index.h"
#include "support/log_writes.h"

namespace kestrel::log {
namespace {

// Imports `product_count` products with a version above that of their merchant's deletion.
Result<record::KeptProductLists> find_kept_products(std::size_t product_count) {
  VersionTable table;
  table.enable_replacement_index();
  pb::Write versions;
  for (ProductId id = 1; id <= product_count; ++id) {
    versions.mutable_import_versions()->add_ids(id);
    versions.mutable_import_versions()->add_versions(13);
    versions.mutable_import_versions()->add_ages_hours(0);
  }
  for (pb::Write write : {versions, make_upload_write(1, product_count)}) {
    write.mutable_import_origin();
    table.add_versions(write);
  }
  pb::Write deletion;
  deletion.mutable_delete_merchants()->add_ids(kTestMerchantId);
  deletion.add_versions(12);
  return level_3::find_kept_products(table, deletion);
}

TEST(KeptProductsTest, DeletionKeeps100000Products) {
  const Result<record::KeptProductLists> lists = find_kept_products(100'000);
  ASSERT_TRUE(lists.ok()) << lists.status();
  EXPECT_EQ(lists->at(0).product_ids_size(), 100'000);
}

TEST(KeptProductsTest, DeletionOfMoreProductsIsRejected) {
  EXPECT_TRUE(absl::IsResourceExhausted(find_kept_products(100'001).status()));
}

// One response holds all records of a block, so their size must be bounded.
TEST(KeptProductsTest, KeptProductsCountTowardsTheSizeOfAnIndexBlock) {
  pb::EntryEdit edit;
  edit.add_kept_products()->mutable_product_ids()->Resize(60'000, UINT64_MAX);
  RecordIndex index;
  for (LogPosition position = 1; position <= 4; ++position) {
    const RecordCursor previous{position - 1, 0, 0};
    const std::array records = {make_record(make_delete_write(1), previous, 0)};
    index.add_entry({position, 0, "command"}, previous, records, edit);
  }
  EXPECT_EQ(index.find_block_by_position(1)->last_position(), 2);
}

// Returns the size of each snapshot block of an index with 40 deletions that keep 1 MB of products.
std::vector<std::size_t> measure_snapshot_blocks() {
  pb::EntryEdit edit;
  edit.add_kept_products()->mutable_product_ids()->Resize(100'000, UINT64_MAX);
  RecordIndex index;
  for (LogPosition position = 1; position <= 40; ++position) {
    const RecordCursor previous{position - 1, 0, 0};
    const std::array records = {make_record(make_delete_write(1), previous, 0)};
    index.add_entry({position, 0, "command"}, previous, records, edit);
  }
  std::vector<std::size_t> sizes;
  const Status status = index.capture_snapshot()([&](const pb::LogSnapshotBlock& block) {
    sizes.push_back(block.ByteSizeLong());
    return Status();
  });
  EXPECT_TRUE(status.ok()) << status;
  return sizes;
}

TEST(KeptProductsTest, SnapshotBlocksStaySmall) {
  EXPECT_LT(std::ranges::max(measure_snapshot_blocks()), 36'000'000);
}

// A documented limit of the records that release 0.4.0 wrote.
TEST(KeptProductsTest, KeptProductsStayInMemory) {
  const std::vector<std::size_t> sizes = measure_snapshot_blocks();
  EXPECT_GE(std::reduce(sizes.begin(), sizes.end()), 40'000'000);
}

}  // namespace
}  // namespace kestrel::log

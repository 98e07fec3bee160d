#include "cluster/record/row_overrides.h"

#include <gtest/gtest.h>

namespace kestrel::record {
namespace {

// A later import would otherwise delete the spared image once the version has expired.
TEST(RowOverridesTest, FinishedScanSparesWhatItSparedWhenItApplied) {
  RowOverrides overrides({1}, {2}, {3}, /*start_position=*/0);
  pb::Write deletion;
  deletion.mutable_delete_merchants()->add_ids(3);
  deletion.add_versions(12);
  deletion.mutable_finished_scan();
  overrides.add_write(deletion, /*time_ms=*/100);
  EXPECT_FALSE(overrides.contains(1, 2, 3, {.version = 13, .expiry_time_ms = 101}, 500));
  EXPECT_TRUE(overrides.contains(1, 2, 3, {.version = 13, .expiry_time_ms = 100}, 500));
  EXPECT_TRUE(overrides.contains(1, 2, 3, {.version = 12, .expiry_time_ms = 999}, 500));
}

TEST(RowOverridesTest, ScanPageOverridesNoRow) {
  RowOverrides overrides({1}, {2}, {3}, /*start_position=*/0);
  pb::Write page;
  page.mutable_delete_images()->add_ids(1);
  page.mutable_scan_page();
  overrides.add_write(page);
  EXPECT_FALSE(overrides.contains(1, 2, 3));
}

}  // namespace
}  // namespace kestrel::record

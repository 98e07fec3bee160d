#include "tools/import/import_plan.h"

#include <gmock/gmock.h>

#include "cluster/manifest/layout.h"
#include "cluster/manifest/update.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "tools/import/import_files.h"
#include "tools/import/synthetic_source.h"

namespace kestrel::bulk_import {
namespace {

class ImportPlanTest : public testing::Test {
 protected:
  ImportPlanTest() {
    current.set_partition_max_rows(1'000'000);
    current.set_hot_capacity_rows(1'000'000);
  }

  Status reserve_import(const std::string& id_range, TimeMs source_clock_offset_ms = 0) {
    const PreparationOptions options{.start_time_ms = convert_days_to_ms(20'000),
                                     .hot_age_ms = convert_days_to_ms(150)};
    ASSIGN_OR_RETURN(source, make_synthetic_source(id_range, 600));
    source->set_start_time(options.start_time_ms + source_clock_offset_ms);
    ASSIGN_OR_RETURN(const PreparedImport prepared, prepare_import(*source, current, options));
    pb::ManifestUpdate update = manifest::make_update(current, current);
    add_import_job(prepared, update);
    ASSIGN_OR_RETURN(current, manifest::apply_update(current, update, 10));
    return {};
  }

  pb::Manifest current = manifest::make_initial_manifest();
  std::unique_ptr<RowSource> source;
};

TEST_F(ImportPlanTest, NewestQuarterOfTwentyMonthsIsHot) {
  current.set_partition_max_rows(1000);
  ASSERT_OK(reserve_import("5000:9000"));
  EXPECT_EQ(current.jobs(0).import_plan().cold_row_count(), 3000);
  EXPECT_EQ(current.jobs(0).staged_cold().partitions_size(), 4);
  EXPECT_EQ(current.jobs(0).staged_hot().partitions_size(), 2);
}

TEST_F(ImportPlanTest, RecentRowsBeyondHotCapacityAreCold) {
  current.set_hot_capacity_rows(500);
  ASSERT_OK(reserve_import("0:4000"));
  EXPECT_EQ(current.jobs(0).import_plan().cold_row_count(), 3750);
}

TEST_F(ImportPlanTest, RejectsFutureUploadTimes) {
  EXPECT_EQ(reserve_import("0:4000", convert_days_to_ms(1)).code(), StatusCode::kInvalidArgument);
}

TEST_F(ImportPlanTest, RejectsMalformedIdRanges) {
  for (const char* id_range : {"", "5", "5:5", "9:3", "-1:4", "1:2:3", "a:b"}) {
    EXPECT_EQ(reserve_import(id_range).code(), StatusCode::kInvalidArgument) << id_range;
  }
}

TEST_F(ImportPlanTest, AbortedImportAllowsAnother) {
  ASSERT_OK(reserve_import("0:100"));
  EXPECT_EQ(reserve_import("0:200").code(), StatusCode::kFailedPrecondition);
  ASSERT_OK(remove_import_job(current));
  EXPECT_OK(reserve_import("0:200"));
}

TEST_F(ImportPlanTest, ResumedRunFindsTheUnwrittenFiles) {
  ASSERT_OK(reserve_import("0:132000"));
  const TemporaryDirectory directory;
  const auto store = *store::open_object_store({.url = directory.get_path()});
  ASSERT_OK(
      write_import_files(*store, *source, current.jobs(0), 10, std::vector<std::uint64_t>{2}, 2));
  EXPECT_THAT(*list_missing_files(*store, current.jobs(0).import_plan()),
              testing::ElementsAre(0, 1));
}

}  // namespace
}  // namespace kestrel::bulk_import

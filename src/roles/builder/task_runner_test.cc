#include "roles/builder/task_runner.h"

#include <gmock/gmock.h>

#include "base/bytes.h"
#include "cluster/manifest/reservation.h"
#include "cluster/manifest/retention.h"
#include "cluster/manifest/task_factory.h"
#include "cluster/manifest/time_bounds.h"
#include "cluster/routing/router.h"
#include "index/cold/search/cold_segment.h"
#include "index/common/row_costs.h"
#include "io/store/pending_request.h"
#include "roles/builder/row_recovery.h"
#include "roles/controller/planner/job_commit.h"
#include "roles/controller/planner/job_policy.h"
#include "support/import_rows.h"
#include "support/row_sets.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"
#include "tools/import/synthetic_source.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::builder {
namespace {

using testing::ElementsAre;

constexpr TimeMs kDayMs = 86'400'000;
constexpr TimeMs kImportTimeMs = 1000 * kDayMs;
constexpr LogPosition kReservedCount = 10'000;

class TaskRunnerTest : public testing::Test {
 protected:
  TaskRunnerTest() {
    current.set_partition_max_rows(1000);
    current.set_hot_capacity_rows(100'000);
  }

  // Record i has time first_time_ms + (i + 1) * 1000.
  pb::Write& add_record(std::uint64_t position_count) {
    pb::Record& record = records.emplace_back();
    record.set_first_position(position + 1);
    record.set_last_position(position += position_count);
    record.set_time_ms(first_time_ms + records.size() * 1000);
    return *record.mutable_write();
  }

  void upload_images(ImageId first_id, ImageId end_id, bool are_identical = false) {
    pb::ImageUpload& upload = *add_record(end_id - first_id).mutable_upload_images();
    for (ImageId id = first_id; id < end_id; ++id) {
      upload.add_image_ids(id);
      upload.add_product_ids(100 + id);
      upload.add_merchant_ids(200 + id);
      upload.mutable_vectors()->append(
          view_object_bytes(encode_half_vector(synthetic::embed_image(are_identical ? 0 : id))));
    }
  }

  void replace_product(ProductId product_id, ImageId first_id, ImageId end_id) {
    upload_images(first_id, end_id);
    pb::ImageUpload& upload = *records.back().mutable_write()->mutable_upload_images();
    std::ranges::fill(*upload.mutable_product_ids(), product_id);
    upload.set_replaces_product(true);
  }

  Status read_records(const log_client::RecordRange& range,
                      const log_client::LogClient::RecordVisitor& visit) const {
    read_ranges.push_back(range);
    if (range.after_position < lost_position) return absl::UnavailableError("the chunk is lost");
    if (read_ranges.size() <= failed_read_count) return absl::UnavailableError("the store is down");
    for (const pb::Record& record : records) {
      if (record.last_position() > range.after_position &&
          record.first_position() <= range.through_position) {
        RETURN_IF_ERROR(visit(record));
      }
    }
    return {};
  }

  Result<pb::TaskResult> run_attempt(pb::Task task) {
    task.set_attempt_id(manifest::allocate_ids(current));
    if (task.has_build()) {
      task.mutable_build()->set_first_segment_id(manifest::allocate_ids(current, 64));
      task.mutable_build()->set_first_child_id(manifest::allocate_ids(current, 64));
    }
    std::mutex compute_mutex;
    log_client::LogState state;
    state.position = position;
    state.manifest = std::make_shared<pb::Manifest>(current);
    return run_task({.task = task,
                     .state = state,
                     .store = *store,
                     .read_records = std::bind_front(&TaskRunnerTest::read_records, this),
                     .change_cache = change_cache,
                     .check_assignment = [] { return Status(); },
                     .compute_mutex = compute_mutex,
                     .temporary_directory = directory.get_path() / "temporary",
                     .memory_budget_bytes = memory_budget_bytes});
  }

  Result<pb::TaskResult> rewrite_hot(bool may_split = false) {
    return run_attempt(
        manifest::make_rewrite_task(current, Tier::kHot, current.hot().partitions(0), may_split));
  }

  const pb::Segment& commit_snapshot() {
    return *current.mutable_hot()->mutable_partitions(0)->mutable_segments(0) =
               rewrite_hot().value().partitions(0).segments(0);
  }

  pb::TaskResult shuffle_rows(LogPosition max_position, std::optional<TimeMs> before_time_ms = {}) {
    pb::HandoffRequest request;
    request.set_max_position(max_position);
    if (before_time_ms) request.set_before_time_ms(*before_time_ms);
    return run_attempt(manifest::make_shuffle_task(current, request)).value();
  }

  pb::Segment build_cold_segment(LogPosition max_position) {
    return run_attempt(manifest::make_handoff_build_task(
                           current.cold().partitions(0),
                           shuffle_rows(max_position).partitions(0).segments(0)))
        .value()
        .partitions(0)
        .segments(0);
  }

  std::vector<ImageRow> read_rows(const pb::Segment& segment) {
    std::vector<ImageRow> rows;
    for (const pb::RowSet& row_set : segment.row_sets()) {
      std::ranges::copy(read_all_rows(*store, row_set).value(), std::back_inserter(rows));
    }
    return rows;
  }

  std::vector<ImageId> read_image_ids(const pb::Segment& segment, bool is_delisted = false) {
    std::vector<ImageId> image_ids;
    for (const ImageRow& row : read_rows(segment)) {
      if (row.is_delisted == is_delisted) image_ids.push_back(row.image_id);
    }
    return image_ids;
  }

  void reserve_positions() {
    manifest::reserve_import_positions(current, kReservedCount);
    add_record(kReservedCount + 1);
    current.set_watermark_time_ms(first_time_ms);
  }

  void stage_delisting(ProductId product_id) {
    pb::Write& write = add_record(1);
    write.mutable_import_origin()->set_import_id(current.pending_import().id());
    write.mutable_delist_products()->add_ids(product_id);
  }

  // Imports the images [0, 400), 50 to a file. By default, those before 300 are cold.
  void start_import(double span_days = 600) {
    if (position == 0) reserve_positions();
    const auto source = bulk_import::make_synthetic_source("0:400", span_days).value();
    current =
        write_test_import({*source, *store, {.max_rows_per_batch = 50}, "work-", kImportTimeMs},
                          current, position, std::bind_front(&TaskRunnerTest::read_records, this))
            .value();
    add_record(1);
  }

  pb::Segment build_imported_segment(Tier tier) {
    pb::Job& job = *current.mutable_jobs(0);
    pb::Partition& partition =
        *manifest::get_mutable_staged_layout(job, tier).mutable_partitions(0);
    partition = run_attempt(manifest::make_import_task(current, job, tier, partition.id()))
                    .value()
                    .partitions(0);
    return partition.segments(0);
  }

  void commit_import(double span_days = 600) {
    if (!current.has_pending_import()) start_import(span_days);
    build_imported_segment(Tier::kHot);
    if (current.jobs(0).has_staged_cold()) build_imported_segment(Tier::kCold);
    planner::commit_job(current.jobs(0).id(), current);
  }

  // Rebuilds the tier's partition, and returns its rows by image ID.
  std::map<ImageId, ImageRow> rebuild_rows(Tier tier) {
    const pb::TaskResult result =
        run_attempt(manifest::make_rewrite_task(
                        current, tier, manifest::get_layout(current, tier).partitions(0), false))
            .value();
    std::map<ImageId, ImageRow> rows;
    for (const ImageRow& row : read_rows(result.partitions(0).segments(0))) {
      EXPECT_TRUE(rows.emplace(row.image_id, row).second) << row.image_id;
    }
    return rows;
  }

  const pb::Segment& get_segment(Tier tier) const {
    return manifest::get_layout(current, tier).partitions(0).segments(0);
  }

  TemporaryDirectory directory;
  std::shared_ptr<store::ObjectStore> store =
      *store::open_object_store({.url = directory.get_path()});
  pb::Manifest current = manifest::make_initial_manifest();
  std::deque<pb::Record> records;
  LogPosition position = 0;
  std::size_t failed_read_count = 0;
  LogPosition lost_position = 0;  // The records up to here are unreadable.
  TimeMs first_time_ms = 0;
  std::uint64_t memory_budget_bytes = 1 << 30;
  ChangeCache change_cache{1 << 20};
  mutable std::vector<log_client::RecordRange> read_ranges;
};

TEST_F(TaskRunnerTest, SnapshotReflectsEveryKindOfChange) {
  upload_images(0, 7);
  add_record(1).mutable_delete_images()->add_ids(0);
  add_record(1).mutable_delete_products()->add_ids(101);
  add_record(1).mutable_delete_merchants()->add_ids(202);
  add_record(1).mutable_delist_products()->add_ids(103);
  add_record(1).mutable_delist_products()->add_ids(104);
  add_record(1).mutable_relist_products()->add_ids(104);
  upload_images(5, 6);
  upload_images(2, 3);
  const pb::Segment& snapshot = commit_snapshot();
  EXPECT_THAT(read_image_ids(snapshot), ElementsAre(4, 6, 5, 2));
  EXPECT_THAT(read_image_ids(snapshot, true), ElementsAre(3));
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path() / "temporary"));
}

TEST_F(TaskRunnerTest, SnapshotHasTheProductsThatEveryMerchantMaskKeeps) {
  const auto upload_merchant_images = [&](ImageId first_id, ImageId end_id) {
    upload_images(first_id, end_id);
    pb::ImageUpload& upload = *records.back().mutable_write()->mutable_upload_images();
    std::ranges::fill(*upload.mutable_merchant_ids(), 1);
  };
  const auto delete_merchant = [&](const std::vector<ProductId>& kept_ids) {
    pb::Write& write = add_record(1);
    write.mutable_delete_merchants()->add_ids(1);
    pb::KeptProducts& kept = *write.add_kept_products();
    kept.set_merchant_id(1);
    kept.mutable_product_ids()->Add(kept_ids.begin(), kept_ids.end());
  };
  upload_merchant_images(0, 4);
  delete_merchant({101, 102});
  delete_merchant({102, 103});
  upload_merchant_images(4, 5);
  EXPECT_THAT(read_image_ids(commit_snapshot()), ElementsAre(2, 4));
}

TEST_F(TaskRunnerTest, WatermarkInsideARecordPutsEachImageInOneTier) {
  upload_images(0, 2);
  commit_snapshot();
  upload_images(2, 6);
  EXPECT_THAT(read_image_ids(build_cold_segment(1)), ElementsAre(0));
  EXPECT_THAT(read_image_ids(build_cold_segment(4)), ElementsAre(0, 1, 2, 3));
  current.set_watermark(4);
  EXPECT_THAT(read_image_ids(commit_snapshot()), ElementsAre(4, 5));
}

TEST_F(TaskRunnerTest, SnapshotReadsDeltasInsteadOfTheLog) {
  upload_images(0, 5);
  const pb::Segment snapshot = commit_snapshot();
  const auto get_end = [&] { return delta::RecordEnd{position, records.back().time_ms()}; };
  delta::HotDelta delta{.index_checksum = snapshot.index_file().checksum(), .after = get_end()};
  add_record(1).mutable_delist_products()->add_ids(101);
  add_record(1).mutable_delist_products()->add_ids(102);
  add_record(1).mutable_delete_images()->add_ids(2);
  // The deleted row was evicted, so this matches none.
  add_record(1).mutable_relist_products()->add_ids(102);
  upload_images(2, 4);
  delta.through = get_end();
  delta.rows = record::decode_rows(records.back()).value().rows;
  delta.changes = {{101, 6, RowChange::kDelistProduct},
                   {102, 7, RowChange::kDelistProduct},
                   {2, 8, RowChange::kMaskImage},
                   {3, 11, RowChange::kMaskImage}};
  upload_images(5, 6);
  add_record(1).mutable_delete_images()->add_ids(0);
  const auto expected_rows = rebuild_rows(Tier::kHot);
  EXPECT_EQ(expected_rows.size(), 5);

  const std::string key = delta::make_delta_key(snapshot, 5);
  ASSERT_OK(store->put_object(key, delta::encode_delta(delta)));
  read_ranges.clear();
  change_cache.try_clear();
  EXPECT_EQ(rebuild_rows(Tier::kHot), expected_rows);
  for (const auto& range : read_ranges) EXPECT_GE(range.after_position, 10);

  current.set_watermark(10);
  EXPECT_THAT(read_image_ids(rewrite_hot()->partitions(0).segments(0)), ElementsAre(3, 5));
  current.set_watermark(0);
  ASSERT_OK(store->put_object(key, "damaged"));
  EXPECT_EQ(rebuild_rows(Tier::kHot), expected_rows);
}

TEST_F(TaskRunnerTest, BuildsShareOneReadOfTheLogsChanges) {
  upload_images(0, 4);
  const pb::Task task = manifest::make_handoff_build_task(
      current.cold().partitions(0), shuffle_rows(4).partitions(0).segments(0));
  const auto build_image_ids = [&] {
    return read_image_ids(run_attempt(task)->partitions(0).segments(0));
  };
  add_record(1).mutable_delete_images()->add_ids(0);
  EXPECT_THAT(build_image_ids(), ElementsAre(1, 2, 3));
  add_record(1).mutable_delete_images()->add_ids(1);
  read_ranges.clear();
  EXPECT_THAT(build_image_ids(), ElementsAre(2, 3));
  ASSERT_EQ(read_ranges.size(), 1);
  EXPECT_EQ(read_ranges[0].after_position, 5);
}

TEST_F(TaskRunnerTest, ChangesBeyondTheCacheLimitAreReadAgain) {
  upload_images(0, 4);
  const pb::Task task = manifest::make_handoff_build_task(
      current.cold().partitions(0), shuffle_rows(4).partitions(0).segments(0));
  for (const ImageId image_id : {0, 2}) {
    constexpr int kIdCount = 600'000;
    add_record(kIdCount).mutable_delete_images()->mutable_ids()->Resize(kIdCount, 77);
    add_record(1).mutable_delete_images()->add_ids(image_id);
  }
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(read_image_ids(run_attempt(task)->partitions(0).segments(0)), ElementsAre(1, 3));
  }
}

TEST_F(TaskRunnerTest, ColdSegmentOmitsImageReplacedAfterTheWatermark) {
  upload_images(0, 3);
  commit_snapshot();
  upload_images(1, 2);
  const pb::Segment segment = build_cold_segment(3);
  EXPECT_THAT(read_image_ids(segment), ElementsAre(0, 2));
  EXPECT_EQ(segment.reflected_position(), 4);
}

TEST_F(TaskRunnerTest, ShuffleResolvesTimeInRowFilesAndInTheLog) {
  upload_images(0, 10);
  upload_images(10, 20);
  commit_snapshot();
  upload_images(20, 30);
  upload_images(30, 40);
  EXPECT_TRUE(shuffle_rows(40, 1000).partitions().empty());
  for (const auto& [before_time_ms, expected_watermark] :
       std::map<TimeMs, LogPosition>{{2000, 10}, {2001, 20}, {4000, 30}, {9000, 40}}) {
    const pb::TaskResult result = shuffle_rows(40, before_time_ms);
    EXPECT_EQ(result.watermark(), expected_watermark);
    EXPECT_EQ(result.partitions(0).segments(0).row_count(), expected_watermark);
    EXPECT_EQ(result.watermark_time_ms(), std::min<TimeMs>(before_time_ms, 4000));
  }
}

TEST_F(TaskRunnerTest, WatermarkTimeIsThatOfADeletedLastRow) {
  for (ImageId id = 0; id < 3; ++id) upload_images(id, id + 1);
  add_record(1).mutable_delete_images()->add_ids(1);
  commit_snapshot();
  EXPECT_EQ(shuffle_rows(2).watermark_time_ms(), records[1].time_ms());
}

TEST_F(TaskRunnerTest, ReplacementMasksTheOlderImagesOfItsProduct) {
  upload_images(0, 3);
  commit_snapshot();
  replace_product(101, 10, 13);
  EXPECT_THAT(read_image_ids(commit_snapshot()), ElementsAre(0, 2, 10, 11, 12));
  replace_product(101, 12, 14);
  EXPECT_THAT(read_image_ids(build_cold_segment(position)), ElementsAre(0, 2, 12, 13));
}

TEST_F(TaskRunnerTest, WatermarkDividesAnUploadButNoReplacement) {
  upload_images(0, 3);
  replace_product(7, 3, 6);
  commit_snapshot();
  replace_product(8, 6, 9);
  for (const auto& [max_position, expected_watermark] :
       std::map<LogPosition, LogPosition>{{2, 2}, {3, 3}, {4, 6}, {5, 6}, {6, 6}, {7, 9}}) {
    const pb::TaskResult result = shuffle_rows(max_position);
    EXPECT_EQ(result.watermark(), expected_watermark);
    EXPECT_EQ(result.partitions(0).segments(0).row_count(), expected_watermark);
  }
}

TEST_F(TaskRunnerTest, WatermarkDividesNoReplacementWhoseRecordIsLost) {
  upload_images(0, 3);
  replace_product(7, 3, 6);
  upload_images(6, 9);
  commit_snapshot();
  lost_position = position;
  for (const auto& [max_position, expected_watermark] :
       std::map<LogPosition, LogPosition>{{2, 2}, {3, 3}, {4, 6}, {6, 6}, {7, 7}}) {
    pb::HandoffRequest request;
    request.set_max_position(max_position);
    pb::Task task = manifest::make_shuffle_task(current, request);
    task.set_failure_count(2);
    EXPECT_EQ(run_attempt(task).value().watermark(), expected_watermark);
  }
}

TEST_F(TaskRunnerTest, DeletedRowDoesNotHideTheEndOfALostReplacement) {
  replace_product(7, 0, 3);
  upload_images(3, 6);
  add_record(1).mutable_delete_images()->add_ids(1);
  commit_snapshot();
  pb::HandoffRequest request;
  request.set_max_position(1);
  pb::Task task = manifest::make_shuffle_task(current, request);
  task.set_failure_count(2);
  ASSERT_EQ(run_attempt(task).value().watermark(), 3);
  lost_position = position;
  const Result<pb::TaskResult> result = run_attempt(task);
  ASSERT_OK(result);
  EXPECT_EQ(result->watermark(), 3);
  EXPECT_THAT(read_image_ids(result->partitions(0).segments(0)), ElementsAre(0, 2));
}

TEST_F(TaskRunnerTest, DeletedRowsDoNotHideTheStartOfALostReplacement) {
  reserve_positions();
  upload_images(0, 1);
  replace_product(7, 1, 5);
  const LogPosition end_position = position;
  upload_images(5, 6);
  for (const ImageId id : {1, 2}) add_record(1).mutable_delete_images()->add_ids(id);
  commit_snapshot();
  lost_position = position;
  // A reserved position belongs to no replacement.
  for (const auto& [max_position, expected_watermark] :
       std::map<LogPosition, LogPosition>{{kReservedCount, kReservedCount},
                                          {end_position - 4, end_position - 4},
                                          {end_position - 3, end_position},
                                          {end_position - 2, end_position},
                                          {position, position}}) {
    pb::HandoffRequest request;
    request.set_max_position(max_position);
    pb::Task task = manifest::make_shuffle_task(current, request);
    task.set_failure_count(2);
    EXPECT_EQ(run_attempt(task).value().watermark(), expected_watermark);
  }
}

// Image 3 belongs to a second partition, whose empty snapshot precedes it.
TEST_F(TaskRunnerTest, WatermarkAtALostRecordPassesNoRowThatOnlyTheLogHolds) {
  replace_product(7, 0, 3);
  add_record(1);
  upload_images(4, 5);
  records.back().mutable_write()->mutable_upload_images()->set_product_ids(0, 7);
  for (pb::Record& record : records) record.set_time_ms(1000);
  commit_snapshot();
  pb::Partition& second_partition = *current.mutable_hot()->add_partitions();
  second_partition.set_id(manifest::allocate_ids(current));
  pb::Segment& second_snapshot = *second_partition.add_segments();
  second_snapshot.set_through_position(3);
  pb::HandoffRequest request;
  request.set_max_position(1);
  pb::Task task = manifest::make_shuffle_task(current, request);
  task.set_failure_count(2);
  lost_position = position;
  EXPECT_EQ(run_attempt(task).value().watermark(), 3);

  // The task's row sets lack a snapshot that was committed after it was planned.
  second_snapshot.set_through_position(position);
  row_file::RowSetWriter writer(*store, "second", 10);
  ImageRow row = read_rows(current.hot().partitions(0).segments(0)).front();
  row.image_id = 3;
  row.product_id = 8;
  row.position = 4;
  ASSERT_OK(writer.add_row(row, 0));
  pb::RowSet& row_set = *second_snapshot.add_row_sets() = writer.finish_files().value();
  row_set.set_through_position(position);
  EXPECT_EQ(run_attempt(task).value().watermark(), 3);
}

TEST_F(TaskRunnerTest, WatermarkDividesNoReplacementThatOnlyTheLogHolds) {
  replace_product(7, 0, 3);
  pb::HandoffRequest request;
  request.set_max_position(1);
  pb::Task task = manifest::make_shuffle_task(current, request);
  task.set_failure_count(2);
  failed_read_count = 1;
  EXPECT_TRUE(absl::IsUnavailable(run_attempt(task).status()));
  EXPECT_EQ(run_attempt(task).value().watermark(), 3);
}

TEST_F(TaskRunnerTest, ShuffleThatSkipsTheLogMovesAWholeReplacement) {
  replace_product(7, 0, 3);
  commit_snapshot();
  pb::HandoffRequest request;
  request.set_max_position(1);
  pb::Task task = manifest::make_shuffle_task(current, request);
  task.mutable_shuffle()->set_skips_log(true);
  const pb::TaskResult result = run_attempt(task).value();
  EXPECT_EQ(result.watermark(), 3);
  EXPECT_THAT(read_image_ids(result.partitions(0).segments(0)), ElementsAre(0, 1, 2));
}

TEST_F(TaskRunnerTest, SplitPutsEachRowWhereTheRouterSendsIt) {
  upload_images(0, 1800);
  const pb::TaskResult result = rewrite_hot(true).value();
  pb::RoutingTree tree = current.hot().routing();
  *tree.add_nodes() = result.routing_node();
  const auto router = routing::Router::create(tree).value();
  std::set<ImageId> image_ids;
  for (const pb::Partition& child : result.partitions()) {
    for (const ImageRow& row : read_rows(child.segments(0))) {
      ASSERT_EQ(router->assign_partition(row.vector), child.id());
      image_ids.insert(row.image_id);
    }
  }
  EXPECT_EQ(result.partitions_size(), 3);
  EXPECT_EQ(image_ids.size(), 1800);
}

TEST_F(TaskRunnerTest, PartitionLargerThanTheMemoryBudgetIsSplit) {
  upload_images(0, 8000);
  memory_budget_bytes = 7000 * sizeof(ImageRow);
  pb::Task task =
      manifest::make_rewrite_task(current, Tier::kHot, current.hot().partitions(0), true);
  task.set_estimated_row_count(8000);
  const Result<pb::TaskResult> result = run_attempt(task);
  ASSERT_OK(result);
  std::uint64_t row_count = 0;
  for (const auto& child : result->partitions()) row_count += manifest::count_built_rows(child);
  EXPECT_EQ(row_count, 8000);
}

TEST_F(TaskRunnerTest, PartitionFarAboveItsEstimateIsSampledWithinTheMemoryBudget) {
  upload_images(0, 3000, /*are_identical=*/true);
  pb::Task task = manifest::make_handoff_build_task(current.cold().partitions(0),
                                                    shuffle_rows(3000).partitions(0).segments(0));
  task.set_estimated_row_count(100);
  memory_budget_bytes = 1000 * index::kBuildBytesPerRow[Tier::kCold];
  const Result<pb::TaskResult> result = run_attempt(task);
  ASSERT_OK(result);
  EXPECT_EQ(manifest::count_built_rows(result->partitions(0)), 3000);
}

TEST_F(TaskRunnerTest, MostlyIdenticalVectorsAreReportedUnsplittable) {
  upload_images(0, 1500, true);
  upload_images(1500, 1520);
  const pb::TaskResult result = rewrite_hot(true).value();
  EXPECT_FALSE(result.has_routing_node());
  EXPECT_EQ(result.partitions(0).unsplittable_row_count(), 1520);
}

TEST_F(TaskRunnerTest, IdenticalColdVectorsBeyondTheMemoryBudgetBecomeSeveralSegments) {
  upload_images(0, 4000, true);
  pb::Partition& partition = *current.mutable_cold()->mutable_partitions(0);
  *partition.add_segments() = build_cold_segment(4000);
  memory_budget_bytes = 4000 * sizeof(ImageRow);
  for (const bool may_split : {true, false}) {
    const auto result =
        run_attempt(manifest::make_rewrite_task(current, Tier::kCold, partition, may_split));
    ASSERT_OK(result);
    partition = result->partitions(0);
    std::vector<ImageRow> rows;
    for (const pb::Segment& segment : partition.segments()) {
      EXPECT_EQ(segment.after_position(), rows.size());
      std::ranges::copy(read_rows(segment), std::back_inserter(rows));
      EXPECT_EQ(segment.through_position(), rows.size());
    }
    EXPECT_EQ(rows.size(), 4000);
    EXPECT_GT(partition.segments_size(), 2);
  }
}

TEST_F(TaskRunnerTest, DividedShuffleReadsEachRowOnce) {
  upload_images(0, 1800);
  upload_images(1800, 2000);
  const pb::TaskResult split = rewrite_hot(true).value();
  *current.mutable_hot()->mutable_partitions() = split.partitions();
  upload_images(2000, 2100);
  const auto shuffle_divided = [&](TimeMs before_time_ms) {
    pb::HandoffRequest request;
    request.set_max_position(position);
    request.set_before_time_ms(before_time_ms);
    const auto tasks =
        manifest::divide_shuffle_task(manifest::make_shuffle_task(current, request), 2);
    EXPECT_EQ(tasks.size(), 3);
    LogPosition watermark = position;
    std::multiset<ImageId> image_ids;
    for (const pb::Task& task : tasks) {
      const pb::TaskResult result = run_attempt(task).value();
      watermark = std::min(watermark, result.watermark());
      for (const ImageId id : read_image_ids(result.partitions(0).segments(0)))
        image_ids.insert(id);
    }
    EXPECT_EQ(std::set(image_ids.begin(), image_ids.end()).size(), watermark);
    EXPECT_EQ(image_ids.size(), watermark);
    return watermark;
  };
  EXPECT_EQ(shuffle_divided(2000), 1800);
  EXPECT_EQ(shuffle_divided(3000), 2000);
  EXPECT_EQ(shuffle_divided(4000), 2100);
}

TEST_F(TaskRunnerTest, CorruptRowFileIsReplacedFromTheLog) {
  upload_images(0, 3);
  add_record(1).mutable_delete_images()->add_ids(1);
  const std::string key =
      manifest::make_row_file_key(commit_snapshot().row_sets(0).key_prefix(), 0);
  ASSERT_OK(store->put_object(key, std::string(500, 'x')));
  EXPECT_THAT(read_image_ids(build_cold_segment(4)), ElementsAre(0, 2));
  EXPECT_THAT(read_image_ids(commit_snapshot()), ElementsAre(0, 2));
}

TEST_F(TaskRunnerTest, BuildOfEitherTierRejectsARepeatedPosition) {
  upload_images(0, 3);
  commit_snapshot();
  for (pb::Task task :
       {manifest::make_rewrite_task(current, Tier::kHot, current.hot().partitions(0), false),
        manifest::make_handoff_build_task(current.cold().partitions(0),
                                          shuffle_rows(3).partitions(0).segments(0))}) {
    ASSERT_OK(run_attempt(task));
    *task.add_row_sets() = pb::RowSet(task.row_sets(0));
    EXPECT_THAT(get_message(run_attempt(task).status()), testing::HasSubstr("repeats position=1"));
  }
}

TEST_F(TaskRunnerTest, HotBuildBeyondTheInMemoryLimitUsesScratchFilesWhateverItsEstimate) {
  upload_images(0, 900);
  add_record(1).mutable_delete_images()->add_ids(7);
  memory_budget_bytes = 900 * index::kBuildBytesPerRow[Tier::kHot];
  pb::Task task =
      manifest::make_rewrite_task(current, Tier::kHot, current.hot().partitions(0), false);
  for (const std::uint64_t estimated_row_count : {0, 900}) {
    task.set_estimated_row_count(estimated_row_count);
    const Result<pb::TaskResult> result = run_attempt(task);
    ASSERT_OK(result);
    EXPECT_EQ(read_rows(result->partitions(0).segments(0)).size(), 899);
    EXPECT_TRUE(std::filesystem::is_empty(directory.get_path() / "temporary"));
  }
}

TEST_F(TaskRunnerTest, BuildAboveTheMemoryBudgetFails) {
  upload_images(0, 100);
  memory_budget_bytes = 100 * sizeof(ImageRow);
  EXPECT_EQ(rewrite_hot().status().code(), StatusCode::kResourceExhausted);
}

TEST_F(TaskRunnerTest, ReplacedRowsDoNotCountAgainstTheMemoryBudget) {
  for (int count = 0; count < 20; ++count) upload_images(0, 100);
  memory_budget_bytes = 110 * index::kBuildBytesPerRow[Tier::kHot];
  const auto result = rewrite_hot();
  ASSERT_OK(result);
  EXPECT_EQ(result->partitions(0).segments(0).row_count(), 100);
  memory_budget_bytes = 110 * index::kBuildBytesPerRow[Tier::kCold];
  EXPECT_THAT(read_rows(build_cold_segment(2000)),
              testing::AllOf(testing::SizeIs(100), testing::Each(testing::Field(
                                                       &ImageRow::position, testing::Gt(1900)))));
}

TEST_F(TaskRunnerTest, LiveWritesWinOverImportedRows) {
  reserve_positions();
  add_record(1).mutable_delist_products()->add_ids(synthetic::get_product_id(20));
  add_record(1).mutable_delete_images()->add_ids(30);
  start_import();
  add_record(1).mutable_delete_images()->add_ids(0);
  upload_images(1, 2);

  // The cold build comes first, so that it finds no changes in the cache.
  const pb::Segment segment = build_imported_segment(Tier::kCold);
  EXPECT_EQ(build_imported_segment(Tier::kHot).row_count(), 101);
  EXPECT_EQ(segment.row_count(), 297);
  const auto index =
      cold::ColdSegment::open(directory.get_path() / segment.index_file().key()).value();
  const index::ReadView view{.read_position = position};
  EXPECT_THAT(index->find_image(20, view).value(),
              testing::Optional(testing::Field(&ImageRow::is_delisted, 1)));
  EXPECT_FALSE(index->find_image(30, view).value()) << "the delete precedes the import";
}

TEST_F(TaskRunnerTest, DeleteDuringAnAbortedImportWinsOverTheNextImport) {
  start_import();
  add_record(1).mutable_delete_images()->add_ids(399);
  ASSERT_OK(bulk_import::remove_import(current));
  commit_import();
  EXPECT_EQ(current.hot().partitions(0).segments(0).row_count(), 99);
  EXPECT_EQ(build_cold_segment(position).row_count(), 99);
  upload_images(399, 400);
  EXPECT_EQ(commit_snapshot().row_count(), 100);
}

TEST_F(TaskRunnerTest, ReplacementBeforeOrDuringAnImportMasksTheImportedImages) {
  first_time_ms = kImportTimeMs;
  const ProductId earlier_product_id = synthetic::get_product_id(20);
  const ProductId later_product_id = synthetic::get_product_id(320);
  reserve_positions();
  replace_product(earlier_product_id, 1000, 1002);
  start_import();
  replace_product(later_product_id, 1002, 1004);
  ASSERT_OK(bulk_import::remove_import(current));
  commit_import();

  std::vector<ImageId> image_ids;
  for (const Tier tier : kTiers) {
    for (const auto& [image_id, row] : rebuild_rows(tier)) {
      if (row.product_id == earlier_product_id || row.product_id == later_product_id)
        image_ids.push_back(image_id);
    }
  }
  EXPECT_THAT(image_ids, testing::UnorderedElementsAre(1000, 1001, 1002, 1003));
}

TEST_F(TaskRunnerTest, ImportAfterUploadsUndoesNoWrite) {
  first_time_ms = kImportTimeMs;
  reserve_positions();
  upload_images(5, 7);
  upload_images(1000, 1002);
  start_import();
  pb::IdList& deleted = *add_record(3).mutable_delete_images();
  for (const ImageId id : {10, 310, 1001}) deleted.add_ids(id);
  add_record(1).mutable_delete_products()->add_ids(synthetic::get_product_id(100));
  upload_images(320, 321);
  const LogPosition replaced_position = position;
  ASSERT_OK(bulk_import::remove_import(current));
  commit_import();

  const auto cold_rows = rebuild_rows(Tier::kCold);
  const auto hot_rows = rebuild_rows(Tier::kHot);
  EXPECT_EQ(cold_rows.size(), get_segment(Tier::kCold).row_count());
  EXPECT_EQ(hot_rows.size(), 102);
  for (const ImageId id : {10, 100, 310, 1001}) {
    EXPECT_FALSE(cold_rows.contains(id) || hot_rows.contains(id)) << id;
  }
  EXPECT_FALSE(cold_rows.contains(5));
  EXPECT_EQ(hot_rows.at(5).position, kReservedCount + 2);
  EXPECT_EQ(hot_rows.at(1000).uploaded_at_ms, kImportTimeMs + 3000);
  EXPECT_EQ(hot_rows.at(320).position, replaced_position);
  EXPECT_EQ(cold_rows.at(0).uploaded_at_ms, kImportTimeMs - 600 * kDayMs);
  EXPECT_EQ(manifest::get_max_cold_time_ms(current), kImportTimeMs - 150 * kDayMs);
  EXPECT_EQ(manifest::get_min_hot_time_ms(current), kImportTimeMs - 150 * kDayMs);
}

TEST_F(TaskRunnerTest, ImportAfterAHandoffIsColdAndKeepsTheTiersOfUploads) {
  first_time_ms = kImportTimeMs - kDayMs;
  reserve_positions();
  upload_images(0, 4);
  const LogPosition watermark = kReservedCount + 3;
  *current.mutable_cold()->mutable_partitions(0)->add_segments() = build_cold_segment(watermark);
  current.set_watermark(watermark);
  current.set_watermark_time_ms(records[1].time_ms());
  commit_import(100);
  EXPECT_EQ(current.watermark(), watermark);
  const auto cold_rows = rebuild_rows(Tier::kCold);
  EXPECT_EQ(cold_rows.size(), 398);
  EXPECT_EQ(cold_rows.at(1).position, watermark);
  EXPECT_THAT(read_image_ids(get_segment(Tier::kHot)), ElementsAre(2, 3));
  EXPECT_EQ(manifest::get_max_cold_time_ms(current), cold_rows.at(399).uploaded_at_ms);
  EXPECT_EQ(manifest::get_min_hot_time_ms(current), records[1].time_ms());
}

TEST_F(TaskRunnerTest, UploadThatIsOlderThanImportedRowsLeavesTheHotTierAfterThem) {
  first_time_ms = kImportTimeMs - 60 * kDayMs;
  reserve_positions();
  upload_images(1000, 1002);
  commit_import(100);
  EXPECT_EQ(current.watermark(), 0);
  EXPECT_EQ(manifest::get_min_hot_time_ms(current), kImportTimeMs - 100 * kDayMs);
  const pb::TaskResult result = shuffle_rows(position, kImportTimeMs - 50 * kDayMs);
  EXPECT_EQ(result.watermark(), kReservedCount - 200);
  EXPECT_EQ(result.partitions(0).segments(0).row_count(), 200);
  current.set_watermark_time_ms(result.watermark_time_ms());
  EXPECT_EQ(manifest::get_min_hot_time_ms(current), records[1].time_ms());
  EXPECT_EQ(shuffle_rows(position, kImportTimeMs).partitions(0).segments(0).row_count(), 402);
}

TEST_F(TaskRunnerTest, StagedDelistingsApplyOnlyToTheRowsOfTheirImport) {
  first_time_ms = kImportTimeMs;
  reserve_positions();
  upload_images(1000, 1003);
  start_import();
  stage_delisting(1100);
  ASSERT_OK(bulk_import::remove_import(current));
  start_import();
  stage_delisting(1101);
  stage_delisting(1103);
  upload_images(1003, 1004);
  pb::StagedDelistings& staged =
      *records.back().mutable_write()->mutable_upload_images()->mutable_staged_delistings();
  staged.set_import_id(current.pending_import().id());
  staged.add_indexes(0);
  const auto list_delisted_ids = [&](const pb::Segment& segment) {
    return read_image_ids(segment, /*is_delisted=*/true);
  };
  EXPECT_THAT(list_delisted_ids(commit_snapshot()), ElementsAre());

  commit_import();
  EXPECT_THAT(list_delisted_ids(get_segment(Tier::kHot)), ElementsAre(1001, 1003));
  // The log is now the only source of the uploads.
  pb::Segment& snapshot = *current.mutable_hot()->mutable_partitions(0)->mutable_segments(0);
  snapshot.set_through_position(position - 1);
  EXPECT_THAT(list_delisted_ids(build_cold_segment(position)), ElementsAre(1001, 1003));
}

// That release gave imported rows later positions than the writes that precede the import.
TEST(ChangeSetTest, ImportOfRelease020KeepsItsMasks) {
  pb::Manifest manifest;
  manifest.mutable_earlier_uploads()->set_last_position(10);
  manifest.set_import_start_position(5);
  manifest.set_imported_through_position(20);
  ChangeSet changes(manifest);
  const std::array<ImageId, 3> ids = {1, 2, 3};
  changes.add_change({RowChange::kMaskImage, ids, 1, /*is_upload=*/true}, 0);
  changes.add_change({RowChange::kMaskImage, ids, 3, /*is_upload=*/false}, 1);
  changes.add_change({RowChange::kMaskImage, ids, 6, /*is_upload=*/false}, 2);
  std::vector<ImageRow> rows;
  rows.reserve(ids.size());
  for (const ImageId id : ids) rows.push_back(synthetic::make_image_row(id, 10 + id, 0));
  AttributeTable attributes;
  changes.apply_to_rows(rows, attributes);
  EXPECT_THAT(rows, ElementsAre(testing::Field(&ImageRow::image_id, 2)));
}

TEST_F(TaskRunnerTest, ImportThatRelease010LeftPendingIsBuilt) {
  // That release named one set of files for both tiers.
  start_import(100);
  pb::ImportPlan& plan = *current.mutable_jobs(0)->mutable_import_plan();
  plan.set_key_prefix(plan.hot_files().key_prefix());
  plan.set_file_count(plan.hot_files().file_count());
  plan.clear_hot_files();
  EXPECT_TRUE(manifest::list_needed_build_ids(current).contains(
      manifest::parse_build_id(plan.key_prefix()).value()));
  EXPECT_EQ(build_imported_segment(Tier::kHot).row_count(), 400);
}

TEST_F(TaskRunnerTest, ImportBuildFailsIfItsFilesAreLost) {
  start_import();
  const pb::Job& job = current.jobs(0);
  ASSERT_OK(store->delete_object(
      manifest::make_row_file_key(job.import_plan().hot_files().key_prefix(), 0)));
  const pb::Task task =
      manifest::make_import_task(current, job, Tier::kHot, job.staged_hot().partitions(0).id());
  EXPECT_TRUE(absl::IsDataLoss(run_attempt(task).status()));
}

TEST_F(TaskRunnerTest, LostImportedRowsAreRecoveredFromTheIndexFiles) {
  commit_import();
  const auto get_key = [&](Tier tier) {
    return manifest::make_row_file_key(get_segment(tier).row_sets(0).key_prefix(), 0);
  };
  ASSERT_OK(store->delete_object(get_key(Tier::kCold)));
  ASSERT_OK(store->put_object(get_key(Tier::kHot), std::string(500, 'x')));
  for (const ImageId id : {1, 301}) add_record(1).mutable_delete_images()->add_ids(id);
  upload_images(400, 410);
  for (const Tier tier : kTiers) {
    const auto result = run_attempt(manifest::make_rewrite_task(
        current, tier, manifest::get_layout(current, tier).partitions(0), false));
    ASSERT_OK(result);
    const std::vector<ImageRow> rows = read_rows(result->partitions(0).segments(0));
    EXPECT_EQ(rows.size(), tier == Tier::kHot ? 109 : 299);
    for (const ImageRow& row : rows) {
      const Vector expected = synthetic::embed_image(row.image_id);
      EXPECT_GT(compute_dot_product(decode_half_vector(row.vector), expected), 0.999);
      const bool was_lost = row.image_id < 50 || (row.image_id >= 300 && row.image_id < 400);
      EXPECT_TRUE(was_lost || row.vector == encode_half_vector(expected)) << row.image_id;
    }
  }
  EXPECT_EQ(build_cold_segment(position).row_count(), 109);
}

TEST_F(TaskRunnerTest, TransientReadErrorsKeepImportedVectorsExact) {
  commit_import();
  const auto expected_rows = read_rows(get_segment(Tier::kHot));
  const std::string key =
      manifest::make_row_file_key(get_segment(Tier::kHot).row_sets(0).key_prefix(), 0);
  const std::string bytes = store->get_object(key).value();
  ASSERT_OK(store->delete_object(key));
  // Reads of the first page fail with EIO.
  std::filesystem::create_symlink("/proc/self/mem", Path(store->get_url()) / key);
  const std::jthread repair([&] {
    std::this_thread::sleep_for(std::chrono::seconds(7));
    EXPECT_TRUE(wait_until([&] {
      const Clock::time_point report_time = Clock::now() + store::kRetriedErrorTimeout;
      return store::get_pending_request_error(report_time).find(key) != std::string::npos;
    }));
    EXPECT_OK(store->put_object(key, bytes));
  });
  const auto rows = read_rows(commit_snapshot());
  EXPECT_TRUE(std::ranges::equal(rows, expected_rows, {}, &ImageRow::vector, &ImageRow::vector));
}

TEST_F(TaskRunnerTest, FileAfterAnUnreadableOneHasItsOwnReadErrorTimeout) {
  commit_import();
  pb::Segment segment = get_segment(Tier::kHot);
  const auto expected_rows = read_rows(segment);
  const std::string key = manifest::make_row_file_key(segment.row_sets(0).key_prefix(), 0);
  const std::string bytes = store->get_object(key).value();
  *segment.add_row_sets() = segment.row_sets(0);
  segment.mutable_row_sets(0)->mutable_key_prefix()->append("-unreadable");
  for (const pb::RowSet& row_set : segment.row_sets()) {
    const Path path = Path(store->get_url()) / manifest::make_row_file_key(row_set.key_prefix(), 0);
    std::filesystem::remove(path);
    std::filesystem::create_directories(path.parent_path());
    std::filesystem::create_symlink("/proc/self/mem", path);  // Reads fail with EIO.
  }
  // Runs before each read, so only a second read of `key` succeeds.
  const auto repair_after_error = [&] {
    const Clock::time_point report_time = Clock::now() + store::kRetriedErrorTimeout;
    if (store::get_pending_request_error(report_time).find(key) == std::string::npos)
      return Status();
    return store->put_object(key, bytes);
  };
  std::mutex compute_mutex;
  const TaskContext context{.store = *store,
                            .change_cache = change_cache,
                            .check_assignment = repair_after_error,
                            .compute_mutex = compute_mutex,
                            .temporary_directory = directory.get_path() / "temporary",
                            .read_error_timeout = std::chrono::seconds(6)};
  const pb::RowSet row_set = recover_segment_rows(context, Tier::kHot, segment).value();
  segment.clear_row_sets();
  *segment.add_row_sets() = row_set;
  EXPECT_TRUE(std::ranges::equal(read_rows(segment), expected_rows, {}, &ImageRow::vector,
                                 &ImageRow::vector));
}

TEST_F(TaskRunnerTest, LostShuffleOutputWithImportedRowsRestartsTheHandoff) {
  commit_import();
  const pb::Segment shuffled = shuffle_rows(position).partitions(0).segments(0);
  ASSERT_OK(
      store->delete_object(manifest::make_row_file_key(shuffled.row_sets(0).key_prefix(), 0)));
  const auto result =
      run_attempt(manifest::make_handoff_build_task(current.cold().partitions(0), shuffled));
  EXPECT_TRUE(absl::IsAborted(result.status()));
  EXPECT_EQ(build_cold_segment(position).row_count(), 100);
}

TEST_F(TaskRunnerTest, LostSegmentOfUploadsBesideImportedRowsIsRebuiltFromTheLog) {
  commit_import();
  const auto hand_off_rows = [&] {
    const pb::Segment segment = build_cold_segment(position);
    current.set_watermark(position);
    return *current.mutable_cold()->mutable_partitions(0)->add_segments() = segment;
  };
  hand_off_rows();
  *current.mutable_cold()->mutable_partitions(0) =
      run_attempt(
          manifest::make_rewrite_task(current, Tier::kCold, current.cold().partitions(0), false))
          .value()
          .partitions(0);
  upload_images(400, 410);
  const pb::Segment uploads = hand_off_rows();
  ASSERT_EQ(uploads.row_count(), 10);
  ASSERT_OK(store->delete_object(uploads.index_file().key()));
  ASSERT_OK(store->delete_object(manifest::make_row_file_key(uploads.row_sets(0).key_prefix(), 0)));
  add_record(1).mutable_delete_images()->add_ids(400);
  EXPECT_EQ(rebuild_rows(Tier::kCold).size(), 409);
}

TEST_F(TaskRunnerTest, RowFileOfAnEarlierSnapshotIsReplacedFromTheLog) {
  const auto commit_row_file = [&] {
    return manifest::make_row_file_key(commit_snapshot().row_sets(0).key_prefix(), 0);
  };
  upload_images(0, 10);
  const std::string stale_bytes = store->get_object(commit_row_file()).value();
  upload_images(10, 20);
  ASSERT_OK(store->put_object(commit_row_file(), stale_bytes));
  EXPECT_EQ(rebuild_rows(Tier::kHot).size(), 20);
}

TEST_F(TaskRunnerTest, LatePutOfAFailedShuffleDoesNotReplaceTheRepeatedOutput) {
  upload_images(0, 10);
  ASSERT_OK(store->delete_object(
      manifest::make_row_file_key(commit_snapshot().row_sets(0).key_prefix(), 0)));
  const pb::Segment shuffled = shuffle_rows(position).partitions(0).segments(0);
  ASSERT_OK(store->put_object(
      manifest::make_row_file_key(manifest::make_build_prefix(current.last_id()) + "shuffle", 0),
      "late"));
  EXPECT_OK(read_all_rows(*store, shuffled.row_sets(0)));
}

}  // namespace
}  // namespace kestrel::builder

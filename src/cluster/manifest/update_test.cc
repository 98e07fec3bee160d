#include "cluster/manifest/update.h"

#include "base/file.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/reservation.h"
#include "cluster/manifest/tasks.h"
#include "support/status_assertions.h"

namespace kestrel::manifest {
namespace {

constexpr LogPosition kRecordPosition = 1000;

class UpdateTest : public testing::Test {
 protected:
  void SetUp() override {
    next = make_initial_manifest();
    ASSERT_OK(commit_next());
  }

  Status commit_next(std::uint64_t reserved_position_count = 0) {
    pb::ManifestUpdate update = make_update(current, next);
    if (reserved_position_count > 0) {
      // As the imports of earlier releases did.
      update.clear_delta();
      *update.mutable_manifest() = next;
      update.set_reserved_position_count(reserved_position_count);
    }
    ASSIGN_OR_RETURN(current, apply_update(current, update, kRecordPosition));
    next = current;
    return {};
  }

  void expect_rejection() { EXPECT_EQ(commit_next().code(), StatusCode::kFailedPrecondition); }

  void add_cold_segment(LogPosition after_position, LogPosition through_position) {
    pb::Segment& segment = *next.mutable_cold()->mutable_partitions(0)->add_segments();
    segment.set_id(allocate_ids(next));
    segment.set_after_position(after_position);
    segment.set_through_position(through_position);
    segment.set_reflected_position(900);
    next.set_watermark(through_position);
  }

  void split_cold_root() {
    pb::RoutingNode& node = *next.mutable_cold()->mutable_routing()->add_nodes();
    node.set_id(next.cold().routing().root_id());
    node.set_centroids(std::string(6400, 'c'));
    next.mutable_cold()->clear_partitions();
    for (int index = 0; index < 2; ++index) {
      node.add_child_ids(allocate_ids(next));
      next.mutable_cold()->add_partitions()->set_id(node.child_ids(index));
    }
  }

  pb::Segment& get_hot_snapshot() {
    return *next.mutable_hot()->mutable_partitions(0)->mutable_segments(0);
  }

  pb::Manifest current;
  pb::Manifest next;
};

TEST_F(UpdateTest, StaleVersionIsAborted) {
  const pb::ManifestUpdate stale_update = make_update(current, next);
  ASSERT_OK(commit_next());
  EXPECT_EQ(current.version(), 2);
  EXPECT_EQ(apply_update(current, stale_update, kRecordPosition).status().code(),
            StatusCode::kAborted);
}

TEST_F(UpdateTest, AcceptsColdSegmentsThatTileTheWatermark) {
  add_cold_segment(0, 40);
  add_cold_segment(40, 70);
  ASSERT_OK(commit_next());
  EXPECT_EQ(current.watermark(), 70);
}

TEST_F(UpdateTest, RejectsGapOrOverlapBetweenColdSegments) {
  for (const LogPosition after_position : {39, 41}) {
    next = current;
    add_cold_segment(0, 40);
    add_cold_segment(after_position, 70);
    expect_rejection();
  }
}

TEST_F(UpdateTest, RejectsWatermarkThatIsOffByOne) {
  add_cold_segment(0, 40);
  for (const LogPosition watermark : {39, 41}) {
    next.set_watermark(watermark);
    expect_rejection();
  }
}

TEST_F(UpdateTest, RejectsDecreasingWatermark) {
  add_cold_segment(0, 40);
  ASSERT_OK(commit_next());
  next.mutable_cold()->mutable_partitions(0)->clear_segments();
  add_cold_segment(0, 30);
  expect_rejection();
}

TEST_F(UpdateTest, RejectsHotSnapshotThatStartsAfterTheWatermark) {
  add_cold_segment(0, 40);
  pb::Segment& snapshot = get_hot_snapshot();
  snapshot.set_id(allocate_ids(next));
  snapshot.set_through_position(50);
  snapshot.set_reflected_position(50);
  snapshot.set_after_position(41);
  expect_rejection();
  snapshot.set_after_position(40);
  EXPECT_OK(commit_next());
}

TEST_F(UpdateTest, RejectsChangedSegmentWithTheSameId) {
  get_hot_snapshot().mutable_index_file()->set_checksum(1);
  expect_rejection();
}

TEST_F(UpdateTest, RejectsLeafWithoutPartition) {
  split_cold_root();
  next.mutable_cold()->mutable_partitions()->RemoveLast();
  expect_rejection();
}

TEST_F(UpdateTest, RejectsCycleInRoutingTree) {
  split_cold_root();
  next.mutable_cold()->mutable_routing()->mutable_nodes(0)->add_child_ids(
      next.cold().routing().root_id());
  expect_rejection();
}

TEST_F(UpdateTest, ElidedRoutingNodeIsRestored) {
  split_cold_root();
  ASSERT_OK(commit_next());
  pb::RoutingNode& node = *next.mutable_cold()->mutable_routing()->mutable_nodes(0);
  node.clear_centroids();
  node.clear_child_ids();
  ASSERT_OK(commit_next());
  EXPECT_EQ(current.cold().routing().nodes(0).centroids(), std::string(6400, 'c'));
}

TEST_F(UpdateTest, ElidedPartitionsTasksAndNodesAreRestored) {
  next.add_nodes()->set_name("node");
  next.mutable_hot()->mutable_partitions(0)->add_replicas("node");
  pb::Job& first_job = *next.add_jobs();
  first_job.mutable_staged_cold()->add_partitions()->add_replicas("node");
  first_job.add_tasks()->set_builder("builder");
  first_job.add_tasks();
  ASSERT_OK(commit_next());
  pb::Job& job = *next.mutable_jobs(0);
  job.mutable_tasks(1)->set_attempt_id(9);
  pb::Manifest expected = next;
  expected.set_version(current.version() + 1);

  for (pb::TierLayout* layout : {next.mutable_hot(), job.mutable_staged_cold()}) {
    layout->mutable_partitions(0)->clear_replicas();
    layout->mutable_partitions(0)->set_is_unchanged(true);
  }
  job.mutable_tasks(0)->clear_builder();
  job.mutable_tasks(0)->set_is_unchanged(true);
  next.clear_nodes();
  pb::ManifestUpdate update = make_update(current, next);
  update.set_are_nodes_unchanged(true);
  EXPECT_EQ(apply_update(current, update, kRecordPosition).value().DebugString(),
            expected.DebugString());
}

TEST_F(UpdateTest, RejectsReferenceToUnknownTask) {
  next.add_jobs()->add_tasks()->set_is_unchanged(true);
  expect_rejection();
}

TEST_F(UpdateTest, RejectsChangedRoutingNode) {
  split_cold_root();
  ASSERT_OK(commit_next());
  next.mutable_cold()->mutable_routing()->mutable_nodes(0)->mutable_centroids()->front() = 'x';
  expect_rejection();
}

TEST_F(UpdateTest, ReservationFillsPendingImportOnce) {
  ASSERT_OK(commit_next(500));
  EXPECT_EQ(current.pending_import().first_position(), 1000);
  EXPECT_EQ(current.pending_import().last_position(), 1499);
  EXPECT_EQ(commit_next(500).code(), StatusCode::kFailedPrecondition);
  next.mutable_pending_import()->set_last_position(1500);
  expect_rejection();
}

TEST_F(UpdateTest, FirstRecordReservesTheLowestPositionsForOneImport) {
  next = make_initial_manifest();
  reserve_import_positions(next, 500);
  const pb::ManifestUpdate update = make_update({}, next);
  EXPECT_EQ(update.reserved_position_count(), 500);
  EXPECT_FALSE(apply_update(pb::Manifest(), update, 2).ok());
  next = current = apply_update(pb::Manifest(), update, 1).value();
  EXPECT_FALSE(current.has_pending_import());

  pb::PendingImport& pending = *next.mutable_pending_import();
  pending.set_id(allocate_ids(next));
  pending.set_first_position(401);
  pending.set_last_position(501);
  expect_rejection();
  pending.set_last_position(500);
  ASSERT_OK(commit_next());
  add_cold_segment(0, 100);
  expect_rejection();
}

TEST_F(UpdateTest, DeltasBeginAtTheirFeatureLevelAndObeyTheSameRules) {
  split_cold_root();
  next.set_feature_level(kDeltaLevel);
  EXPECT_FALSE(make_update(current, next).has_delta());
  ASSERT_OK(commit_next());
  EXPECT_TRUE(make_update(current, next).has_delta());
  ASSERT_OK(commit_next(500));
  EXPECT_EQ(current.pending_import().last_position(), 1499);

  next.mutable_pending_import()->set_last_position(1500);
  expect_rejection();
  next = current;
  next.mutable_cold()->mutable_routing()->mutable_nodes(0)->mutable_centroids()->front() = 'x';
  expect_rejection();
  next = current;
  get_hot_snapshot().mutable_index_file()->set_checksum(1);
  expect_rejection();
  next = current;
  pb::ManifestUpdate update = make_update(current, next);
  EXPECT_EQ(apply_update(current, update, kRecordPosition).value().version(),
            current.version() + 1);
  update.mutable_delta()->clear_scalars();
  EXPECT_EQ(apply_update(current, update, kRecordPosition).status().code(),
            StatusCode::kFailedPrecondition);
}

TEST_F(UpdateTest, EditOfExtractedAttemptsEqualsThatOfTheManifest) {
  next.set_feature_level(kDeltaLevel);
  next.set_import_start_position(0);
  next.add_draining_nodes("hot-1");
  for (std::uint64_t id = 1; id <= 12; ++id) {
    if (id % 4 == 1) next.add_jobs()->set_id(id);
    pb::Job& job = *next.mutable_jobs()->rbegin();
    job.mutable_staged_cold()->add_partitions()->set_id(id);
    pb::Task& task = *job.add_tasks();
    task.mutable_shuffle();
    task.add_row_sets()->set_section_id(id);
    task.set_attempt_id(id);
    task.set_builder(id % 2 == 0 ? "even" : "odd");
  }
  ASSERT_OK(commit_next());
  const pb::Manifest extract = extract_attempts(current, "even");
  EXPECT_EQ(find_attempt(extract, 7), nullptr);
  pb::Manifest edited = extract;
  for (pb::Manifest* manifest : {&edited, &next}) {
    ASSERT_OK(complete_attempt(*manifest, 6, {}));
    ASSERT_OK(fail_attempt(*manifest, 12, absl::InternalError("error")));
  }
  next.set_version(current.version() + 1);
  EXPECT_EQ(
      apply_update(current, make_update(extract, edited), kRecordPosition).value().DebugString(),
      next.DebugString());
}

TEST(StoredUpdateTest, GoldenUpdateStillApplies) {
  const Result<std::string> bytes = read_file(KESTREL_TEST_DATA "/manifest_update_v1.bin");
  ASSERT_OK(bytes);
  pb::ManifestUpdate update;
  ASSERT_TRUE(update.ParseFromString(*bytes));
  const Result<pb::Manifest> manifest = apply_update(pb::Manifest(), update, kRecordPosition);
  ASSERT_OK(manifest);
  EXPECT_EQ(manifest->watermark(), 900);
  EXPECT_EQ(manifest->cold().partitions(0).segments(0).index_file().key(), "builds/7-8.cold");
  EXPECT_EQ(manifest->hot().partitions(0).replicas(1), "hot-1");
}

}  // namespace
}  // namespace kestrel::manifest

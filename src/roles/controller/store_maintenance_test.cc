#include <gmock/gmock.h>

#include "base/bytes.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"
#include "cluster/row_file/row_set.h"
#include "roles/controller/garbage_collector.h"
#include "roles/controller/scrubber.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::controller {
namespace {

using namespace std::chrono_literals;

class StoreMaintenanceTest : public testing::Test {
 protected:
  void SetUp() override {
    current.set_last_id(20);
    ASSERT_OK(store->put_object("builds/10-11.hot", "index"));
    snapshot.mutable_index_file()->set_key("builds/10-11.hot");
    snapshot.mutable_index_file()->set_size_bytes(5);
    snapshot.mutable_index_file()->set_checksum(compute_checksum("index"));
    row_file::RowSetWriter writer(*store, "builds/5-import", 100);
    ASSERT_OK(writer.add_row({}, 0));
    *snapshot.add_row_sets() = *writer.finish_files();
  }

  // Runs one pass before and one after the delay, and returns the number of deleted objects.
  std::uint64_t collect_garbage() {
    GarbageCollector collector(*store, 60s);
    for (const auto time : {1s, 60s, 61s}) {
      EXPECT_EQ(collector.get_deleted_count(), 0);
      EXPECT_OK(collector.collect_garbage([&] { return current; }, Clock::time_point(time)));
    }
    return collector.get_deleted_count();
  }

  Status scrub_snapshot() {
    return scrub_segment(*store, snapshot, [](std::uint64_t) {});
  }

  TemporaryDirectory directory;
  std::shared_ptr<store::ObjectStore> store =
      *store::open_object_store({.url = directory.get_path()});
  pb::Manifest current = manifest::make_initial_manifest();
  pb::Segment& snapshot = *current.mutable_hot()->mutable_partitions(0)->mutable_segments(0);
};

TEST_F(StoreMaintenanceTest, DeletesOnlyAbandonedBuilds) {
  current.add_jobs()->add_tasks()->set_attempt_id(13);
  for (const char* key : {"builds/12-abandoned", "builds/13-running", "builds/21-newer",
                          "builds/other", "log/1-chunk"}) {
    ASSERT_OK(store->put_object(key, "x"));
  }
  EXPECT_EQ(collect_garbage(), 1);
  EXPECT_TRUE(absl::IsNotFound(store->get_object("builds/12-abandoned").status()));
}

TEST_F(StoreMaintenanceTest, OutdatedCopyKeepsThePredecessorsOfAMissingBuild) {
  ASSERT_OK(store->put_object("builds/16-abandoned", "x"));
  snapshot.Clear();
  snapshot.mutable_index_file()->set_key("builds/15-11.hot");
  EXPECT_EQ(collect_garbage(), 1);
  EXPECT_OK(store->get_object("builds/5-import-000000.rows"));
  ASSERT_OK(store->put_object("builds/15-11.hot", "index"));
  EXPECT_EQ(collect_garbage(), 2);
}

TEST_F(StoreMaintenanceTest, TaskInputOutlivesItsSegment) {
  *current.add_jobs()->add_tasks()->mutable_row_sets() = snapshot.row_sets();
  snapshot.Clear();
  EXPECT_EQ(collect_garbage(), 1);
  EXPECT_OK(store->get_object("builds/5-import-000000.rows"));
}

TEST_F(StoreMaintenanceTest, ImportKeepsIntermediateObjectsUntilItsFilesAreWritten) {
  ASSERT_OK(store->put_object("builds/12-scan", "keys"));
  current.mutable_import_preparation()->set_id(12);
  EXPECT_EQ(collect_garbage(), 0);
  pb::Job& job = *current.add_jobs();
  job.set_kind(pb::JOB_KIND_IMPORT);
  EXPECT_EQ(collect_garbage(), 0);
  job.mutable_import_plan()->set_are_files_written(true);
  EXPECT_EQ(collect_garbage(), 1);
}

TEST_F(StoreMaintenanceTest, PinKeepsObjectsUntilRemoved) {
  EXPECT_THAT(manifest::list_referenced_keys(current),
              testing::ElementsAre("builds/10-11.hot", "builds/5-import-000000.rows"));
  manifest::add_pin(current, "backup", 1000);
  snapshot.Clear();
  manifest::add_pin(current, "backup", 2000);
  EXPECT_EQ(collect_garbage(), 0);
  manifest::remove_pin(current, "backup");
  EXPECT_EQ(collect_garbage(), 2);
}

TEST_F(StoreMaintenanceTest, ScrubDetectsCorruptAndMissingObjects) {
  for (const std::string& key : manifest::list_referenced_keys(current)) {
    ASSERT_OK(scrub_snapshot());
    const std::string bytes = *store->get_object(key);
    ASSERT_OK(store->put_object(key, bytes.substr(0, bytes.size() - 1) + "!"));
    EXPECT_TRUE(absl::IsDataLoss(scrub_snapshot())) << key;
    ASSERT_OK(store->delete_object(key));
    EXPECT_TRUE(absl::IsDataLoss(scrub_snapshot())) << key;
    ASSERT_OK(store->put_object(key, bytes));
  }
}

TEST_F(StoreMaintenanceTest, NothingIsDeletedWithoutTheLatestManifest) {
  ASSERT_OK(store->put_object("builds/12-other-history", "x"));
  GarbageCollector collector(*store, 0s);
  EXPECT_FALSE(
      collector.collect_garbage([] { return absl::UnavailableError("no leader"); }, {}).ok());
  EXPECT_OK(store->get_object("builds/12-other-history"));
}

TEST_F(StoreMaintenanceTest, CollectionContinuesAfterAnUndeletableObject) {
  for (const char* key : {"builds/12-a", "builds/13-b"}) ASSERT_OK(store->put_object(key, "x"));
  const auto replace_listed_file = [&] {
    std::filesystem::remove(directory.get_path() / "builds/12-a");
    std::filesystem::create_directory(directory.get_path() / "builds/12-a");
    return current;
  };
  EXPECT_FALSE(GarbageCollector(*store, 0s).collect_garbage(replace_listed_file, {}).ok());
  EXPECT_TRUE(absl::IsNotFound(store->get_object("builds/13-b").status()));
}

TEST_F(StoreMaintenanceTest, ScrubDetectsMissingRowsWithoutFileChecksums) {
  snapshot.mutable_row_sets(0)->clear_file_checksums();
  snapshot.set_row_count(1);
  EXPECT_OK(scrub_snapshot());
  snapshot.set_row_count(2);
  EXPECT_TRUE(absl::IsDataLoss(scrub_snapshot()));
}

TEST_F(StoreMaintenanceTest, TruncatedFileMakesItsSegmentIncomplete) {
  snapshot.set_id(11);
  *current.mutable_hot()->add_partitions()->add_segments() = snapshot;
  IncompleteSegmentFinder finder(*store);
  for (const std::string& key :
       {snapshot.index_file().key(), manifest::make_row_file_key("builds/5-import", 0)}) {
    const std::string bytes = store->get_object(key).value();
    for (const std::size_t size : {bytes.size(), bytes.size() - 1, std::size_t{0}, bytes.size()}) {
      ASSERT_OK(store->put_object(key, bytes.substr(0, size)));
      EXPECT_EQ(finder.list_incomplete_segments(current).value().contains(11), size < bytes.size())
          << "key=" << key << " size=" << size;
    }
  }
}

TEST_F(StoreMaintenanceTest, TruncationOfALaterSectionLeavesASegmentComplete) {
  row_file::RowSetWriter writer(*store, "builds/5-import", 100);
  for (const std::uint64_t section_id : {0, 1}) ASSERT_OK(writer.add_row({}, section_id));
  *snapshot.mutable_row_sets(0) = *writer.finish_files();
  for (const std::uint64_t section_id : {0, 1}) {
    snapshot.set_id(section_id);
    snapshot.mutable_row_sets(0)->set_section_id(section_id);
    *current.mutable_hot()->add_partitions()->add_segments() = snapshot;
  }
  const std::string key = manifest::make_row_file_key("builds/5-import", 0);
  const std::string bytes = store->get_object(key).value();
  ASSERT_OK(store->put_object(key, bytes.substr(0, bytes.size() - sizeof(ImageRow))));
  EXPECT_THAT(IncompleteSegmentFinder(*store).list_incomplete_segments(current).value(),
              testing::ElementsAre(1));
}

class LaggingLogReplicaTest : public StoreMaintenanceTest {
 protected:
  pb::NodeStatus& add_voter(const std::string& name) {
    pb::LogMember& member = *cluster.add_members();
    member.set_name(name);
    member.set_is_voter(true);
    pb::NodeStatus& node = *cluster.add_nodes();
    node.set_name(name);
    node.set_incarnation(1);
    return node;
  }

  // Returns the number of objects that all passes have deleted.
  std::uint64_t collect_at_position(LogPosition position) {
    collector.observe_log_replicas(cluster, position, current.last_id());
    EXPECT_OK(collector.collect_garbage([&] { return current; }, {}));
    return collector.get_deleted_count();
  }

  GarbageCollector collector{*store, 0s};
  pb::ClusterStatus cluster;
};

TEST_F(LaggingLogReplicaTest, RunningReplicaRetainsABuildUntilItHasAppliedTheRelease) {
  pb::NodeStatus& running = add_voter("log-0");
  ASSERT_OK(store->put_object("builds/12-replaced", "x"));
  running.set_applied_position(99);
  EXPECT_EQ(collect_at_position(100), 0);
  EXPECT_EQ(collect_at_position(200), 0);
  running.set_applied_position(100);
  EXPECT_EQ(collect_at_position(300), 1);
}

TEST_F(LaggingLogReplicaTest, DeadReplicaRetainsOnlyEarlierBuildsWhileWritesContinue) {
  pb::NodeStatus& running = add_voter("log-0");
  pb::NodeStatus& dead = add_voter("log-1");
  dead.set_applied_position(50);
  dead.set_is_disconnected(true);
  ASSERT_OK(store->put_object("builds/12-earlier", "x"));
  running.set_applied_position(99);
  EXPECT_EQ(collect_at_position(100), 0);

  current.set_last_id(30);
  ASSERT_OK(store->put_object("builds/25-later", "x"));
  running.set_applied_position(199);
  EXPECT_EQ(collect_at_position(200), 0);
  running.set_applied_position(299);
  EXPECT_EQ(collect_at_position(300), 1);
  EXPECT_OK(store->get_object("builds/12-earlier"));

  cluster.mutable_members()->RemoveLast();
  EXPECT_EQ(collect_at_position(300), 2);
}

}  // namespace
}  // namespace kestrel::controller

#include "roles/log/archive/archiver.h"

#include <gmock/gmock.h>

#include "cluster/archive/markers.h"
#include "roles/log/replica/indexed_files.h"
#include "support/file_corruption.h"
#include "support/log_cluster.h"
#include "support/status_assertions.h"

namespace kestrel::log {
namespace {

class ArchiverTest : public testing::Test, public LogCluster {
 protected:
  ArchiverTest() {
    context.cluster.settings.log_chunk_kb = 8;
    context.cluster.settings.log_scrub_interval_s = 0;
  }

  // Each write is about half a chunk.
  LogPosition upload_images(int write_count) {
    LogPosition position = commit_write(make_listing_write(40, false));
    const std::size_t image_count = 4 * context.cluster.settings.log_chunk_kb;
    for (int index = 0; index < write_count; ++index)
      position = commit_write(make_upload_write(index, image_count));
    return position;
  }

  // 32 writes then fill an index block, which is the unit of trimming.
  void start_with_trimming() {
    context.cluster.settings.log_trim = true;
    context.cluster.settings.log_chunk_kb = 64;
    start_and_allow_uploads();
  }

  // Returns the metric's value for each replica that has reported `min_position`.
  std::vector<double> get_metric(const std::string& name, LogPosition min_position = 0) {
    std::vector<double> values;
    const pb::ClusterStatus status = get_client().get_cluster_status(get_deadline()).value();
    for (const pb::NodeStatus& node : status.nodes()) {
      if (node.applied_position() >= min_position) values.push_back(node.metrics().at(name));
    }
    return values;
  }

  bool wait_for_trimming() {
    const auto is_trimmed = testing::Gt(1);
    return wait_until([&] {
      return testing::Value(get_metric("log_first_entry_index"),
                            testing::ElementsAre(is_trimmed, is_trimmed, is_trimmed));
    });
  }

  Path wait_for_first_chunk() {
    std::vector<store::ObjectInfo> chunks;
    EXPECT_TRUE(wait_until(
        [&] { return (chunks = *context.store->list_objects("log/chunks/")).size() >= 2; }));
    return get_store_directory() / chunks.at(0).key;
  }
};

TEST_F(ArchiverTest, TrimmedRecordsComeFromTheArchiveAndTheirLossIsReported) {
  start_with_trimming();
  const LogPosition last_position = upload_images(40);
  const std::vector<std::string> expected_records = read_log(last_position);
  ASSERT_TRUE(wait_for_trimming());
  stop_nodes();
  std::filesystem::remove_all(get_node_config(1).data_directory);
  start_nodes();
  EXPECT_EQ(read_log(last_position), expected_records);

  stop_nodes();
  flip_file_byte(wait_for_first_chunk(), 100);
  start_nodes();
  EXPECT_TRUE(wait_until([&] {
    return testing::Value(get_metric("log_damaged_archive_chunks"), testing::Contains(1));
  }));

  std::filesystem::remove(wait_for_first_chunk());
  const auto is_missing = testing::Gt(0);
  EXPECT_TRUE(wait_until([&] {
    return testing::Value(get_metric("log_missing_positions"),
                          testing::ElementsAre(is_missing, is_missing, is_missing));
  }));
  EXPECT_THAT(get_metric("log_archived_position"), testing::Each(0));
}

// Release 0.1.0 took a log that had lost its oldest segments for a trimmed one.
TEST_F(ArchiverTest, RecordsThatOneReplicaLostInFirstReleaseAreArchivedAtOnce) {
  start_and_allow_uploads();
  const Path obstacle = get_store_directory() / "log/chunks";
  ASSERT_OK(write_file_atomically(obstacle, "not a directory"));
  const LogPosition last_position = upload_images(60);
  const std::vector<std::string> expected_records = read_log(last_position);
  const auto list_files = [&](int index, const char* extension) {
    const replica::IndexedFiles files{get_node_config(index).data_directory / "replica", extension};
    return files.list_indexes().value();
  };
  ASSERT_TRUE(wait_until(
      [&] { return !list_files(0, ".snapshot").empty() && !list_files(1, ".snapshot").empty(); }));
  stop_nodes();
  for (const int index : {0, 1}) {
    const Path directory = get_node_config(index).data_directory / "replica";
    std::filesystem::remove(replica::IndexedFiles{directory, ".log"}.get_path(1));
    constexpr std::size_t kFrameHeaderBytes = 32;
    std::filesystem::resize_file(directory / "term",
                                 kFrameHeaderBytes + context.cluster.cluster_id.size());
  }
  std::filesystem::remove(obstacle);
  // No chunk fills, so the usual archiving writes none.
  context.cluster.settings.log_chunk_kb = 16 << 10;
  start_nodes();
  archive::Archive archive(context.store);
  ASSERT_TRUE(wait_until(
      [&] { return archive.refresh_listing().ok() && archive.list_gaps(last_position).empty(); }));
  EXPECT_EQ(read_log(last_position), expected_records);
  EXPECT_TRUE(wait_until([&] {
    return testing::Value(get_metric("log_missing_positions"), testing::ElementsAre(0, 0, 0));
  }));
}

TEST_F(ArchiverTest, BackupIsTrimmedWhileItIsReplayed) {
  ASSERT_OK(context.store->claim_store());
  RecordCursor cursor;
  for (int index = 0; index < 4; ++index) {
    pb::RecordList chunk;
    *chunk.add_records() = make_record(make_upload_write(0, 9000), cursor, 0);
    cursor.position = chunk.records(0).last_position();
    ASSERT_OK(archive::Archive(context.store).write_chunk(chunk));
  }
  // The last position has no chunk, so the log never opens.
  pb::BackupDescriptor backup;
  backup.set_position(cursor.position + 1);
  ASSERT_OK(archive::write_descriptor(*context.store, archive::kRestoreMarkerKey, backup));
  context.cluster.settings.log_trim = true;
  context.cluster.settings.log_chunk_kb = 64;
  start_nodes();
  for (int index = 0; index < 3; ++index) {
    const replica::IndexedFiles files{get_node_config(index).data_directory / "replica", ".log"};
    ASSERT_TRUE(wait_until([&] { return !files.list_indexes().value().contains(1); }));
  }
}

TEST_F(ArchiverTest, StoreOutageStopsTrimmingAndNoWrite) {
  start_with_trimming();
  const Path obstacle = get_store_directory() / "log/chunks";
  ASSERT_OK(write_file_atomically(obstacle, "not a directory"));
  const LogPosition last_position = upload_images(40);
  std::vector<double> first_indexes;
  ASSERT_TRUE(wait_until([&] {
    return (first_indexes = get_metric("log_first_entry_index", last_position)).size() == 3;
  }));
  EXPECT_THAT(first_indexes, testing::Each(1));
  std::filesystem::remove(obstacle);
  EXPECT_TRUE(wait_for_trimming());
}

TEST_F(ArchiverTest, ScrubReplacesCorruptAndMissingChunks) {
  start_and_allow_uploads();
  upload_images(5);
  const Path path = wait_for_first_chunk();
  const std::string expected_bytes = read_file(path).value();
  const auto is_repaired = [&] { return read_file(path).value_or("") == expected_bytes; };
  flip_file_byte(path, 100);
  EXPECT_TRUE(wait_until(is_repaired));
  std::filesystem::remove(path);
  EXPECT_TRUE(wait_until(is_repaired));
}

}  // namespace
}  // namespace kestrel::log

// A start while the data volumes and the store are empty mount points.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cluster/archive/log_marker.h"
#include "cluster/archive/markers.h"
#include "roles/log/initialization.h"
#include "support/log_cluster.h"
#include "support/status_assertions.h"

namespace kestrel::log {
namespace {

namespace fs = std::filesystem;

class SecondLogTest : public testing::Test, public LogCluster {
 protected:
  static constexpr int kStoreVolume = 3;

  void SetUp() override {
    start_and_allow_uploads();
    expected_records = read_log(commit_write(make_delete_write(1)));
    ASSERT_TRUE(wait_until([&] { return context.store->get_object(archive::kLogMarkerKey).ok(); }));
    stop_nodes();
    for (int volume = 0; volume <= kStoreVolume; ++volume) {
      fs::rename(get_mount_point(volume), volumes_.get_path() / std::to_string(volume));
      fs::create_directory(get_mount_point(volume));
    }
  }

  // Does what the refusal advises for a start without the cluster's data.
  void start_second_log() {
    ASSERT_TRUE(fs::remove(config::get_creation_record_path(context.cluster)));
    start_nodes();
  }

  void mount_volume(int volume) {
    fs::remove_all(get_mount_point(volume));
    fs::rename(volumes_.get_path() / std::to_string(volume), get_mount_point(volume));
  }

  std::vector<std::string> expected_records;

 private:
  Path get_mount_point(int volume) const {
    return volume == kStoreVolume ? get_store_directory() : get_node_config(volume).data_directory;
  }

  TemporaryDirectory volumes_;
};

TEST_F(SecondLogTest, EmptyMountPointsCreateNoLog) {
  start_nodes();
  EXPECT_FALSE(get_client().confirm_commit(make_deadline(std::chrono::seconds(2))).ok());
  EXPECT_TRUE(fs::is_empty(get_store_directory()));

  stop_nodes();
  for (int volume = 0; volume <= kStoreVolume; ++volume) mount_volume(volume);
  start_nodes();
  EXPECT_EQ(read_log(3), expected_records);
}

TEST_F(SecondLogTest, KnownIssueResetConfigurationDirectoryCreatesALog) {
  fs::remove_all(config::get_creation_record_path(context.cluster).parent_path());
  start_nodes();
  const bool has_log = get_client().confirm_commit(get_deadline()).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_log), "has_log");
}

TEST_F(SecondLogTest, RestorePermitsIt) {
  const auto is_cluster_new = make_cluster_creation_check(context);
  ASSERT_OK(context.store->claim_store());
  EXPECT_FALSE(is_cluster_new());
  ASSERT_OK(archive::write_descriptor(*context.store, archive::kRestoreMarkerKey, {}));
  EXPECT_TRUE(wait_until(is_cluster_new));
}

TEST_F(SecondLogTest, ExistingLogWritesAMissingCreationRecord) {
  const Path path = config::get_creation_record_path(context.cluster);
  ASSERT_TRUE(fs::remove(path));
  for (int volume = 0; volume <= kStoreVolume; ++volume) mount_volume(volume);
  start_nodes();
  EXPECT_TRUE(wait_until([&] { return fs::exists(path); }));
}

TEST_F(SecondLogTest, ReplicaOfTheFirstLogIgnoresIt) {
  start_second_log();
  // The restart gives the second log the higher term.
  find_leader();
  stop_nodes();
  start_and_allow_uploads();
  stop_nodes({0});
  mount_volume(0);
  start_nodes({0});
  Result<pb::ReplicaDescription> replica;
  ASSERT_TRUE(wait_until([&] {
    replica = get_client().describe_replica(get_node_config(0).address, get_deadline());
    return replica.ok() && (!replica->is_recovering() || replica->awaited_members_size() == 2);
  }));
  ASSERT_TRUE(replica->is_recovering());

  stop_nodes();
  mount_volume(kStoreVolume);
  for (const int index : {1, 2}) mount_volume(index);
  start_nodes();
  EXPECT_EQ(read_log(3), expected_records);
}

TEST_F(SecondLogTest, StopsWhenItFindsTheStoreOfTheFirstLog) {
  start_second_log();
  find_leader();
  commit_write(make_first_manifest_write());
  const int leader = find_leader();
  stop_nodes();
  mount_volume(kStoreVolume);
  const auto node = LogNode::start({context, get_node_config(leader)}).value();
  EXPECT_THAT(get_message(node->wait_for_fatal_error()),
              testing::HasSubstr("belongs to another log"));
}

TEST(UnopenedLogTest, DoesNotClaimAStoreOfAnEarlierRelease) {
  const LogCluster cluster;
  ownership::OwnedStore& store = *cluster.context.store;
  ASSERT_OK(store.claim_store());
  ASSERT_OK(store.put_object(archive::kCreationMarkerKey, cluster.context.cluster.cluster_id));
  const LogStateMachine state_machine;
  ASSERT_OK(initialize_log(cluster.context, state_machine, [](const std::string&) {
    pb::AppendResponse response;
    response.set_outcome(pb::APPEND_OUTCOME_ACCEPTED);
    return response.SerializeAsString();
  }));
  EXPECT_FALSE(archive::match_log_marker(store, /*log_id=*/1, /*is_open=*/true).value());
}

}  // namespace
}  // namespace kestrel::log

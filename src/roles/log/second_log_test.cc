// A start while the data volumes and the store are empty mount points.
#include <gmock/gmock.h>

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

  void start_second_log() {
    ASSERT_OK(ownership::issue_log_permit(*context.store));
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

TEST_F(SecondLogTest, OutdatedCopyWithAnExpiredPermitCreatesNoLog) {
  const auto lifetime_ms = std::chrono::milliseconds(ownership::kLogPermitLifetime).count();
  ASSERT_OK(ownership::issue_log_permit(*context.store, get_wall_time_ms() - lifetime_ms));
  start_nodes();
  EXPECT_FALSE(get_client().confirm_commit(make_deadline(std::chrono::seconds(2))).ok());
  ASSERT_OK(ownership::issue_log_permit(*context.store));
  EXPECT_OK(get_client().confirm_commit(get_deadline()));
}

TEST_F(SecondLogTest, OutdatedCopyWithAValidPermitCreatesNoLogBesideAReplicaOfTheFirst) {
  mount_volume(2);
  start_second_log();
  EXPECT_FALSE(get_client().confirm_commit(make_deadline(std::chrono::seconds(2))).ok());
  EXPECT_TRUE(absl::IsNotFound(context.store->get_object(archive::kCreationMarkerKey).status()));
}

TEST_F(SecondLogTest, OpenLogRefusesACopyFromBeforeItsFirstStart) {
  ASSERT_OK(ownership::issue_log_permit(*context.store));
  ASSERT_OK(archive::claim_origin(*context.store, {}));
  EXPECT_FALSE(archive::match_log_marker(*context.store, /*log_id=*/1, /*is_open=*/true).value());
}

TEST_F(SecondLogTest, StoreOfTheFirstLogHoldsNoPermitAndAcceptsNone) {
  mount_volume(kStoreVolume);
  ownership::OwnedStore& store = *context.store;
  EXPECT_TRUE(absl::IsNotFound(store.get_object(archive::kLogPermitKey).status()));
  // A stalled command can write a permit after the log has opened.
  ASSERT_OK(store.put_object(archive::kLogPermitKey, std::to_string(INT64_MAX)));
  for (const bool has_creation_marker : {true, false}) {
    if (!has_creation_marker) fs::remove(get_store_directory() / archive::kCreationMarkerKey);
    EXPECT_THAT(get_message(ownership::issue_log_permit(store)),
                testing::HasSubstr("already held"));
    EXPECT_FALSE(ownership::may_create_log(store).value());
  }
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

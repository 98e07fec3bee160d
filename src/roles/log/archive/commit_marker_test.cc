#include "roles/log/archive/commit_marker.h"

#include <gmock/gmock.h>

#include "cluster/archive/envelope.h"
#include "support/log_cluster.h"
#include "support/status_assertions.h"

namespace kestrel::log {
namespace {

namespace fs = std::filesystem;

// A log of one replica.
class CommitMarkerTest : public testing::Test, public LogCluster {
 protected:
  CommitMarkerTest() {
    context.cluster.nodes.resize(1);
    context.cluster.initial_log_members.resize(1);
  }

  // Returns the marker's key, once its term is at least `min_term`. The log has no manifest, and so
  // no feature level that would permit ordered keys.
  std::string wait_for_marker(raft::Term min_term) {
    const std::string prefix = "log/commit-";
    std::string key;
    EXPECT_TRUE(wait_until([&] {
      const auto objects = context.store->list_objects(prefix);
      if (!objects.ok() || objects->empty()) return false;
      key = objects->back().key;
      const auto marker = read_commit_marker(*context.store, std::stoll(key.substr(prefix.size())));
      return marker.ok() && marker->entry().term() >= min_term;
    }));
    return key;
  }
};

TEST_F(CommitMarkerTest, OldDiskRecoversOnlyByForce) {
  const Path directory = get_node_config(0).data_directory;
  const std::string address = get_node_config(0).address;
  const TemporaryDirectory image;
  start_nodes({0});
  commit_write(make_first_manifest_write());
  stop_nodes({0});
  fs::copy(directory, image.get_path(), fs::copy_options::recursive);
  start_nodes({0});
  commit_write(make_mode_write());
  wait_for_marker(get_client().describe_replica(address, get_deadline()).value().term());
  stop_nodes({0});
  fs::remove_all(directory);
  fs::copy(image.get_path(), directory, fs::copy_options::recursive);

  start_nodes({0});
  EXPECT_FALSE(get_client().confirm_commit(make_deadline(std::chrono::seconds(1))).ok());
  ASSERT_OK(get_client().force_recovery(address, get_deadline()));
  EXPECT_EQ(get_client().confirm_commit(get_deadline()).value().commit_position(), 1);
}

TEST_F(CommitMarkerTest, LeaderStopsIfItsLogLacksTheEntry) {
  const auto node = LogNode::start({context, get_node_config(0)}).value();
  const std::string key = wait_for_marker(1);
  raft::wire::CommitMarker marker;
  *marker.mutable_entry() = raft::encode_entry_id({1, 1000});
  const std::string bytes = archive::encode_envelope("KCMT", marker);
  // The leader may be replacing the marker that it has just read.
  const std::jthread writer([&](const std::stop_token& token) {
    wait_until(
        [&] { return context.store->put_object(key, bytes).ok() && token.stop_requested(); });
  });
  EXPECT_THAT(get_message(node->wait_for_fatal_error()), testing::HasSubstr("index=1000"));
}

// As if a log with the same earlier entries had elected another leader in this term.
TEST_F(CommitMarkerTest, LeaderStopsIfAnotherLeaderCommittedAnEntryWithItsId) {
  const auto node = LogNode::start({context, get_node_config(0)}).value();
  const std::string key = wait_for_marker(1);
  raft::wire::CommitMarker marker;
  ASSERT_OK(archive::decode_envelope("KCMT", key, context.store->get_object(key).value(), marker));
  ASSERT_NE(marker.leader_incarnation(), 0);
  marker.set_leader_incarnation(marker.leader_incarnation() ^ 2);
  const std::string bytes = archive::encode_envelope("KCMT", marker);
  const std::jthread writer([&](const std::stop_token& token) {
    wait_until(
        [&] { return context.store->put_object(key, bytes).ok() && token.stop_requested(); });
  });
  EXPECT_THAT(get_message(node->wait_for_fatal_error()), testing::HasSubstr("old disks"));
}

TEST_F(CommitMarkerTest, ReadsGoldenFile) {
  ASSERT_OK(context.store->claim_store());
  const Path path = Path(KESTREL_TEST_DATA) / "commit-marker-v1.bin";
  ASSERT_OK(context.store->put_object("log/commit-42", read_file(path).value()));
  const raft::wire::CommitMarker marker = read_commit_marker(*context.store, 42).value();
  EXPECT_EQ(raft::get_entry_id(marker.entry()), (raft::EntryId{2, 7}));
  EXPECT_EQ(marker.configuration().members(0).address(), "h:1");
}

}  // namespace
}  // namespace kestrel::log

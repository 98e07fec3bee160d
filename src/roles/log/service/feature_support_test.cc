#include "roles/log/service/feature_support.h"

#include <gmock/gmock.h>

#include "cluster/manifest/feature_level.h"
#include "cluster/proto/log_methods.h"
#include "io/rpc/channel.h"
#include "support/log_cluster.h"
#include "support/status_assertions.h"

namespace kestrel::log {
namespace {

using manifest::kFeatureLevel;
using testing::HasSubstr;

class SupportedLevelTest : public testing::Test {
 protected:
  SupportedLevelTest() {
    manifest.set_version(7);
    manifest.add_nodes()->set_name("hot-0");
    cluster.set_leader_age_ms(60'000);
    for (int index = 0; index < 3; ++index) cluster.add_members()->set_feature_level(kFeatureLevel);
    for (const char* name : {"builder-0", "hot-0"}) {
      pb::NodeStatus& node = *cluster.add_nodes();
      node.set_name(name);
      node.set_feature_level(kFeatureLevel);
    }
    EXPECT_EQ(find_level(), kFeatureLevel);
  }

  std::uint32_t find_level() const { return find_supported_feature_level(cluster, manifest); }

  pb::Manifest manifest;
  pb::ClusterStatus cluster;
};

TEST_F(SupportedLevelTest, OldOrSilentLogReplicaBlocksTheLevel) {
  cluster.mutable_members(2)->clear_feature_level();
  EXPECT_EQ(find_level(), kPreviousFeatureLevel);
}

TEST_F(SupportedLevelTest, OldBuilderBlocksTheLevelUntilItIsSilent) {
  cluster.mutable_nodes(0)->clear_feature_level();
  EXPECT_EQ(find_level(), kPreviousFeatureLevel);
  cluster.mutable_nodes(0)->set_age_ms(31'000);
  EXPECT_EQ(find_level(), kFeatureLevel);
}

TEST_F(SupportedLevelTest, SearchNodeOfTheManifestBlocksTheLevelEvenIfSilent) {
  cluster.mutable_nodes(1)->clear_feature_level();
  cluster.mutable_nodes(1)->set_age_ms(600'000);
  EXPECT_EQ(find_level(), kPreviousFeatureLevel);
  cluster.mutable_nodes()->RemoveLast();
  EXPECT_EQ(find_level(), kPreviousFeatureLevel);
}

TEST_F(SupportedLevelTest, NewLeaderWaitsForHeartbeatsExceptInANewCluster) {
  cluster.set_leader_age_ms(100);
  EXPECT_EQ(find_level(), kPreviousFeatureLevel);
  manifest.set_version(0);
  EXPECT_EQ(find_level(), kFeatureLevel);
}

TEST_F(SupportedLevelTest, ElectionDoesNotShortenTheWaitForAPausedMember) {
  manifest.add_members()->set_name("gateway-1");
  cluster.set_leader_age_ms(29'000);
  EXPECT_EQ(find_level(), kPreviousFeatureLevel);
  manifest.mutable_members(0)->set_is_removed(true);
  EXPECT_EQ(find_level(), kFeatureLevel);
  manifest.mutable_members(0)->set_is_removed(false);
  cluster.set_leader_age_ms(31'000);
  EXPECT_EQ(find_level(), kFeatureLevel);
}

TEST_F(SupportedLevelTest, NewClusterStartsAtTheCurrentLevelWhileAReplicaIsDown) {
  manifest.set_version(0);
  cluster.mutable_members(2)->clear_feature_level();
  EXPECT_EQ(find_level(), kFeatureLevel);
}

class FeatureLevelTest : public testing::Test, public LogCluster {
 protected:
  FeatureLevelTest() { start_and_allow_uploads(); }

  Status set_level(std::uint32_t level) {
    const auto edit = [level](pb::ManifestUpdate& update) {
      update.mutable_manifest()->set_feature_level(level);
      return Status();
    };
    return get_client().update_manifest(edit, get_deadline()).status();
  }

  // Calls the leader without the client's checks or its level.
  template <typename M>
  Result<typename M::Response> call_leader(const M& method, const typename M::Request& request) {
    rpc::Channel channel(loop, context.credentials, get_node_config(find_leader()).address);
    return channel.call_and_wait(method, request, get_deadline());
  }

  // Returns once the leader has the heartbeat.
  void report_gateway(std::uint32_t level) {
    pb::NodeStatus node;
    node.set_name("gateway-0");
    node.set_feature_level(level);
    ASSERT_TRUE(wait_until([&] { return call_leader(log_methods::kHeartbeat, node).ok(); }));
  }

  static pb::Write make_gated_write(LogPosition checked_position = 0) {
    pb::Write write = make_mode_write();
    write.mutable_import_origin()->set_checked_position(checked_position);
    write.mutable_change_visibility()->mutable_changes(0)->set_merchant_id(77);
    return write;
  }

  rpc::EventLoop loop;
};

TEST_F(FeatureLevelTest, NewFieldIsRefusedUntilEveryNodeSupportsIt) {
  ASSERT_TRUE(wait_until([&] {
    report_gateway(kPreviousFeatureLevel);
    return get_client().get_cluster_status(get_deadline()).value().leader_age_ms() > 2000;
  }));
  EXPECT_EQ(set_level(kFeatureLevel).code(), StatusCode::kFailedPrecondition);
  const auto response = get_client().append(make_gated_write(), {.deadline = get_deadline()});
  EXPECT_EQ(response.value().outcome(), pb::APPEND_OUTCOME_UPGRADE_PENDING);
  EXPECT_THAT(response->message(), HasSubstr("delistings is unavailable until the upgrade"));

  report_gateway(kFeatureLevel);
  ASSERT_TRUE(wait_until([&] { return set_level(kFeatureLevel).ok(); }));
  EXPECT_EQ(commit_write(make_gated_write(3)), 4);
  EXPECT_EQ(set_level(0).code(), StatusCode::kInvalidArgument);
}

TEST_F(FeatureLevelTest, OldReaderGetsNothingOnceTheLevelHasRisen) {
  ASSERT_TRUE(wait_until([&] { return call_leader(log_methods::kReadRecords, {}).ok(); }));
  ASSERT_TRUE(wait_until([&] { return set_level(kFeatureLevel).ok(); }));
  for (const Status& status : {call_leader(log_methods::kReadRecords, {}).status(),
                               call_leader(log_methods::kGetStatePage, {}).status()}) {
    EXPECT_THAT(get_message(status), HasSubstr("must be upgraded"));
  }
  EXPECT_EQ(read_log(3).size(), 3);
}

}  // namespace
}  // namespace kestrel::log

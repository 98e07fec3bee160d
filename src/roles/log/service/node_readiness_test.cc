#include <gtest/gtest.h>

#include "cluster/summary/cluster_summary.h"
#include "roles/log/service/node_table.h"

namespace kestrel::log {
namespace {

using namespace std::chrono_literals;

TEST(NodeReadinessTest, HeartbeatOfAStalledNodeDoesNotResetItsAge) {
  NodeTable table;
  const Clock::time_point start_time = Clock::now();
  pb::NodeStatus node;
  const auto measure_age_ms = [&](Clock::duration elapsed) {
    table.record_heartbeat(1, node, {}, start_time + elapsed);
    pb::ClusterStatus cluster;
    table.fill_status(1, start_time + elapsed, cluster);
    return cluster.nodes(0).age_ms();
  };
  EXPECT_EQ(measure_age_ms(0s), 0);
  node.set_stalled_component("disk");
  EXPECT_EQ(measure_age_ms(5s), 5000);
  EXPECT_EQ(measure_age_ms(6s), 6000);
  node.clear_stalled_component();
  EXPECT_EQ(measure_age_ms(7s), 0);
}

TEST(NodeReadinessTest, StalledNodeIsNotReadyAtTheStartOfATerm) {
  NodeTable table;
  const auto connection = std::make_shared<int>();
  pb::NodeStatus node;
  node.set_is_ready(true);
  const auto is_ready_in_term = [&](std::uint64_t term) {
    const Clock::time_point now = Clock::now();
    table.record_heartbeat(term, node, connection, now);
    pb::ClusterStatus cluster;
    table.fill_status(term, now, cluster);
    return summary::is_node_ready(cluster.nodes(0));
  };
  EXPECT_TRUE(is_ready_in_term(1));
  node.set_stalled_component("disk");
  EXPECT_FALSE(is_ready_in_term(2));
  node.clear_stalled_component();
  EXPECT_TRUE(is_ready_in_term(2));
}

TEST(NodeReadinessTest, SearchNodeIsUnreachableOnlyIfEveryReadyGatewayListsIt) {
  pb::ClusterStatus cluster;
  for (const char* role : {"hot", "gateway", "gateway"}) {
    pb::NodeStatus& node = *cluster.add_nodes();
    node.set_name(role + std::to_string(cluster.nodes_size()));
    node.set_role(role);
    node.set_is_ready(true);
  }
  pb::NodeStatus& hot = *cluster.mutable_nodes(0);
  hot.add_segments()->set_is_ready(true);
  cluster.mutable_nodes(1)->add_unreachable_nodes(hot.name());
  mark_unreachable_nodes(cluster);
  EXPECT_TRUE(summary::is_node_ready(hot));
  cluster.mutable_nodes(2)->set_age_ms(10'000);
  mark_unreachable_nodes(cluster);
  EXPECT_FALSE(summary::is_node_ready(hot));
  EXPECT_FALSE(hot.segments(0).is_ready());
}

}  // namespace
}  // namespace kestrel::log

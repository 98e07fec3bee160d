#include <gmock/gmock.h>

#include "cluster/manifest/requests.h"
#include "cluster/summary/health.h"

namespace kestrel::summary {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Starts with a cluster that survives the loss of each of the zones a, b and c.
class ZoneBalanceTest : public testing::Test {
 protected:
  ZoneBalanceTest() {
    for (const char* zone : {"a", "b", "c"}) {
      for (const char* role : {"log", "hot", "gateway", "controller"})
        add_node(fmt::format("{}-{}", role, zone), role, zone);
    }
    pb::Partition& partition = *state.mutable_hot()->add_partitions();
    partition.add_replicas("hot-a");
    partition.add_replicas("hot-b");
  }

  void add_node(const std::string& name, const std::string& role, const std::string& zone) {
    pb::NodeStatus& node = *cluster.add_nodes();
    node.set_name(name);
    node.set_role(role);
    node.set_zone(zone);
    node.set_incarnation(1);
    if (role != "log") return;
    pb::LogMember& member = *cluster.add_members();
    member.set_name(name);
    member.set_is_voter(true);
  }

  void set_zone(const std::string& name, const std::string& zone) {
    std::ranges::find(*cluster.mutable_nodes(), name, &pb::NodeStatus::name)->set_zone(zone);
  }

  std::vector<std::string> list_messages() const {
    std::vector<std::string> messages;
    for (const Problem& problem : assess_health(cluster, state, {}).problems) {
      if (problem.get_code() == "zone_imbalance") messages.push_back(problem.message);
    }
    return messages;
  }

  pb::ClusterStatus cluster;
  pb::Manifest state;
};

TEST_F(ZoneBalanceTest, ReportsAZoneWithHalfOfTheLog) {
  EXPECT_THAT(list_messages(), IsEmpty());
  add_node("log-a2", "log", "a");
  EXPECT_THAT(list_messages(),
              ElementsAre("the loss of zone a would stop the log (2 of 4 replicas)"));
  add_node("log-b2", "log", "b");
  EXPECT_THAT(list_messages(), IsEmpty());
}

TEST_F(ZoneBalanceTest, ReportsAZoneWithAllReplicasGatewaysOrControllers) {
  set_zone("hot-b", "a");
  set_zone("gateway-b", "a");
  set_zone("gateway-c", "a");
  manifest::set_node_draining(state, "controller-a", true);
  manifest::set_node_draining(state, "controller-b", true);
  EXPECT_THAT(list_messages(),
              ElementsAre("the loss of zone a would lose 1 hot partitions, leave no gateway",
                          "the loss of zone c would leave no controller"));
}

TEST_F(ZoneBalanceTest, NodeWithoutAZoneIsItsOwnOnceAnyNodeHasOne) {
  for (pb::NodeStatus& node : *cluster.mutable_nodes()) node.clear_zone();
  state.mutable_hot()->mutable_partitions(0)->mutable_replicas()->RemoveLast();
  EXPECT_THAT(list_messages(), IsEmpty());
  set_zone("gateway-a", "a");
  EXPECT_THAT(list_messages(), ElementsAre("the loss of node hot-a would lose 1 hot partitions"));
}

TEST_F(ZoneBalanceTest, ZonesOutliveTheLeadersHeartbeats) {
  *state.mutable_members() = list_updated_members(cluster, state).value();
  set_zone("hot-b", "a");
  *state.mutable_members() = list_updated_members(cluster, state).value();
  cluster.clear_nodes();
  EXPECT_THAT(list_messages(), ElementsAre("the loss of zone a would lose 1 hot partitions"));
}

}  // namespace
}  // namespace kestrel::summary

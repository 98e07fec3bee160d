#include "roles/gateway/query/replica_selection.h"

#include <gmock/gmock.h>

#include <deque>
#include <set>

namespace kestrel::query {
namespace {

using testing::ElementsAre;

// One partition has a replica on each node.
class ZoneSelectionTest : public testing::Test {
 protected:
  void add_nodes(std::initializer_list<const char*> zones, const std::string& gateway_zone) {
    for (const char* zone : zones) {
      partition_.node_indexes.push_back(nodes.size());
      nodes.push_back(&healths_.emplace_back(NodeEndpoint{nodes.size()}));
      nodes.back()->set_zone(zone, gateway_zone);
    }
  }

  // The nodes that any of many selections returns.
  std::set<std::size_t> list_selected_ids(const NodeHealth* excluded_node = nullptr) {
    std::set<std::size_t> ids;
    for (int index = 0; index < 200; ++index) {
      ReplicaChoice choice{&partition_, excluded_node};
      select_replicas({&choice, 1}, nodes, {std::chrono::milliseconds(10)}, random_, now);
      ids.insert(choice.node->get_endpoint().id);
    }
    return ids;
  }

  const Clock::time_point now = Clock::now();
  std::vector<NodeHealth*> nodes;

 private:
  Topology::Partition partition_;
  std::deque<NodeHealth> healths_;
  std::minstd_rand random_;
};

TEST_F(ZoneSelectionTest, PrefersTheGatewaysZoneUntilItIsBusier) {
  add_nodes({"a", "b"}, "b");
  EXPECT_THAT(list_selected_ids(), ElementsAre(1));
  nodes[1]->start_attempt(now);
  nodes[1]->start_attempt(now);
  EXPECT_THAT(list_selected_ids(), ElementsAre(0));
}

TEST_F(ZoneSelectionTest, ExtraAttemptLeavesTheZoneOfTheFirstIfItCan) {
  add_nodes({"a", "a", "b"}, "a");
  EXPECT_THAT(list_selected_ids(nodes[0]), ElementsAre(2));
  nodes[2]->finish_probe(/*has_response=*/false, now);
  EXPECT_THAT(list_selected_ids(nodes[0]), ElementsAre(1));
}

TEST_F(ZoneSelectionTest, BusyNodeIsAvoidedUntilItsReportIsOld) {
  add_nodes({"a", "b", "b"}, "a");
  nodes[0]->observe_cpu_share(0.6, now);
  nodes[1]->observe_cpu_share(0.3, now);
  nodes[2]->observe_cpu_share(0.6, now - std::chrono::seconds(2));
  EXPECT_THAT(list_selected_ids(), ElementsAre(1, 2));
}

TEST_F(ZoneSelectionTest, NodesWithoutAZoneShareNone) {
  add_nodes({"", "", "a"}, "");
  EXPECT_THAT(list_selected_ids(), ElementsAre(0, 1, 2));
  EXPECT_THAT(list_selected_ids(nodes[0]), ElementsAre(1, 2));
}

}  // namespace
}  // namespace kestrel::query

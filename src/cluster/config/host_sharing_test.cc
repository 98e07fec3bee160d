#include "cluster/config/host_sharing.h"

#include <gtest/gtest.h>

namespace kestrel::config {
namespace {

// /proc is a file system of its own wherever the tests run.
TEST(HostSharingTest, DiskIsSeparateOnlyIfEveryColdNodeOfTheHostIsKnownToUseAnother) {
  ClusterConfig cluster;
  const auto add_node = [&](Role role, const std::string& address, const Path& directory) {
    NodeConfig& node = cluster.nodes.emplace_back();
    node.role = role;
    node.address = address;
    node.data_directory = directory;
    return is_disk_separate_from_cold_nodes(cluster, cluster.nodes.front());
  };
  EXPECT_FALSE(add_node(Role::kHot, "a:1", "/"));
  EXPECT_FALSE(add_node(Role::kCold, "b:1", "/"));
  EXPECT_TRUE(add_node(Role::kCold, "a:2", "/proc"));
  EXPECT_FALSE(add_node(Role::kCold, "a:3", "/proc/absent"));
  cluster.nodes.pop_back();
  EXPECT_FALSE(add_node(Role::kCold, "a:3", "/"));
}

}  // namespace
}  // namespace kestrel::config

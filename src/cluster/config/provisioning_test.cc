#include "cluster/config/provisioning.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "cluster/config/host_sharing.h"
#include "cluster/config/node_context.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::config {
namespace {

using testing::HasSubstr;

class ProvisioningTest : public testing::Test {
 protected:
  Result<ClusterConfig> create_with_settings(std::vector<std::string> assignments) {
    assignments.emplace_back("store.url=/shared/store");
    return create_cluster(directory.get_path(), {.nodes = {{"log-0", Role::kLog, "a.example:1"},
                                                           {"hot-0", Role::kHot, "a.example:2"},
                                                           {"hot-1", Role::kHot, "b.example:2"}},
                                                 .setting_assignments = std::move(assignments)});
  }

  TemporaryDirectory directory;
  Path config_path = directory.get_path() / kConfigFileName;
};

TEST_F(ProvisioningTest, NodeSettingsOverrideRoleAndClusterSettings) {
  ASSERT_OK(create_with_settings({"hot-1:node.threads=7", "hot:node.threads=5", "node.threads=3"}));
  const ClusterConfig cluster = load_cluster_config(config_path).value();
  EXPECT_EQ(cluster.find_node("log-0")->settings.node_threads, 3U);
  EXPECT_EQ(cluster.find_node("hot-0")->settings.node_threads, 5U);
  EXPECT_EQ(cluster.find_node("hot-1")->settings.node_threads, 7U);
  EXPECT_EQ(cluster.find_node("hot-1")->machine, "b.example");
}

TEST_F(ProvisioningTest, SearchRoleDefinesBothTiersOnOneHost) {
  ASSERT_OK(create_with_settings({}));
  ConfigChange change{.nodes = parse_node_definitions("s=search@c.example:3,/disk/s/").value()};
  change.nodes.push_back({"builder-0", Role::kBuilder, "c.example:5"});
  change.nodes.push_back({"gateway-0", Role::kGateway, "c.example:6"});
  change.nodes.push_back({"builder-1", Role::kBuilder, "d.example:5"});
  change.nodes.push_back({"cold-0", Role::kCold, "e.example:5"});
  const ClusterConfig cluster = change_cluster_config(config_path, change).value();
  const NodeConfig cold = cluster.find_node("s-cold").value();
  EXPECT_EQ(cluster.find_node("s-hot")->address, "c.example:3");
  EXPECT_EQ(cold.address, "c.example:4");
  EXPECT_EQ(cold.data_directory, "/disk/s-cold");
  EXPECT_TRUE(cold.shares_memory);
  EXPECT_TRUE(should_yield_to_hot_node(cluster, cold));

  NodeConfig gateway = cluster.find_node("gateway-0").value();
  gateway.settings.node_threads = 8;
  EXPECT_EQ(list_local_names(cluster, gateway).size(), 4);
  EXPECT_EQ(choose_gateway_loop_count(cluster, gateway), 2);
  gateway.machine = "other";
  EXPECT_TRUE(list_local_names(cluster, gateway).empty());
  EXPECT_EQ(choose_gateway_loop_count(cluster, gateway), 4);
  EXPECT_FALSE(should_yield_to_hot_node(cluster, cluster.find_node("cold-0").value()));
  EXPECT_EQ(cluster.find_node("builder-0")->settings.node_memory_mb, get_usable_memory_mb() / 4);
  EXPECT_EQ(cluster.find_node("gateway-0")->settings.node_memory_mb, get_usable_memory_mb() / 4);
  EXPECT_EQ(cluster.find_node("builder-1")->settings.node_memory_mb, get_usable_memory_mb());
}

TEST_F(ProvisioningTest, InvalidSettingIsNamedAndWritesNothing) {
  for (const std::string key : {"partition.max_row", "partition.max_rows", "log.trim", "x"}) {
    for (const char* value : {"=-1", "=many", "=1.5"}) {
      EXPECT_THAT(get_message(create_with_settings({key + value}).status()),
                  HasSubstr("'" + key + "'"));
    }
  }
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

TEST_F(ProvisioningTest, DoesNotOverwriteExistingCluster) {
  ASSERT_OK(create_with_settings({}));
  EXPECT_EQ(create_with_settings({}).status().code(), StatusCode::kAlreadyExists);
}

TEST_F(ProvisioningTest, SecretsAreReadableOnlyByOwner) {
  ASSERT_OK(create_with_settings({}));
  for (const char* name : {"admin.key", "tls/ca.key", "tls/hot-0.key"}) {
    EXPECT_EQ(std::filesystem::status(directory.get_path() / name).permissions(),
              std::filesystem::perms{0600});
  }
}

TEST_F(ProvisioningTest, AddedNodeHasUsableCredentials) {
  ASSERT_OK(create_with_settings({}));
  const NodeDefinition node =
      parse_node_definitions("cold-0=cold@c.example:3,disk/cold").value().at(0);
  ASSERT_OK(change_cluster_config(config_path, {.nodes = {node}}));
  EXPECT_EQ(open_node_context(config_path, "cold-0").value().node.data_directory,
            directory.get_path() / "disk/cold");
}

TEST_F(ProvisioningTest, UnusableValueIsNamed) {
  for (const std::string assignment :
       {"handoff.age_days=nan", "controller.gc_delay_s=inf", "node.memory_mb=17592186044416",
        "search.queue_limit=0", "hot:store.url=s3://bucket",
        "hot:store.url=", "hot:node.probe_address=8080", "hot:node.listen_address=host:port"}) {
    const std::string target = assignment.substr(0, assignment.find('='));
    EXPECT_THAT(get_message(create_with_settings({assignment}).status()),
                HasSubstr("'" + target.substr(target.find(':') + 1) + "'"));
  }
}

TEST_F(ProvisioningTest, KeysOfAnotherClusterAreNotReplaced) {
  const ClusterConfig cluster = create_with_settings({}).value();
  const std::string expected_key = read_file(cluster.get_private_key_path("ca")).value();
  std::filesystem::remove(config_path);
  EXPECT_EQ(create_with_settings({}).status().code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(read_file(cluster.get_private_key_path("ca")).value(), expected_key);
}

TEST_F(ProvisioningTest, ForeignKeyWithTheNameOfANewNodeIsNotReplaced) {
  const Path tls_directory = config_path.parent_path() / "tls";
  ASSERT_OK(create_directories_durably(tls_directory));
  for (const char* name : {"ca.crt", "admin.key", "log-0.key", "log-0.crt"}) {
    ASSERT_OK(write_file_atomically(tls_directory / name, "foreign"));
    EXPECT_EQ(create_with_settings({}).status().code(), StatusCode::kAlreadyExists) << name;
    std::filesystem::remove(tls_directory / name);
  }
  ASSERT_OK(create_with_settings({}));
  const ConfigChange addition{.nodes = {{"web", Role::kGateway, "127.0.0.1:99"}}};
  ASSERT_OK(write_file_atomically(tls_directory / "web.key", "foreign"));
  EXPECT_EQ(change_cluster_config(config_path, addition).status().code(),
            StatusCode::kAlreadyExists);
  EXPECT_EQ(read_file(tls_directory / "web.key").value(), "foreign");
  std::filesystem::remove(tls_directory / "web.key");
  for (const ConfigChange& change : {addition, {.removed_node_names = {"web"}}, addition})
    EXPECT_OK(change_cluster_config(config_path, change));
}

TEST_F(ProvisioningTest, RemovedSettingOfThePreviousReleaseIsIgnored) {
  ASSERT_OK(
      create_with_settings({"gateway.max_batch_interval_ms=0", "search.parallel_tiers=true"}));
}

// 192.0.2.0/24 is reserved for documentation.
TEST_F(ProvisioningTest, SeveralMachinesNeedASharedStoreAndReachableAddresses) {
  const NodeDefinition remote_node{"hot-1", Role::kHot, "192.0.2.201:1"};
  ConfigChange change{.nodes = {{"log-0", Role::kLog, "192.0.2.200:1"}, remote_node}};
  EXPECT_THAT(get_message(create_cluster(directory.get_path(), change).status()),
              HasSubstr("need a shared object store"));
  change.nodes = {{"log-0", Role::kLog, "127.0.0.1:1"}, {"hot-0", Role::kHot, "127.0.0.2:1"}};
  ASSERT_OK(create_cluster(directory.get_path(), change));
  change.nodes = {remote_node};
  EXPECT_THAT(get_message(change_cluster_config(config_path, change).status()),
              HasSubstr("need a shared object store"));
  change.setting_assignments = {"store.url=/shared/store"};
  EXPECT_THAT(get_message(change_cluster_config(config_path, change).status()),
              HasSubstr("other machines cannot reach node"));
}

TEST_F(ProvisioningTest, AddedNodeStoresItsDataBesideOtherNodes) {
  ASSERT_OK(create_cluster(directory.get_path(),
                           {.nodes = {{"log-0", Role::kLog, "a:1", "", "/var/lib/kestrel/log-0"},
                                      {"cold-0", Role::kCold, "a:2", "", "/ssd/cold-0/"}}}));
  const auto cluster = change_cluster_config(
      config_path, {.nodes = {{"log-1", Role::kLog, "a:3"}, {"cold-1", Role::kCold, "a:4"}}});
  EXPECT_EQ(cluster.value().find_node("log-1")->data_directory, "/var/lib/kestrel/log-1");
  EXPECT_EQ(cluster.value().find_node("cold-1")->data_directory, "/ssd/cold-1");
}

// A builder empties DATA_DIRECTORY/builds at its start.
TEST_F(ProvisioningTest, DataDirectoryMustNotBeAStoreOrABackup) {
  ASSERT_OK(create_cluster(directory.get_path(),
                           {.nodes = {{"log-0", Role::kLog, "a:1"},
                                      {"builder-0", Role::kBuilder, "a:2", "", "store/"},
                                      {"builder-1", Role::kBuilder, "a:3", "", "saved"}}}));
  ASSERT_OK(create_directories_durably(directory.get_path() / "saved"));
  ASSERT_OK(write_file_atomically(directory.get_path() / "saved/backup", ""));
  for (const char* name : {"builder-0", "builder-1"}) {
    EXPECT_THAT(get_message(open_node_context(config_path, name).status()), HasSubstr("overlaps"));
  }
}

TEST_F(ProvisioningTest, ListenAddressMayOmitThePort) {
  const auto cluster = create_with_settings(
      {"hot-0:node.listen_address=[::]", "hot-1:node.listen_address=0.0.0.0:9"});
  EXPECT_EQ(cluster.value().find_node("log-0")->get_listen_address(), "a.example:1");
  EXPECT_EQ(cluster.value().find_node("hot-0")->get_listen_address(), "[::]:2");
  EXPECT_EQ(cluster.value().find_node("hot-1")->get_listen_address(), "0.0.0.0:9");
}

TEST_F(ProvisioningTest, LoadsFileWithByteOrderMarkAndCrlf) {
  ASSERT_OK(create_with_settings({"partition.max_rows=500"}));
  const std::string text = absl::StrReplaceAll(read_file(config_path).value(), {{"\n", "\r\n"}});
  ASSERT_OK(write_file_atomically(config_path, "\xEF\xBB\xBF" + text));
  EXPECT_EQ(load_cluster_config(config_path).value().settings.partition_max_rows, 500U);
}

}  // namespace
}  // namespace kestrel::config

#include "cluster/config/provisioning.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "cluster/config/node_context.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::config {
namespace {

using testing::HasSubstr;

class ProvisioningTest : public testing::Test {
 protected:
  Result<ClusterConfig> create_with_settings(std::vector<std::string> assignments) {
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
  const NodeDefinition node = parse_node_definition("cold-0=cold@c.example:3,disk/cold").value();
  ASSERT_OK(change_cluster_config(config_path, {.nodes = {node}}));
  EXPECT_EQ(open_node_context(config_path, "cold-0").value().node.data_directory,
            directory.get_path() / "disk/cold");
}

TEST_F(ProvisioningTest, LoadsFileWithByteOrderMarkAndCrlf) {
  ASSERT_OK(create_with_settings({"partition.max_rows=500"}));
  const std::string text = absl::StrReplaceAll(read_file(config_path).value(), {{"\n", "\r\n"}});
  ASSERT_OK(write_file_atomically(config_path, "\xEF\xBB\xBF" + text));
  EXPECT_EQ(load_cluster_config(config_path).value().settings.partition_max_rows, 500U);
}

}  // namespace
}  // namespace kestrel::config

#include "cluster/config/creation_record.h"

#include <gmock/gmock.h>

#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::config {
namespace {

using testing::HasSubstr;

constexpr char kDirectoryUrl[] = "/mnt/store";
constexpr char kBucketUrl[] = "https://s3.example.com/bucket";

class CreationRecordTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  ClusterConfig cluster{.directory = directory.get_path(), .cluster_id = generate_cluster_id()};
};

TEST_F(CreationRecordTest, ForbidsAnotherLogOnlyForItsOwnCluster) {
  EXPECT_OK(check_first_start(cluster, kDirectoryUrl));
  ASSERT_OK(write_creation_record(cluster));
  for (const char* url : {kDirectoryUrl, kBucketUrl}) {
    EXPECT_THAT(get_message(check_first_start(cluster, url)),
                HasSubstr("delete path=" + get_creation_record_path(cluster).string()));
  }
  cluster.cluster_id = generate_cluster_id();
  EXPECT_OK(check_first_start(cluster, kDirectoryUrl));
}

TEST_F(CreationRecordTest, ClusterOfAnEarlierReleaseGetsNoLogInADirectoryStore) {
  cluster.cluster_id = "9691cee6c0ac87450f9cf7230fc739f0";
  EXPECT_THAT(get_message(check_first_start(cluster, kDirectoryUrl)), HasSubstr("before 0.4.0"));
  EXPECT_OK(check_first_start(cluster, kBucketUrl));
}

TEST_F(CreationRecordTest, DirectoryStoreRequiresThatTheRecordCanBeWritten) {
  // Unlike file modes, a dangling link also stops root.
  std::filesystem::create_symlink("missing/state", get_creation_record_path(cluster).parent_path());
  EXPECT_FALSE(write_creation_record(cluster).ok());
  EXPECT_THAT(get_message(check_first_start(cluster, kDirectoryUrl)), HasSubstr("able to write"));
  EXPECT_OK(check_first_start(cluster, kBucketUrl));
}

}  // namespace
}  // namespace kestrel::config

// Restores from the object store of a lost cluster, with running log nodes.
#include "tools/backup/restore.h"

#include <gmock/gmock.h>

#include "base/version.h"
#include "cluster/archive/checkpoint.h"
#include "cluster/archive/markers.h"
#include "cluster/archive/tail.h"
#include "support/log_cluster.h"
#include "support/status_assertions.h"

namespace kestrel::backup {
namespace {

// The golden store holds: a manifest; a mode; the delisting of product 2; an upload of images 100
// to 102; a checkpoint; and in the next tail object an upload of images 200 to 202 and a mode for
// merchant 8.
constexpr LogPosition kGoldenCheckpointPosition = 6;
constexpr LogPosition kGoldenPosition = 10;

class StoreRestoreTest : public testing::Test {
 protected:
  StoreRestoreTest() {
    restored.context.cluster.nodes.resize(1);
    restored.context.cluster.initial_log_members.resize(1);
  }

  std::shared_ptr<store::ObjectStore> input =
      *store::open_object_store({.url = KESTREL_TEST_DATA "/lost-store-v1"});
  LogCluster restored;
};

TEST_F(StoreRestoreTest, LogBeginsWithTheCheckpointOfTheGoldenStore) {
  const pb::BackupDescriptor descriptor = restore_backup(restored.context, *input).value();
  ASSERT_EQ(descriptor.position(), kGoldenPosition);
  ASSERT_EQ(descriptor.checkpoint().history().last_position(), kGoldenCheckpointPosition);
  restored.start_nodes({0});
  const LogPosition position = restored.commit_write(make_upload_write(2, 1));
  restored.stop_nodes({0});
  restored.start_nodes({0});

  log_client::LogClient& client = restored.get_client();
  const pb::Record record = client.read_record(position, LogCluster::get_deadline()).value();
  EXPECT_EQ(record.uploaded_image_count(), 7);
  EXPECT_THAT(record.write().upload_images().delisted_indexes(), testing::ElementsAre(0));
  EXPECT_TRUE(client.get_state(LogCluster::get_deadline()).value().rules->has_mode(8));
  EXPECT_THAT(restored.read_log(position), testing::SizeIs(8));
  // The records have the times 1000, 1000, 1100 and 1200, and then 1300.
  for (const auto& [time_ms, expected] : {std::pair(1000, 0), {1100, 2}, {1101, 3}, {1201, 6}}) {
    EXPECT_EQ(client.find_position_before(time_ms, LogCluster::get_deadline()).value(), expected)
        << "time_ms=" << time_ms;
  }
  EXPECT_THAT(restored.context.store->list_objects(archive::kRestoredPartKeyPrefix).value(),
              testing::IsEmpty());
}

TEST_F(StoreRestoreTest, StoreAcceptsOnlyOnePositionAlsoAfterItsStart) {
  ASSERT_OK(restore_backup(restored.context, *input));
  for (const bool has_started : {false, true}) {
    if (has_started) {
      restored.start_nodes({0});
      restored.commit_write(make_delete_write(1));
    }
    EXPECT_OK(restore_backup(restored.context, *input));
    EXPECT_EQ(restore_backup(restored.context, *input, {.point = {9}}).status().code(),
              StatusCode::kFailedPrecondition);
  }
}

}  // namespace
}  // namespace kestrel::backup

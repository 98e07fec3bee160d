#include "roles/controller/erasure_progress.h"

#include <gmock/gmock.h>

#include "cluster/manifest/erasure.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"
#include "roles/controller/garbage_collector.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::controller {
namespace {

// The erasure has position 100, and its batch has begun.
class ErasureProgressTest : public testing::Test {
 protected:
  ErasureProgressTest() {
    current.set_controller("controller");
    current.set_last_id(20);
    cluster.set_leader_name("log");
    for (const char* role : {"log", "controller", "gateway", "cold"}) {
      nodes.emplace_back().set_name(role);
      nodes.back().set_role(role);
    }
    (*nodes[0].mutable_metrics())["log_stored_position"] = 100;
    get_snapshot().mutable_index_file()->set_key("builds/10-1.hot");
    get_snapshot().add_row_sets()->set_key_prefix("builds/10-rows");
    requests.Add()->set_position(100);
    advance_by(1000);
  }

  pb::Segment& get_snapshot() {
    return *current.mutable_hot()->mutable_partitions(0)->mutable_segments(0);
  }

  const pb::ErasureProgress& advance_by(TimeMs duration_ms) {
    cluster.set_log_time_ms(cluster.log_time_ms() + duration_ms);
    pb::Manifest next = current;
    advance_erasures(requests, {current, cluster, nodes}, next);
    current = next;
    return current.erasure();
  }

  void rebuild_snapshot() {
    get_snapshot().mutable_index_file()->set_key("builds/15-2.hot");
    get_snapshot().set_reflected_position(100);
    get_snapshot().mutable_row_sets(0)->set_key_prefix("builds/15-rows");
    get_snapshot().mutable_row_sets(0)->set_reflected_position(100);
  }

  pb::Manifest current = manifest::make_initial_manifest();
  pb::ClusterStatus cluster;
  std::vector<pb::NodeStatus> nodes;
  log_client::ErasureRequests requests;
};

TEST_F(ErasureProgressTest, RedactionWaitsForEveryFileJobAndImport) {
  EXPECT_EQ(current.refresh_position(), 100);
  get_snapshot().set_reflected_position(100);
  EXPECT_EQ(advance_by(9000).rebuilt_position(), 0) << "a row file";
  rebuild_snapshot();
  current.mutable_import_preparation();
  EXPECT_EQ(advance_by(0).rebuilt_position(), 0) << "an import";
  current.clear_import_preparation();
  pb::Task& task = *current.add_jobs()->add_tasks();
  task.add_row_sets()->set_reflected_position(99);
  task.mutable_result();
  EXPECT_EQ(advance_by(0).rebuilt_position(), 0) << "the input of a finished task";
  current.clear_jobs();
  current.add_jobs()->add_tasks()->mutable_shuffle()->mutable_request()->set_max_position(90);
  EXPECT_EQ(advance_by(0).rebuilt_position(), 0) << "a shuffle of the log";
  current.clear_jobs();
  manifest::add_pin(current, "backup", INT64_MAX);
  EXPECT_EQ(advance_by(0).rebuilt_position(), 0) << "a backup";
  current.clear_pins();
  EXPECT_EQ(advance_by(0).rebuilt_position(), 100);
}

TEST_F(ErasureProgressTest, RedactionWaitsUntilNoReadPrecedesTheErasure) {
  rebuild_snapshot();
  EXPECT_EQ(advance_by(4000).rebuilt_position(), 0);
  EXPECT_EQ(advance_by(1000).rebuilt_position(), 100);
}

TEST_F(ErasureProgressTest, RedactionWaitsUntilTheStoreHasTheErasure) {
  rebuild_snapshot();
  double& stored_position = nodes[0].mutable_metrics()->at("log_stored_position");
  stored_position = 99;
  EXPECT_EQ(advance_by(9000).rebuilt_position(), 0);
  stored_position = 100;
  EXPECT_EQ(advance_by(0).rebuilt_position(), 100);
}

TEST_F(ErasureProgressTest, LaterRequestsShareOneBatchAfterAnInterval) {
  requests.Add()->set_position(150);
  requests.Add()->set_position(200);
  EXPECT_EQ(advance_by(9000).batch_position(), 100);
  rebuild_snapshot();
  get_snapshot().set_row_count(3'000'000'000);
  EXPECT_EQ(advance_by(23 * 3'600'000).batch_position(), 100);
  EXPECT_EQ(advance_by(3'600'000).batch_position(), 200);
}

TEST_F(ErasureProgressTest, BatchWaitsForTheRequestsThatFollowItsFirst) {
  rebuild_snapshot();
  get_snapshot().set_row_count(3'000'000'000);
  advance_by(24 * 3'600'000);
  for (const LogPosition position : {150, 200}) {
    requests.Add()->set_position(position);
    requests.rbegin()->set_time_ms(cluster.log_time_ms());
    EXPECT_EQ(advance_by(7 * 60'000).batch_position(), 100);
  }
  EXPECT_EQ(advance_by(60'000).batch_position(), 200);
}

TEST_F(ErasureProgressTest, DoneNeedsEveryNodeThenTheStoreAndNoPin) {
  rebuild_snapshot();
  advance_by(5000);
  nodes[0].mutable_file_erasure()->set_position(100);
  EXPECT_EQ(advance_by(0).purged_position(), 0);
  nodes[3].mutable_file_erasure()->set_position(100);
  EXPECT_EQ(advance_by(0).purged_position(), 100);
  for (const int index : {0, 1}) {
    nodes[index].mutable_store_erasure()->set_position(100);
    nodes[1 - index].clear_store_erasure();
    EXPECT_EQ(advance_by(0).done_position(), 0);
  }
  nodes[0].mutable_store_erasure()->set_position(100);
  manifest::add_pin(current, "backup", INT64_MAX);
  EXPECT_EQ(advance_by(0).done_position(), 0);
  current.clear_pins();
  nodes[0].mutable_file_erasure()->set_position(0);
  EXPECT_EQ(advance_by(0).done_position(), 0);
  EXPECT_THAT(summary::list_remaining_copies({current, cluster, nodes}, 100),
              testing::ElementsAre(testing::StartsWith("node log:")));
  nodes[0].mutable_file_erasure()->set_position(100);
  EXPECT_EQ(advance_by(0).done_position(), 100);
}

TEST_F(ErasureProgressTest, OnlyEarlierBuildsAreDeletedAtOnceAndNoPinnedOne) {
  const TemporaryDirectory directory;
  const auto store = *store::open_object_store({.url = directory.get_path()});
  const std::string suffix = ".0123456789abcdef.tmp";
  for (const std::string key : {"builds/10-1.hot", "builds/15-2.hot", "builds/21-3.hot"}) {
    ASSERT_OK(store->put_object(key, "index"));
    ASSERT_OK(store->put_object(key + suffix, "index"));
  }
  manifest::add_pin(current, "backup", INT64_MAX);
  const auto pins = std::exchange(*current.mutable_pins(), {});
  rebuild_snapshot();
  advance_by(5000);
  *current.mutable_pins() = pins;
  current.mutable_erasure()->set_purged_position(100);
  current.set_last_id(21);
  GarbageCollector collector(*store, std::chrono::hours(1));
  const auto purge_builds = [&] {
    EXPECT_OK(collector.collect_garbage([&] { return current; }, {}));
    return purge_erased_builds(*store, current.erasure()).position();
  };
  EXPECT_EQ(purge_builds(), 0);
  EXPECT_EQ(store->list_remnants("builds/")->size(), 3);
  current.clear_pins();
  EXPECT_EQ(purge_builds(), 100);
  EXPECT_EQ(collector.get_deleted_count(), 1);
  EXPECT_THAT(
      *store->list_remnants("builds/"),
      testing::UnorderedElementsAre(testing::Field(&store::Remnant::key, "builds/15-2.hot"),
                                    testing::Field(&store::Remnant::key, "builds/21-3.hot")));
}

}  // namespace
}  // namespace kestrel::controller

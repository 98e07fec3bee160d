#include <gmock/gmock.h>

#include "support/planner_fixture.h"

namespace kestrel::planner {
namespace {

// Hot nodes that have no memory for a staged segment beside the committed one.
class ReplicaUnloadingTest : public PlannerFixture {
 protected:
  void complete_status(pb::NodeStatus& status) override {
    if (status.role() != "hot") return;
    status.set_applied_position(status.name() == lagging_name_ ? 0 : log.position);
    status.set_is_out_of_memory(false);
    const bool has_unloaded =
        manifest::contains_name(get_partition().unloaded_replicas(), status.name());
    for (pb::SegmentStatus& segment : *status.mutable_segments()) {
      if (manifest::find_by_id(current.hot().partitions(), segment.partition_id())) {
        if (has_unloaded) segment.set_is_ready(false);
      } else if (!has_unloaded && current.watermark() == 0) {
        segment.set_is_ready(false);
        segment.set_is_out_of_memory(true);
        status.set_is_out_of_memory(true);
      }
    }
  }

  void finish_step() override {
    for (const auto& name : get_partition().unloaded_replicas()) unloaded_names_.insert(name);
  }

  const pb::Partition& get_partition() const {
    return current.hot().partitions().empty() ? pb::Partition::default_instance()
                                              : current.hot().partitions(0);
  }

  std::string lagging_name_;
  std::set<std::string> unloaded_names_;
};

TEST_F(ReplicaUnloadingTest, OneReplicaMakesRoomForASplit) {
  start_with_rows(150'000);
  EXPECT_GT(current.hot().partitions_size(), 1);
  EXPECT_THAT(unloaded_names_, testing::ElementsAre("hot-0"));
  for (const auto& partition : current.hot().partitions())
    EXPECT_THAT(partition.unloaded_replicas(), testing::IsEmpty());
  EXPECT_EQ(current.watermark(), 0);
}

TEST_F(ReplicaUnloadingTest, HalfOfManyReplicasMakeRoom) {
  settings.partition_replicas = 7;
  add_nodes("hot", 5);
  add_nodes("cold", 5);
  start_with_rows(150'000);
  EXPECT_GT(current.hot().partitions_size(), 1);
  EXPECT_THAT(unloaded_names_, testing::ElementsAre("hot-0", "hot-1", "hot-2"));
}

TEST_F(ReplicaUnloadingTest, LaggingReplicaIsNotReliedOn) {
  lagging_name_ = "hot-1";
  start_with_rows(150'000);
  EXPECT_THAT(unloaded_names_, testing::ElementsAre("hot-1"));
}

TEST_F(ReplicaUnloadingTest, LastServingReplicaWaitsForTheOtherOne) {
  run_for_seconds(1);
  nodes["hot-1"].is_silent = true;
  run_for_seconds(4);
  upload_rows(150'000);
  run_for_seconds(5);
  ASSERT_NE(manifest::find_superseding_job(current, get_partition().id()), nullptr);
  EXPECT_THAT(unloaded_names_, testing::IsEmpty());
  nodes["hot-1"].is_silent = false;
  run_for_seconds(5);
  EXPECT_GT(current.hot().partitions_size(), 1);
}

TEST_F(ReplicaUnloadingTest, OnlyReplicaGetsAHandoffInstead) {
  settings.partition_replicas = 1;
  start_with_rows(150'000);
  EXPECT_THAT(unloaded_names_, testing::IsEmpty());
  EXPECT_GT(current.watermark(), 0);
  EXPECT_TRUE(current.jobs().empty());
}

TEST_F(PlannerFixture, HotCapacityLeavesWhatNodesReserveBeyondTheDefaultShare) {
  run_for_seconds(1);
  const double full_capacity = current.hot_capacity_rows();
  const auto set_reserve = [&](std::uint64_t byte_count) {
    for (const char* name : {"hot-0", "hot-1"})
      nodes[name].status.set_reserved_memory_bytes(byte_count);
    run_for_seconds(1);
  };
  set_reserve(2ULL << 30);
  EXPECT_EQ(current.hot_capacity_rows(), full_capacity);
  set_reserve(16ULL << 30);
  EXPECT_NEAR(current.hot_capacity_rows() / full_capacity, 0.5 / 0.92, 0.01);
}

}  // namespace
}  // namespace kestrel::planner

#include <gmock/gmock.h>

#include "roles/search_node/disk_space.h"
#include "support/search_node_fixture.h"

namespace kestrel::search_node {
namespace {

class SharedMachineTest : public SearchNodeFixture, public testing::WithParamInterface<Tier> {
 protected:
  SharedMachineTest() : SearchNodeFixture(GetParam()) {}

  void set_memory_limit(std::uint64_t byte_count) {
    manifest.clear_nodes();
    pb::SearchNode& entry = *manifest.add_nodes();
    entry.set_name("node");
    entry.set_memory_limit_bytes(byte_count);
    commit_manifest();
  }
};
INSTANTIATE_TEST_SUITE_P(, SharedMachineTest, testing::Values(Tier::kHot, Tier::kCold),
                         [](const auto& info) { return get_tier_name(info.param); });

TEST_P(SharedMachineTest, NewSegmentWaitsForTheMemoryLimitOfTheManifest) {
  start_node();
  set_memory_limit(1000);
  stage_segment(2);
  ASSERT_TRUE(wait_until([&] { return get_status().is_out_of_memory(); }));
  EXPECT_THAT(node->answer_probe().ready_segment_ids(), testing::Not(testing::Contains(2)));
  set_memory_limit(1 << 30);
  EXPECT_TRUE(wait_until_served(2));
  EXPECT_TRUE(wait_until([&] { return !get_status().is_out_of_memory(); }));
}

TEST_P(SharedMachineTest, OnlyAHotNodeGivesUpItsFilesWhenTheDiskIsShort) {
  start_node();
  const std::uint64_t file_bytes = get_layout().partitions(0).segments(0).index_file().size_bytes();
  EXPECT_GE(get_status().cached_bytes(), file_bytes);
  // A segment of another node that this disk could not hold twice.
  pb::Partition& large = *manifest.add_jobs()->mutable_staged_cold()->add_partitions();
  large.add_segments()->mutable_index_file()->set_size_bytes(
      std::filesystem::space(options.cache_directory).capacity);
  stage_segment(2);
  ASSERT_TRUE(wait_until_served(2));
  if (GetParam() == Tier::kHot) {
    EXPECT_TRUE(wait_until([&] { return get_status().cached_bytes() < file_bytes; }));
  } else {
    EXPECT_GE(get_status().cached_bytes(), 2 * file_bytes);
  }
  EXPECT_THAT(search_image_ids(10, state.position), testing::Contains(10));
  start_node();
}

TEST(DiskReserveTest, CountsColdFilesOnlyOnTheirDisk) {
  pb::Manifest manifest;
  const auto add_file = [](pb::TierLayout& layout, std::uint64_t byte_count) {
    layout.add_partitions()->add_segments()->mutable_index_file()->set_size_bytes(byte_count);
  };
  add_file(*manifest.mutable_hot(), 10);
  add_file(*manifest.add_jobs()->mutable_staged_hot(), 20);
  add_file(*manifest.mutable_cold(), 50);
  EXPECT_EQ(compute_disk_reserve_bytes(manifest, /*has_cold_files=*/true), 100);
  EXPECT_EQ(compute_disk_reserve_bytes(manifest, /*has_cold_files=*/false), 40);
}

class FullColdDiskTest : public SearchNodeFixture {
 protected:
  FullColdDiskTest() : SearchNodeFixture(Tier::kCold) {}
};

TEST_F(FullColdDiskTest, NodeReportsAFileThatDoesNotFitAndDeletesTheOneThatItUnloads) {
  start_node();
  pb::Partition& source = *get_layout().mutable_partitions(0);
  pb::Job& job = *manifest.add_jobs();
  job.set_partition_id(source.id());
  pb::Segment& staged =
      *(*job.mutable_staged_cold()->add_partitions() = source).mutable_segments(0);
  staged.set_id(2);
  staged.mutable_index_file()->set_size_bytes(
      2 * std::filesystem::space(options.cache_directory).capacity);
  commit_manifest();
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::any_of(get_status().segments(), &pb::SegmentStatus::is_out_of_disk);
  }));
  source.add_unloaded_replicas("node");
  commit_manifest();
  EXPECT_TRUE(wait_until(
      [&] { return get_status().cached_bytes() < source.segments(0).index_file().size_bytes(); }));
  manifest.clear_jobs();
  commit_manifest();
  EXPECT_TRUE(wait_until_served(1));
}

}  // namespace
}  // namespace kestrel::search_node

// A hot node whose resident memory the test sets.
#include <gmock/gmock.h>

#include <numeric>

#include "support/search_node_fixture.h"

namespace kestrel::search_node {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

constexpr std::uint64_t kMegabyte = 1 << 20;

TEST(MemoryBudgetTest, MeasuredOverheadLowersTheLimitOfASmallNodeOnly) {
  MemoryBudget small(256 * kMegabyte);
  small.add_sample({}, 150 * kMegabyte, 50 * kMegabyte, /*is_estimate=*/false);
  EXPECT_EQ(small.get_index_limit_bytes(), 120 * kMegabyte);
  EXPECT_EQ(small.get_index_limit_bytes(4), 156 * kMegabyte);
  MemoryBudget large(32'000 * kMegabyte);
  large.add_sample({}, 26'000 * kMegabyte, 25'000 * kMegabyte, /*is_estimate=*/false);
  EXPECT_NEAR(large.get_index_limit_bytes(), 29'440 * kMegabyte, 1);
}

TEST(MemoryBudgetTest, IndexThatIsNotResidentYetDoesNotHideTheOverhead) {
  MemoryBudget budget(256 * kMegabyte);
  budget.add_sample({}, 100 * kMegabyte, 0, /*is_estimate=*/false);
  budget.add_sample({}, 100 * kMegabyte, 80 * kMegabyte, /*is_estimate=*/true);
  EXPECT_EQ(budget.get_index_limit_bytes(), 120 * kMegabyte);
}

TEST(MemoryBudgetTest, ReportedReserveIgnoresABurstAndFollowsALastingOverhead) {
  MemoryBudget budget(256 * kMegabyte);
  Clock::time_point now;
  const auto add_samples = [&](std::uint64_t overhead_mb, Clock::duration duration) {
    for (const Clock::time_point end = now + duration; now < end; now += 200ms)
      budget.add_sample(now, overhead_mb * kMegabyte, 0, /*is_estimate=*/false);
  };
  add_samples(20, 5s);
  add_samples(100, 25s);
  EXPECT_EQ(budget.get_reserved_bytes(), 56 * kMegabyte);
  EXPECT_EQ(budget.get_staging_limit_bytes(), 120 * kMegabyte);
  add_samples(40, 35s);
  EXPECT_EQ(budget.get_reserved_bytes(), 76 * kMegabyte);
  EXPECT_EQ(budget.get_staging_limit_bytes(), 180 * kMegabyte);
}

TEST(MemoryBudgetTest, ReportedReserveForgetsAPeakAfterTwoWindows) {
  MemoryBudget budget(256 * kMegabyte);
  budget.add_sample({}, 100 * kMegabyte, 0, /*is_estimate=*/false);
  budget.add_sample(Clock::time_point(6min), 20 * kMegabyte, 0, /*is_estimate=*/false);
  EXPECT_EQ(budget.get_reserved_bytes(), 136 * kMegabyte);
  budget.add_sample(Clock::time_point(12min), 20 * kMegabyte, 0, /*is_estimate=*/false);
  EXPECT_EQ(budget.get_reserved_bytes(), 56 * kMegabyte);
}

class MemoryLimitTest : public SearchNodeFixture {
 protected:
  MemoryLimitTest() : SearchNodeFixture(Tier::kHot) {
    options.measure_resident_bytes = [this] { return resident_bytes_.load(); };
  }
  ~MemoryLimitTest() override { node.reset(); }

  // A margin is then 3.5% of the memory.
  void start_with_memory_for_segments(double segment_count) {
    options.memory_limit_bytes =
        segment_count * get_layout().partitions(0).segments(0).index_file().size_bytes();
    start_node();
  }

  // Stages a copy of segment 1 for `partition_id` in the job that `text` describes.
  void stage_replacement(const std::string& text, PartitionId partition_id) {
    pb::Job& job = *manifest.add_jobs() = parse_text<pb::Job>(text);
    pb::Partition& staged = *job.mutable_staged_hot()->add_partitions() =
        get_layout().partitions(0);
    staged.set_id(partition_id);
    staged.mutable_segments(0)->set_id(2);
    commit_manifest();
  }

  std::vector<SegmentId> list_ready_ids() const {
    const pb::ProbeResponse response = node->answer_probe();
    return {response.ready_segment_ids().begin(), response.ready_segment_ids().end()};
  }

  void expect_swap_only_on_order() {
    ASSERT_TRUE(wait_until([&] { return get_status().is_out_of_memory(); }));
    EXPECT_TRUE(get_status().segments(1).is_out_of_memory());
    EXPECT_THAT(list_ready_ids(), ElementsAre(1));
    get_layout().mutable_partitions(0)->add_unloaded_replicas("node");
    commit_manifest();
    ASSERT_TRUE(wait_until_served(2));
    EXPECT_THAT(list_ready_ids(), ElementsAre(2));

    manifest.clear_jobs();
    commit_manifest();
    EXPECT_TRUE(wait_until_served(1)) << "the job was cancelled";
  }

  // Serves segments 1 and 2, and then raises the resident memory to 1.5 margins above the limit.
  void exceed_limit_with_staged_segment() {
    start_with_memory_for_segments(4);
    stage_replacement("partition_id: 1", 1);
    ASSERT_TRUE(wait_until([&] { return count_ready_segments() == 2; }));
    resident_bytes_ = options.memory_limit_bytes * (1 - 2.5 * 0.035);
    ASSERT_TRUE(wait_until([&] { return count_ready_segments() == 1; }));
    resident_bytes_ = 0;
  }

  std::size_t count_ready_segments() const {
    const pb::NodeStatus status = get_status();
    return std::ranges::count_if(status.segments(), &pb::SegmentStatus::is_ready);
  }

  std::atomic<std::uint64_t> resident_bytes_ = 0;
};

TEST_F(MemoryLimitTest, SnapshotReplacesALiveSegmentOnlyOnTheControllersOrder) {
  options.retirement_delay = 0s;
  start_with_memory_for_segments(1.7);
  stage_replacement("partition_id: 1", 1);
  expect_swap_only_on_order();
}

TEST_F(MemoryLimitTest, SplitReplacesItsParentOnlyOnTheControllersOrder) {
  options.retirement_delay = 0s;
  start_with_memory_for_segments(1.7);
  stage_replacement(
      "partition_id: 1 staged_hot { routing { root_id: 1 nodes { id: 1 child_ids: [2, 3] } } }", 2);
  expect_swap_only_on_order();
}

TEST_F(MemoryLimitTest, ImportReplacesALiveSegmentOnlyOnTheControllersOrder) {
  options.retirement_delay = 0s;
  start_with_memory_for_segments(1.7);
  stage_replacement("kind: JOB_KIND_IMPORT staged_hot { routing { root_id: 5 } }", 5);
  expect_swap_only_on_order();
}

TEST_F(MemoryLimitTest, StagedSegmentGivesWayToTheGrowthOfALiveOne) {
  options.withdrawal_delay = 0s;
  start_with_memory_for_segments(4);
  stage_replacement("partition_id: 1", 1);
  ASSERT_TRUE(wait_until_served(2));
  ImageId image_id = kRowCount;
  for (; !get_status().is_out_of_memory(); image_id += 10) {
    ASSERT_LT(image_id, 3 * kRowCount);
    std::vector<ImageId> image_ids(10);
    std::iota(image_ids.begin(), image_ids.end(), image_id);
    append_upload(image_ids);
    commit_manifest();
    ASSERT_TRUE(wait_until([&] { return get_status().segments(0).row_count() == image_id + 10; }));
  }
  EXPECT_THAT(list_ready_ids(), ElementsAre(1));
  EXPECT_EQ(count_images(state.position), image_id);
}

TEST_F(MemoryLimitTest, WithdrawnSegmentStaysIfItsCommitWasUnderWay) {
  options.withdrawal_delay = 1h;
  exceed_limit_with_staged_segment();
  get_layout().mutable_partitions(0)->mutable_segments(0)->set_id(2);
  manifest.clear_jobs();
  commit_manifest();
  EXPECT_EQ(count_images(state.position, 2), kRowCount);
  EXPECT_TRUE(wait_until([&] { return count_ready_segments() == 2; }));
  EXPECT_THAT(list_ready_ids(), UnorderedElementsAre(1, 2));
}

TEST_F(MemoryLimitTest, FullNodeKeepsMaskingAndCoversNoUnindexedRowUntilMemoryIsFree) {
  start_with_memory_for_segments(4);
  resident_bytes_ = options.memory_limit_bytes;
  ASSERT_TRUE(wait_until([&] {
    return (*get_status().mutable_metrics())["index_memory_limit_bytes"] <
           options.memory_limit_bytes * 0.5;
  }));
  const LogPosition indexed_position = state.position;
  append_upload({1});
  EXPECT_EQ(count_images(indexed_position), kRowCount);
  const auto response = submit_read(make_request("count {}", state.position)).get();
  EXPECT_THAT(response->outcomes(), ElementsAre(pb::TARGET_OUTCOME_LAGGING));
  EXPECT_THAT(response->image_counts(), ElementsAre(kRowCount - 1));

  resident_bytes_ = 0;
  ASSERT_TRUE(wait_until_served(1));
  EXPECT_EQ(count_images(state.position), kRowCount);
}

}  // namespace
}  // namespace kestrel::search_node

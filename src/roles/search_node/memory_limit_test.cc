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
    options.measure_resident_bytes = [this] {
      ++sample_count_;
      return resident_bytes_.load();
    };
  }
  ~MemoryLimitTest() override {
    is_stopping_ = true;
    node.reset();
  }

  // A margin is then 3.5% of the memory.
  void start_with_memory_for_segments(double segment_count) {
    options.memory_limit_bytes = segment_count * get_segment_bytes();
    start_node();
  }

  std::uint64_t get_segment_bytes() {
    return get_layout().partitions(0).segments(0).index_file().size_bytes();
  }

  // Returns once a whole reconciliation has seen the current `resident_bytes_`.
  void wait_for_reconciliation() {
    const int sample_count = sample_count_;
    wait_until([&] { return sample_count_ >= sample_count + 3 || is_stopping_; });
  }

  // Each replay of the log holds `load_buffer_bytes_` for a whole reconciliation.
  void add_load_buffers() {
    options.max_replay_cache_bytes = 0;
    options.read_records = [this](const auto& range, const auto& visit) {
      const std::uint64_t byte_count = load_buffer_bytes_;
      ++replay_count_;
      resident_bytes_ += byte_count;
      wait_for_reconciliation();
      resident_bytes_ -= byte_count;
      return read_records(range, visit);
    };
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
  std::atomic<std::uint64_t> load_buffer_bytes_ = 0;
  std::atomic<int> sample_count_ = 0;
  std::atomic<int> replay_count_ = 0;
  std::atomic<bool> is_stopping_ = false;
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

TEST_F(MemoryLimitTest, LoadsWhoseBuffersDoNotFitTogetherRunInTurn) {
  constexpr int kStagedCount = 8;
  add_load_buffers();
  start_with_memory_for_segments(20);
  load_buffer_bytes_ = 12 * get_segment_bytes();
  replay_count_ = 0;
  pb::TierLayout& staged = *manifest.add_jobs()->mutable_staged_hot();
  for (int index = 0; index < kStagedCount; ++index) {
    pb::Partition& partition = *staged.add_partitions() = get_layout().partitions(0);
    partition.mutable_segments(0)->set_id(2 + index);
  }
  commit_manifest();
  ASSERT_TRUE(wait_until([&] { return count_ready_segments() == 1 + kStagedCount; }));
  EXPECT_EQ(replay_count_, kStagedCount);
}

TEST_F(MemoryLimitTest, LoadThatItsOwnBuffersCancelIsRefusedAndNotRepeated) {
  add_load_buffers();
  start_with_memory_for_segments(3);
  load_buffer_bytes_ = options.memory_limit_bytes;
  stage_segment(2);
  ASSERT_TRUE(wait_until([&] { return get_status().is_out_of_memory(); }));
  const int replay_count = replay_count_;
  wait_for_reconciliation();
  EXPECT_TRUE(get_status().segments(1).is_out_of_memory());
  EXPECT_EQ(replay_count_, replay_count);
  EXPECT_THAT(list_ready_ids(), ElementsAre(1));
}

TEST_F(MemoryLimitTest, BurstDelaysALoadButReportsNoLackOfMemory) {
  start_with_memory_for_segments(4);
  resident_bytes_ = 3 * get_segment_bytes();
  wait_for_reconciliation();
  stage_segment(2);
  wait_for_reconciliation();
  EXPECT_FALSE(get_status().is_out_of_memory());
  EXPECT_THAT(list_ready_ids(), ElementsAre(1));
  resident_bytes_ = 0;
  EXPECT_TRUE(wait_until_served(2));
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

// Years of handoffs at full size, with the real planner. See journal/growth.md.
#include "support/sized_cluster_fixture.h"

namespace kestrel::planner {
namespace {

class GrowthTest : public SizedClusterFixture {
 protected:
  static constexpr int kHandoffsPerMonth = 4;

  // The hot tier holds five months of uploads.
  void grow_for_months(std::uint64_t hot_row_count, int month_count) {
    const std::uint64_t step_rows = hot_row_count / 5 / kHandoffsPerMonth;
    for (int index = 1; index <= month_count * kHandoffsPerMonth; ++index) {
      upload_rows(step_rows);
      const LogPosition position = log.position - hot_row_count;
      request_handoff(position);
      ASSERT_TRUE(run_until([&] { return current.watermark() >= position && is_settled(); }, 7200))
          << "handoff=" << index;
      int max_segment_count = 0;
      int segment_count = 0;
      for (const pb::Partition& partition : current.cold().partitions()) {
        max_segment_count = std::max(max_segment_count, partition.segments_size());
        segment_count += partition.segments_size();
      }
      const int partition_count = current.cold().partitions_size();
      const double fill =
          1.0 * count_rows(kCold) / partition_count / current.cold_partition_max_rows();
      fmt::print("handoff={} cold_rows={}M partitions={}+{} fill={:.2f} segments={:.1f} max={}\n",
                 index, count_rows(kCold) / 1'000'000, current.hot().partitions_size(),
                 partition_count, fill, 1.0 * segment_count / partition_count, max_segment_count);
      std::fflush(stdout);
      EXPECT_LE(max_segment_count, 10) << "handoff=" << index;
      EXPECT_GE(fill, 0.45) << "handoff=" << index;
    }
  }
};

// Takes minutes.
TEST_F(GrowthTest, DISABLED_SegmentsAndPartitionsStayBoundedUpToTenBillionColdImages) {
  add_machines(34, {8, 31, 1000});
  import_rows(3'550'000'000, 750'000'000, 150);
  grow_for_months(750'000'000, 48);
  EXPECT_GE(count_rows(kCold), 9'900'000'000);
}

}  // namespace
}  // namespace kestrel::planner

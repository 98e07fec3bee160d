#include "index/hot/calibration.h"

#include <ctime>

#include "index/hot/snapshot_file.h"
#include "support/hot_index_fixture.h"

namespace kestrel::hot {
namespace {

class DelistedCalibrationTest : public HotIndexFixture {
 protected:
  void SetUp() override {
    generate_rows(3000);
    for (ImageRow& row : data_.rows) row.is_delisted = 1;
  }

  bool has_usable_samples() const {
    return index_->get_data().calibration.load().near_distance > 0;
  }
};

TEST_F(DelistedCalibrationTest, SamplesUploads) {
  create_index(0);
  EXPECT_TRUE(has_usable_samples());
}

TEST_F(DelistedCalibrationTest, SamplesABuildAndAnUncalibratedSnapshot) {
  ASSERT_OK(build_snapshot(data_.rows, snapshot_path_, kThreadCount));
  const auto data = std::make_unique<IndexData>();
  ASSERT_OK(read_snapshot_file(snapshot_path_, *data));
  EXPECT_GT(data->calibration.load().near_distance, 0);

  data->calibration.store(Calibration::make_uniform());  // As release 0.3.0 stored it.
  ASSERT_OK(write_snapshot_file(*data, snapshot_path_, /*version=*/3));
  index_ = HotIndex::load_snapshot(snapshot_path_).value();
  EXPECT_TRUE(has_usable_samples());
}

TEST_F(DelistedCalibrationTest, LoadSharesTheSamplesAmongItsThreads) {
  const auto get_cpu_time_s = [](clockid_t clock_id) {
    timespec time{};
    ::clock_gettime(clock_id, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
  };
  ASSERT_OK(build_snapshot(data_.rows, snapshot_path_, kThreadCount, {}, /*version=*/3));
  const double process_start_s = get_cpu_time_s(CLOCK_PROCESS_CPUTIME_ID);
  const double thread_start_s = get_cpu_time_s(CLOCK_THREAD_CPUTIME_ID);
  ASSERT_OK(HotIndex::load_snapshot(snapshot_path_, /*thread_count=*/16));
  const double thread_s = get_cpu_time_s(CLOCK_THREAD_CPUTIME_ID) - thread_start_s;
  EXPECT_LT(thread_s, 0.9 * (get_cpu_time_s(CLOCK_PROCESS_CPUTIME_ID) - process_start_s));
}

}  // namespace
}  // namespace kestrel::hot

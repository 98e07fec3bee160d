// Derives the Calibration of an index from its own rows.
//
// A sample is a query that the index has not seen: a stored photo without its product, or that
// photo moved towards an unrelated one. It is searched exhaustively, and then with ascending
// margins. Each bin gets the lowest margin at which the samples with the most similar bounds reach
// the target recall. Delisted rows count, because a relisting causes no new sample.
#pragma once

#include <deque>
#include <mutex>

#include "index/hot/index_data.h"

namespace kestrel::hot {

struct CalibrationSample {
  static constexpr std::size_t kMarginCount = 10;

  std::array<std::uint8_t, kMarginCount> miss_counts;
  float max_miss_count;      // Its share of the target.
  float min_weight;          // Of the unrelated photo, for its kind. 0 for a stored photo.
  std::uint32_t node_count;  // Of the index at the time.
  // The next three describe the cheapest search, whose bound also selects a real search's bin.
  float bound;
  float nearest_distance;
  std::uint32_t min_distance_count;
  std::uint32_t probed_distance_count;      // At a fixed higher margin.
  std::uint32_t sufficient_distance_count;  // Of the first search that found every hit.
};

// Sets data.calibration for all rows of `data`, whose nodes must be linked.
void calibrate_index(IndexData& data, std::size_t thread_count);

// Keeps data.calibration sufficient for the rows that are added after its construction, which may
// differ from the earlier ones. Borrows `data`. Thread-safe.
class OnlineCalibrator {
 public:
  explicit OnlineCalibrator(IndexData& data);

  // Takes a sample if enough nodes were linked since the last one. A sample costs a scan of the
  // index and a few searches, which is a fraction of the cost of linking those nodes.
  void update_calibration();

 private:
  IndexData& data_;
  const Calibration initial_calibration_;
  const std::uint32_t initial_row_count_;
  const std::uint32_t initial_node_count_;
  std::mutex mutex_;  // Guards the fields below.
  std::uint32_t sampled_node_count_;
  std::size_t sample_count_ = 0;
  std::size_t new_sample_count_ = 0;  // Since the last selection.
  std::deque<CalibrationSample> recent_samples_;
};

}  // namespace kestrel::hot

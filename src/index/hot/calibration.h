// Derives the Calibration of an index from its own rows.
//
// A sample is a query that the index has not seen. It is searched exhaustively, and then with
// ascending margins. There are two kinds of near sample: a stored photo with its product excluded,
// and the mean of two unrelated photos, which stands for a query without a match. The index uses
// the cheapest scanned layer and margin at which both kinds reach the target recall. Random
// vectors, the third kind, then set the margin for far queries.
#pragma once

#include <deque>
#include <mutex>

#include "index/hot/index_data.h"

namespace kestrel::hot {

struct CalibrationSample {
  static constexpr std::size_t kLayerChoiceCount = 4;
  static constexpr std::size_t kMarginCount = 11;

  std::array<std::array<std::uint8_t, kMarginCount>, kLayerChoiceCount> miss_counts;
  float last_hit_distance;
  std::uint32_t node_count;  // Of the index at the time.
  // With the first choice: at the lowest margin, and at the first that found every hit.
  std::uint32_t min_distance_count;
  std::uint32_t sufficient_distance_count;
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
  std::array<std::deque<CalibrationSample>, 3> recent_samples_;  // By kind.
};

}  // namespace kestrel::hot

// Derives the Calibration of an index from its own rows.
//
// A sample is a query that the index has not seen: a stored photo with its product excluded, or the
// mean of two unrelated photos, which stands for a query without a match. It is searched
// exhaustively, and then with ascending margins for each choice of the scanned layer. The index
// uses the cheapest choice at which both kinds of sample reach the target recall.
#pragma once

#include <deque>
#include <mutex>

#include "index/hot/index_data.h"

namespace kestrel::hot {

struct CalibrationSample {
  static constexpr std::size_t kLayerChoiceCount = 4;
  static constexpr std::size_t kMarginCount = 8;

  std::array<std::array<std::uint8_t, kMarginCount>, kLayerChoiceCount> miss_counts;
  std::uint32_t distance_count;  // With the first choice and margin.
};

// Calibrates for all rows of `data`, whose nodes must be linked.
Calibration calibrate_index(const IndexData& data, std::size_t thread_count);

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
  std::array<std::deque<CalibrationSample>, 2> recent_samples_;  // By kind.
};

}  // namespace kestrel::hot

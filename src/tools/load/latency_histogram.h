#pragma once

#include <vector>

#include "base/types.h"
#include "cluster/proto/load_worker.pb.h"

namespace kestrel::load {

inline double convert_to_ms(Clock::duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

// Logarithmic buckets, each 1% wide.
class LatencyHistogram {
 public:
  void add_latency(Clock::duration latency);
  LatencyHistogram& operator+=(const LatencyHistogram& other);

  // Rounds up to a bucket boundary. Returns 0 if the histogram is empty.
  double get_quantile_ms(double quantile) const;
  pb::LatencyReport make_report() const;

  pb::LatencyBuckets encode() const;
  static LatencyHistogram decode(const pb::LatencyBuckets& buckets);

 private:
  std::vector<std::uint64_t> bucket_counts_;
  std::uint64_t total_count_ = 0;
  double max_ms_ = 0;
};

}  // namespace kestrel::load

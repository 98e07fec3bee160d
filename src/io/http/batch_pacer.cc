#include "io/http/batch_pacer.h"

#include <algorithm>

namespace kestrel::http {
namespace {

constexpr int kIntervalsPerCycle = 10;
constexpr double kMinConcurrentShare = 0.25;

}  // namespace

void BatchPacer::record_request(Clock::duration cycle_time, bool is_concurrent) {
  total_interval_ += std::min(cycle_time / kIntervalsPerCycle, max_interval_);
  ++request_count_;
  concurrent_count_ += is_concurrent ? 1 : 0;
}

Clock::duration BatchPacer::finish_window(Clock::duration elapsed) {
  const bool is_batching = request_count_ > 0 && total_interval_ >= elapsed &&
                           concurrent_count_ >= kMinConcurrentShare * request_count_;
  const Clock::duration interval =
      is_batching ? total_interval_ / request_count_ : Clock::duration();
  *this = BatchPacer(max_interval_);
  return interval;
}

}  // namespace kestrel::http

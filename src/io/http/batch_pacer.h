// Internal to the HTTP library.
#pragma once

#include "base/types.h"

namespace kestrel::http {

// Chooses a loop's batch interval from its requests. Not thread-safe. See journal/event-loop.md.
//
// A client that sends a request whenever it gets a response loses throughput to every delay. So the
// interval is a tenth of the time between two requests of one connection. It is zero unless
// requests overlap and an interval would hold one of them, so an idle server adds no delay.
class BatchPacer {
 public:
  explicit BatchPacer(Clock::duration max_interval) : max_interval_(max_interval) {}

  // `cycle_time` has passed since the connection's previous request. `is_concurrent` tells whether
  // another request is in progress.
  void record_request(Clock::duration cycle_time, bool is_concurrent);
  // Returns the interval for the requests since the last call, which was `elapsed` ago.
  Clock::duration finish_window(Clock::duration elapsed);

 private:
  Clock::duration max_interval_;
  Clock::duration total_interval_ = {};
  std::int64_t request_count_ = 0;
  std::int64_t concurrent_count_ = 0;
};

}  // namespace kestrel::http

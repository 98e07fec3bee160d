#pragma once

#include <functional>

#include "io/rpc/event_loop.h"
#include "tools/load/workload.h"

namespace kestrel::load {

// An open-loop Poisson process over [start_time, end_time). A late arrival keeps its scheduled
// time. Use it on its loop's thread, and destroy it there or after loop.stop().
class ArrivalProcess {
 public:
  using Handler = std::function<void(Clock::time_point scheduled_time)>;

  // `rate` is per second, and may be 0.
  ArrivalProcess(rpc::EventLoop& loop, double rate, Clock::time_point start_time,
                 Clock::time_point end_time, Handler handler);

  // Runs the arrivals scheduled before `end_time`, which has passed, and cancels the rest.
  void finish_arrivals(Clock::time_point end_time);

 private:
  void advance_time();
  void schedule_timer();

  rpc::Timer timer_;
  Random random_{std::random_device()()};
  const double rate_;
  Clock::time_point next_time_;
  Clock::time_point end_time_;
  const Handler handler_;
};

}  // namespace kestrel::load

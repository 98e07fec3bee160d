#include "tools/load/arrival_process.h"

#include "tools/load/bench_options.h"

namespace kestrel::load {
namespace {

// A process that is behind schedule lets the loop read replies after this many arrivals.
constexpr int kMaxBurstSize = 256;

}  // namespace

ArrivalProcess::ArrivalProcess(rpc::EventLoop& loop, double rate, Clock::time_point start_time,
                               Clock::time_point end_time, Handler handler)
    : timer_(loop),
      rate_(rate),
      next_time_(start_time),
      end_time_(end_time),
      handler_(std::move(handler)) {
  advance_time();
  schedule_timer();
}

void ArrivalProcess::finish_arrivals(Clock::time_point end_time) {
  timer_.cancel();
  end_time_ = std::min(end_time_, end_time);
  for (; next_time_ < end_time_; advance_time()) handler_(next_time_);
}

void ArrivalProcess::advance_time() {
  next_time_ = rate_ > 0
                   ? next_time_ + convert_seconds(std::exponential_distribution(rate_)(random_))
                   : end_time_;
}

void ArrivalProcess::schedule_timer() {
  if (next_time_ >= end_time_) return;
  timer_.schedule(next_time_, [this] {
    const Clock::time_point limit = std::min(Clock::now(), end_time_);
    for (int count = 0; count < kMaxBurstSize && next_time_ < limit; ++count, advance_time()) {
      handler_(next_time_);
    }
    schedule_timer();
  });
}

}  // namespace kestrel::load

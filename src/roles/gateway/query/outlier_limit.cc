#include "roles/gateway/query/outlier_limit.h"

#include <cmath>

namespace kestrel::query {
namespace {

using namespace std::chrono_literals;

// An outlier's best hit is this much farther than the last hit of nine in ten searches.
constexpr double kOutlierDistanceFactor = 1.27;
// About 20 ordinary searches per second.
constexpr double kMinOrdinaryWork = 4e6;
constexpr double kMaxOutlierWorkShare = 0.05;
constexpr auto kDecayInterval = 10ms;
constexpr auto kIdleDuration = 60s;

}  // namespace

bool OutlierLimit::classify_search(float best_distance, float last_distance) {
  last_distance_.add_sample(last_distance);
  return best_distance > kOutlierDistanceFactor * last_distance_.value;
}

bool OutlierLimit::is_exhausted(Clock::time_point now) {
  decay_work(now);
  return ordinary_work_ > kMinOrdinaryWork && outlier_work_ > kMaxOutlierWorkShare * ordinary_work_;
}

void OutlierLimit::add_ordinary_work(double work, Clock::time_point now) {
  decay_work(now);
  ordinary_work_ += work;
}

void OutlierLimit::add_outlier_work(double work, Clock::time_point now) {
  decay_work(now);
  outlier_work_ += work;
}

bool OutlierLimit::is_idle(Clock::time_point now) const {
  return now > decayed_at_ + kIdleDuration;
}

void OutlierLimit::decay_work(Clock::time_point now) {
  if (now < decayed_at_ + kDecayInterval) return;
  const double factor = std::exp(std::chrono::duration<double>(decayed_at_ - now).count());
  ordinary_work_ *= factor;
  outlier_work_ *= factor;
  decayed_at_ = now;
}

}  // namespace kestrel::query

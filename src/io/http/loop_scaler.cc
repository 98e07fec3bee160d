#include "io/http/loop_scaler.h"

#include <algorithm>
#include <numeric>

namespace kestrel::http {
namespace {

constexpr double kMaxBusyShare = 0.7;
// A loop is deactivated if the others would stay below this share for kUnderusedWindowCount.
constexpr double kMaxMergedBusyShare = 0.55;
constexpr int kUnderusedWindowCount = 10;

}  // namespace

std::size_t LoopScaler::finish_window(std::span<const double> busy_shares) {
  const double total_share = std::reduce(busy_shares.begin(), busy_shares.end());
  const bool is_underused = total_share < kMaxMergedBusyShare * (active_count_ - 1);
  underused_window_count_ = is_underused ? underused_window_count_ + 1 : 0;
  if (std::ranges::max(busy_shares) > kMaxBusyShare) {
    active_count_ = std::min(active_count_ + 1, busy_shares.size());
    underused_window_count_ = 0;
  } else if (underused_window_count_ == kUnderusedWindowCount) {
    --active_count_;
    underused_window_count_ = 0;
  }
  return active_count_;
}

}  // namespace kestrel::http

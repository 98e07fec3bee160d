#include "io/rpc/loop_scaler.h"

#include <algorithm>
#include <numeric>

namespace kestrel::rpc {
namespace {

constexpr double kMaxBusyShare = 0.7;
// A loop is deactivated if the others would stay below this share for kUnderusedWindowCount.
constexpr double kMaxMergedBusyShare = 0.55;
constexpr int kUnderusedWindowCount = 10;
constexpr double kMinMoveGain = 0.2;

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

std::vector<std::size_t> assign_connections(std::span<const ConnectionLoad> loads,
                                            std::size_t active_count) {
  std::vector<std::size_t> order(loads.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(),
                           [&](auto index) { return loads[index].frame_count; });
  // Returns the highest total of a loop, and the assignment.
  const auto assign_in_order = [&](std::size_t kept_loop_count) {
    std::vector<std::uint64_t> totals(active_count);
    std::vector<std::size_t> targets(loads.size());
    for (const bool is_kept : {true, false}) {
      for (const std::size_t index : order) {
        if ((loads[index].loop_index < kept_loop_count) != is_kept) continue;
        targets[index] =
            is_kept ? loads[index].loop_index : std::ranges::min_element(totals) - totals.begin();
        totals[targets[index]] += loads[index].frame_count;
      }
    }
    return std::pair(std::ranges::max(totals), targets);
  };
  const auto kept = assign_in_order(active_count);
  const auto moved = assign_in_order(0);
  return moved.first < (1 - kMinMoveGain) * kept.first ? moved.second : kept.second;
}

std::vector<double> BusyMeter::measure_shares() {
  const Clock::time_point now = Clock::now();
  const std::chrono::duration<double> elapsed = now - std::exchange(measured_at_, now);
  std::vector<double> shares(loops_.size());
  for (std::size_t index = 0; index < loops_.size(); ++index) {
    const Clock::duration busy_time = loops_[index]->get_busy_time();
    shares[index] = (busy_time - std::exchange(busy_times_[index], busy_time)) / elapsed;
  }
  return shares;
}

}  // namespace kestrel::rpc

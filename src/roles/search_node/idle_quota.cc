#include "roles/search_node/idle_quota.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <fstream>
#include <string>
#include <utility>

namespace kestrel::search_node {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

// The kernel reports idle time in steps of 10 ms.
constexpr auto kWindowDuration = 100ms;
constexpr double kReservedShare = 0.15;
// The nodes of a machine see the same idle time, so each takes only a part of it per window.
constexpr double kAdjustmentGain = 0.5;
// The quota of this much time can be used at once, so an occasional search is never paused.
constexpr auto kBurstDuration = 2s;

}  // namespace

Clock::duration read_idle_time() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof(cores), &cores);
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The sum over all cores.
  double tick_count = 0;
  for (int core = 0; std::getline(file, line);) {
    double idle = 0;
    double io_wait = 0;
    if (std::sscanf(line.c_str(), "cpu%d %*f %*f %*f %lf %lf", &core, &idle, &io_wait) != 3) break;
    if (CPU_ISSET(core, &cores)) tick_count += idle + io_wait;
  }
  return std::chrono::duration_cast<Clock::duration>(Seconds(tick_count / ::sysconf(_SC_CLK_TCK)));
}

IdleQuota::IdleQuota(std::size_t core_count, IdleClock read_idle_time, Clock::time_point now)
    : max_core_count_(core_count),
      read_idle_time_(std::move(read_idle_time)),
      core_count_(max_core_count_),
      window_start_time_(now),
      window_start_idle_time_(read_idle_time_()) {}

void IdleQuota::charge_time(Clock::duration cpu_time, Clock::time_point now) {
  window_cpu_time_ += cpu_time;
  if (now - window_start_time_ >= kWindowDuration) adjust_quota(now);
  resume_time_ = std::max(resume_time_, now - kBurstDuration) +
                 std::chrono::duration_cast<Clock::duration>(cpu_time / core_count_);
}

std::size_t IdleQuota::get_thread_limit() const { return std::ceil(core_count_); }

void IdleQuota::adjust_quota(Clock::time_point now) {
  const Seconds elapsed = now - std::exchange(window_start_time_, now);
  const Clock::duration idle_time = read_idle_time_();
  const double idle_count =
      (idle_time - std::exchange(window_start_idle_time_, idle_time)) / elapsed;
  const double used_count = std::exchange(window_cpu_time_, {}) / elapsed;
  const double spare_count = idle_count - kReservedShare * max_core_count_;
  core_count_ = std::clamp(used_count + (spare_count > 0 ? kAdjustmentGain : 1) * spare_count,
                           kMinCoreCount, max_core_count_);
}

}  // namespace kestrel::search_node

#include "roles/search_node/thread_clock.h"

#include <sched.h>
#include <sys/times.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdlib>
#include <fstream>
#include <limits>
#include <utility>

namespace kestrel::search_node {
namespace {

cpu_set_t get_allowed_cores() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof(cores), &cores);
  return cores;
}

int count_cores(const cpu_set_t& cores) { return std::max(1, CPU_COUNT(&cores)); }

}  // namespace

ThreadTimes ThreadClock::read_elapsed_times() {
  std::array<char, 80> text{};
  if (!file_.ok() || ::pread(file_->get_descriptor(), text.data(), text.size() - 1, 0) <= 0)
    return {};
  char* next = text.data();
  const std::chrono::nanoseconds cpu_time(std::strtoll(next, &next, 10));
  const std::chrono::nanoseconds delay(std::strtoll(next, &next, 10));
  const ThreadTimes previous = std::exchange(totals_, {cpu_time, delay});
  return {cpu_time - previous.cpu_time, delay - previous.run_queue_delay};
}

MachineLoad IdleMeter::read_load() {
  const cpu_set_t cores = get_allowed_cores();
  std::int64_t idle_ticks = 0;
  std::int64_t nice_ticks = 0;
  std::int64_t total_ticks = 0;
  std::ifstream stream("/proc/stat");
  // The first line is the sum of all cores.
  for (std::string name; stream.ignore(std::numeric_limits<std::streamsize>::max(), '\n') >> name &&
                         name.starts_with("cpu");) {
    if (!CPU_ISSET(std::stoi(name.substr(3)), &cores)) continue;
    std::array<std::int64_t, 7> ticks{};  // User, nice, system, idle, iowait, irq and softirq.
    for (std::int64_t& tick_count : ticks) {
      stream >> tick_count;
      total_ticks += tick_count;
    }
    idle_ticks += ticks[3] + ticks[4];
    nice_ticks += ticks[1];
  }
  const double idle_time = idle_ticks - std::exchange(idle_ticks_, idle_ticks);
  const double nice_time = nice_ticks - std::exchange(nice_ticks_, nice_ticks);
  tms process_times{};
  ::times(&process_times);
  const double own_time =
      process_times.tms_utime - std::exchange(own_ticks_, process_times.tms_utime);
  const double total_time = total_ticks - std::exchange(total_ticks_, total_ticks);
  if (total_time <= 0) return {};
  return {.idle_share = idle_time / total_time,
          .low_priority_share = (nice_time - own_time) / total_time};
}

CpuShareMeter::CpuShareMeter() : core_count_(count_cores(get_allowed_cores())) {}

void CpuShareMeter::add_cpu_time(Clock::duration cpu_time, Clock::time_point now) {
  constexpr std::chrono::duration<float> kAveragingTime{0.2};
  const MutexLock lock(mutex_);
  const Clock::duration elapsed = std::max(now, updated_at_) - updated_at_;
  updated_at_ += elapsed;
  const float share =
      get_share() * std::exp(-elapsed / kAveragingTime) + cpu_time / kAveragingTime / core_count_;
  share_.store(share, std::memory_order_relaxed);
}

}  // namespace kestrel::search_node

#include "roles/search_node/thread_clock.h"

#include <sched.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <fstream>
#include <limits>
#include <utility>

namespace kestrel::search_node {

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

double IdleMeter::read_idle_share() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof(cores), &cores);
  std::int64_t idle_ticks = 0;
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
  }
  const double idle_time = idle_ticks - std::exchange(idle_ticks_, idle_ticks);
  const double total_time = total_ticks - std::exchange(total_ticks_, total_ticks);
  return total_time > 0 ? idle_time / total_time : 1;
}

}  // namespace kestrel::search_node

#include "roles/search_node/thread_clock.h"

#include <unistd.h>

#include <array>
#include <cstdlib>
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

}  // namespace kestrel::search_node

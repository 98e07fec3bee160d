#pragma once

#include <chrono>
#include <ctime>

namespace kestrel {

// Returns the CPU time that the calling thread has used. Makes a system call.
inline std::chrono::nanoseconds read_thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace kestrel

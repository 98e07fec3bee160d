#pragma once

#include <functional>
#include <thread>

#include "base/types.h"

namespace kestrel {

// Returns false if `predicate` is still false after `timeout`.
inline bool wait_until(const std::function<bool()>& predicate,
                       Clock::duration timeout = std::chrono::seconds(60)) {
  for (const Deadline deadline = make_deadline(timeout); Clock::now() < deadline;) {
    if (predicate()) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return false;
}

}  // namespace kestrel

// Retries of store requests, with exponential backoff.
#pragma once

#include <functional>
#include <thread>

#include "base/status.h"
#include "base/types.h"

namespace kestrel::store {

struct AttemptResult {
  Status status;
  Clock::duration retry_after{};  // The delay that the server asked for.
};

struct RetryClock {
  std::function<Clock::time_point()> get_time = Clock::now;
  std::function<void(Clock::duration)> sleep_for = [](Clock::duration delay) {
    std::this_thread::sleep_for(delay);
  };
};

// Repeats `send_attempt` while it returns kUnavailable: three attempts, and further ones until
// `timeout` has passed. Never retries before `retry_after`, and gives up if that is too late.
// Logs the progress of a long outage. The call is a PendingRequest of `request_kind`.
Status retry_request(Clock::duration timeout, const std::function<AttemptResult()>& send_attempt,
                     const RetryClock& clock = {}, std::string request_kind = "");

// The attempts that the calling thread has repeated. If that number rises during a successful
// write, an earlier attempt of that write may still take effect later.
std::uint64_t get_thread_retry_count();

}  // namespace kestrel::store

// Retries of store requests, with exponential backoff.
#pragma once

#include <functional>

#include "base/status.h"
#include "base/types.h"

namespace kestrel::store {

struct AttemptResult {
  Status status;
  Clock::duration retry_after{};  // The delay that the server asked for.
};

// Repeats `send_attempt` while it returns kUnavailable: three attempts, and further ones until
// `timeout` has passed. Never retries before `retry_after`, and gives up if that is too late.
// Logs the progress of a long outage.
Status retry_request(Clock::duration timeout, const std::function<AttemptResult()>& send_attempt);

}  // namespace kestrel::store

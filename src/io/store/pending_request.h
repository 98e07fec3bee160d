// The store requests of this process that have no outcome yet, because they are blocked or being
// retried. One counts as a store error only while there is no progress. Thread-safe.
#pragma once

#include <string>

#include "base/types.h"

namespace kestrel::store {

// A request that keeps failing is reported after this long without progress.
inline constexpr std::chrono::seconds kRetriedErrorTimeout{5};

// Registers one request for its lifetime.
class PendingRequest {
 public:
  // Requests with the same non-empty `kind` share their progress.
  explicit PendingRequest(std::string kind = "");
  ~PendingRequest();
  PendingRequest(const PendingRequest&) = delete;
  PendingRequest& operator=(const PendingRequest&) = delete;

  // Reports `message` whenever the start and the last progress are at least `timeout` ago.
  void set_error(std::string message, Clock::duration timeout = kRetriedErrorTimeout) const;
  void record_progress() const;
};

// Returns the message of a request whose timeout has passed at `now`, or "" if there is none.
std::string get_pending_request_error(Clock::time_point now = Clock::now());

}  // namespace kestrel::store

#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "cluster/log_client/log_state.h"

namespace kestrel::log {

// The states that starting nodes are reading in pages. Each keeps an old rule set in memory, so it
// is released after its readers' last pages, or once it is idle. Thread-safe.
class PagedStates {
 public:
  explicit PagedStates(Clock::duration idle_timeout = std::chrono::minutes(5));

  // Retains `state` if it has further pages.
  pb::StatePage export_first_page(const log_client::LogState& state);
  // Returns kUnavailable if the state was released.
  Result<log_client::LogState> find_state(LogPosition position);
  void finish_read(LogPosition position);

 private:
  struct Entry {
    log_client::LogState state;
    std::size_t reader_count = 0;
    Deadline expiry_time;
  };

  void expire_states(const std::stop_token& stop_token);

  const Clock::duration idle_timeout_;
  std::mutex mutex_;
  std::map<LogPosition, Entry> entries_;  // Guarded by mutex_.
  std::jthread expiry_thread_;
};

}  // namespace kestrel::log

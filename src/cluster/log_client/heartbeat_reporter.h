#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/progress_timer.h"
#include "cluster/log_client/log_client.h"

namespace kestrel::log_client {

inline constexpr std::chrono::milliseconds kHeartbeatInterval{500};

// Sends this process's NodeStatus to the log leader every kHeartbeatInterval.
class HeartbeatReporter {
 public:
  // Sets is_ready, applied_position, segments and metrics. The other fields are already set, and
  // may be overridden. Runs on the reporter's thread.
  using StatusFiller = std::function<void(pb::NodeStatus& status)>;

  // `client` must outlive the reporter.
  HeartbeatReporter(LogClient& client, config::NodeContext context, StatusFiller fill_status);

  // Sends the next heartbeat without delay, for example when a segment becomes ready. Thread-safe.
  void request_heartbeat();
  std::uint64_t get_incarnation() const { return incarnation_; }

 private:
  void send_heartbeats(const std::stop_token& stop_token);
  void probe_outputs(const std::stop_token& stop_token);
  pb::NodeStatus collect_status() const;

  LogClient& client_;
  const config::NodeContext context_;
  const StatusFiller fill_status_;
  const std::uint64_t incarnation_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  bool is_heartbeat_requested_ = false;  // Guarded by mutex_.
  ProgressTimer probe_timer_;
  std::atomic<const char*> probed_output_ = "";
  std::jthread probe_thread_;
  std::jthread thread_;
};

}  // namespace kestrel::log_client

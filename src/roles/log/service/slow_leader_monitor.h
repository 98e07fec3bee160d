#pragma once

#include <atomic>

#include "io/rpc/channel.h"
#include "roles/log/replica/replica.h"
#include "roles/log/service/slow_leader_detector.h"

namespace kestrel::log {

// Runs a SlowLeaderDetector on a thread that the log's load does not delay. Thread-safe.
class SlowLeaderMonitor {
 public:
  // `replica` must outlive the monitor.
  SlowLeaderMonitor(std::string name, rpc::Credentials credentials, replica::Replica& replica);
  ~SlowLeaderMonitor() { loop_.stop(); }

  bool is_steady() const { return Clock::now() < steady_until_.load(); }

 private:
  void run_tick();
  void send_ping(const replica::Member& peer);

  const std::string name_;
  const rpc::Credentials credentials_;
  replica::Replica& replica_;
  std::atomic<Deadline> steady_until_ = Deadline::min();
  rpc::EventLoop loop_;
  // Used only on the loop.
  SlowLeaderDetector detector_;
  std::map<std::string, std::unique_ptr<rpc::Channel>> channels_;
};

}  // namespace kestrel::log

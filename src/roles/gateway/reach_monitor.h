#pragma once

#include <map>

#include "base/mutex.h"
#include "io/rpc/channel.h"
#include "roles/gateway/cluster_state.h"
#include "roles/gateway/isolation_detector.h"

namespace kestrel::gateway {

// Probes every search node on a thread of its own, for an IsolationDetector and for
// ClusterState::reachability. Thread-safe.
class ReachMonitor {
 public:
  // The arguments must outlive the monitor.
  ReachMonitor(const config::NodeContext& context, log_client::LogClient& log,
               const ClusterState& cluster);
  ~ReachMonitor() { loop_->stop(); }

  bool is_isolated() const;
  // Sets reach, is_isolated and unreachable_nodes.
  void fill_status(pb::NodeStatus& status) const;

 private:
  struct Target {
    std::unique_ptr<rpc::Channel> channel;
    bool is_probing = false;
  };

  void run_tick();
  void report_change();
  void update_targets(const pb::Manifest& manifest);
  void send_probe(const std::string& name, Target& target, const pb::ProbeRequest& request);
  void request_peer_statuses();
  void handle_peer_statuses(const Result<pb::ClusterStatus>& status,
                            Clock::time_point requested_at);

  const config::NodeContext& context_;
  log_client::LogClient& log_;
  const ClusterState& cluster_;
  // The log client's callbacks share it.
  const std::shared_ptr<rpc::EventLoop> loop_ = std::make_shared<rpc::EventLoop>();

  // Used only on the loop.
  std::map<std::string, Target> targets_;
  std::uint64_t manifest_version_ = 0;
  Clock::time_point next_probe_at_;
  bool is_requesting_statuses_ = false;
  bool was_isolated_ = false;

  mutable Mutex mutex_;
  std::optional<IsolationDetector> detector_ ABSL_GUARDED_BY(mutex_);  // From the first manifest.
};

}  // namespace kestrel::gateway

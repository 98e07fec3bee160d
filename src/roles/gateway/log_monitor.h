#pragma once

#include <mutex>
#include <thread>

#include "cluster/summary/log_survey.h"
#include "roles/gateway/cluster_state.h"

namespace kestrel::gateway {

// Surveys the log's replicas while no leader confirms the gateway's state, so that status and
// metrics can give the reason without blocking. Thread-safe.
class LogMonitor {
 public:
  // The arguments must outlive the monitor.
  LogMonitor(log_client::LogClient& log, const config::ClusterConfig& config,
             const ClusterState& cluster);

  // Empty while the gateway is ready.
  summary::LogSurvey get_survey() const;

 private:
  mutable std::mutex mutex_;
  summary::LogSurvey survey_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace kestrel::gateway

// The controller's decisions, as a deterministic state machine without I/O. Not thread-safe.
//
// All progress is in the manifest: task assignments go out through it, and builders report results
// into it (manifest/tasks.h). The planner itself remembers only timers, so it can be replaced at
// any time, and its caller may lose or fail to commit any update.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "roles/controller/planner/blocked_jobs.h"
#include "roles/controller/planner/job_tracker.h"
#include "roles/controller/planner/outage_detector.h"
#include "roles/controller/planner/partition_joiner.h"
#include "roles/controller/planner/task_assigner.h"
#include "roles/controller/planner/traffic_monitor.h"

namespace kestrel::planner {

struct PlannerOptions {
  std::string controller_name;
  std::string admin_key_sha256;  // 32 bytes.
  config::Settings settings;
  std::vector<std::string> hot_node_names = {};  // Those of the cluster's configuration.
};

class Planner {
 public:
  explicit Planner(PlannerOptions options) : options_(std::move(options)) {}

  // Returns the manifest that should follow `current`, or nothing if no change is due or another
  // controller is active. `statuses` is the log leader's heartbeat table, controllers included.
  // Call it at least once a second; longer gaps do not count toward timeouts.
  std::optional<pb::Manifest> plan_next_manifest(const pb::Manifest& current,
                                                 const LogProgress& log,
                                                 std::span<const pb::NodeStatus> statuses,
                                                 TimeMs monotonic_time_ms);

  // The jobs that could not advance in the last plan. Empty on a standby.
  std::vector<std::string> list_blocked_jobs() const { return blocked_jobs_.list_messages(); }

 private:
  bool may_control(const pb::Manifest& manifest) const;
  bool is_waiting_for_first_nodes() const;
  pb::Manifest make_first_manifest(TimeMs time_ms) const;

  PlannerOptions options_;
  NodeTable nodes_;
  JobTracker job_tracker_;
  BlockedJobs blocked_jobs_;
  OutageDetector outage_detector_;
  PartitionJoiner partition_joiner_;
  TaskAssigner task_assigner_;
  TrafficMonitor traffic_monitor_;
};

}  // namespace kestrel::planner

#include "roles/controller/planner/planner.h"

#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/requests.h"
#include "roles/controller/planner/capacity.h"
#include "roles/controller/planner/eviction.h"
#include "roles/controller/planner/job_policy.h"
#include "roles/controller/planner/placement.h"
#include "roles/controller/planner/replica_unloading.h"

namespace kestrel::planner {

bool Planner::may_control(const pb::Manifest& manifest) const {
  const std::string& active = manifest.controller();
  const std::string& self = options_.controller_name;
  if (active.empty() || active == self) return true;
  const auto is_stalled = [&](const std::string& name) {
    const pb::NodeStatus* status = nodes_.find_status(name);
    return status != nullptr && !status->is_disconnected() && !status->stalled_component().empty();
  };
  // Both count as silent although they may still plan, so they would take control in turn.
  if (is_stalled(active) && is_stalled(self)) return false;
  return !nodes_.is_responsive(active) ||
         (manifest::contains_name(manifest.draining_nodes(), active) &&
          !manifest::contains_name(manifest.draining_nodes(), self));
}

// Gateways become ready with the first manifest, which should therefore have all its replicas.
bool Planner::is_waiting_for_first_nodes() const {
  return nodes_.get_observed_time_ms() < kUnresponsiveTimeoutMs &&
         std::ranges::any_of(kTiers, [&](Tier tier) {
           return nodes_.list_nodes(get_tier_name(tier), kUnresponsiveTimeoutMs).size() <
                  options_.settings.partition_replicas;
         });
}

pb::Manifest Planner::make_first_manifest(TimeMs time_ms) const {
  pb::Manifest manifest = manifest::make_initial_manifest();
  manifest.set_first_time_ms(time_ms);
  manifest.set_watermark_time_ms(time_ms);
  manifest::install_admin_key(manifest, options_.admin_key_sha256, time_ms);
  return manifest;
}

std::optional<pb::Manifest> Planner::plan_next_manifest(const pb::Manifest& current,
                                                        const LogProgress& log,
                                                        std::span<const pb::NodeStatus> statuses,
                                                        TimeMs monotonic_time_ms) {
  nodes_.update_statuses(statuses, monotonic_time_ms);
  const bool is_first = current.version() == 0;
  if (!may_control(current) || (is_first && (log.time_ms == 0 || is_waiting_for_first_nodes()))) {
    blocked_jobs_ = {};
    return std::nullopt;
  }
  pb::Manifest next = is_first ? make_first_manifest(log.time_ms) : current;
  next.set_controller(options_.controller_name);

  ClusterView view{options_.settings, nodes_, log};
  view.has_hot_outage = outage_detector_.detect_hot_outage(view, next, options_.hot_node_names);
  job_tracker_.advance_jobs(view, next);
  record_evictions(view, next);
  traffic_monitor_.update_partitions(view, next);
  update_placement(view, next);
  blocked_jobs_.cancel_jobs(view, next);
  update_unloaded_replicas(view, next);
  update_limits(view, next);
  start_jobs(view, next.watermark() != current.watermark(), blocked_jobs_, next);
  partition_joiner_.update_joins(view, next);
  task_assigner_.assign_tasks(view, next);
  manifest::erase_matching(*next.mutable_pins(),
                           [&](const pb::Pin& pin) { return pin.expires_at_ms() < log.time_ms; });

  if (next.SerializeAsString() == current.SerializeAsString()) return std::nullopt;
  return next;
}

}  // namespace kestrel::planner

#include "roles/controller/garbage_collector.h"

#include <algorithm>

#include "cluster/manifest/retention.h"
#include "cluster/summary/cluster_summary.h"

namespace kestrel::controller {

bool GarbageCollector::observe_log_replicas(const pb::ClusterStatus& cluster, LogPosition position,
                                            std::uint64_t last_id) {
  std::map<std::string, LogPosition> positions;
  bool is_any_running = false;
  for (const pb::LogMember& member : cluster.members()) {
    if (!member.is_voter() && !member.is_demoted()) continue;
    const auto found = std::ranges::find(cluster.nodes(), member.name(), &pb::NodeStatus::name);
    const pb::NodeStatus& node =
        found == cluster.nodes().end() ? pb::NodeStatus::default_instance() : *found;
    if (node.applied_position() >= position) continue;
    positions[member.name()] = node.applied_position();
    is_any_running |= !summary::is_node_silent(node);
  }
  if (positions.empty()) {
    last_retained_id_ = 0;
  } else if (is_any_running || positions != lagging_positions_) {
    // Otherwise they have stayed down since the previous call, and know no later build.
    last_retained_id_ = last_id;
  }
  lagging_positions_ = std::move(positions);
  return lagging_positions_.empty();
}

Status GarbageCollector::collect_garbage(const ManifestReader& read_manifest,
                                         Clock::time_point now) {
  ASSIGN_OR_RETURN(const auto objects, store_.list_objects(manifest::kBuildKeyPrefix));
  // Read after the listing, so that its history is the one that wrote the listed objects.
  ASSIGN_OR_RETURN(const pb::Manifest manifest, read_manifest());
  const std::set<std::uint64_t> needed_ids = manifest::list_needed_build_ids(manifest);
  std::map<std::uint64_t, Clock::time_point> release_times;
  std::vector<std::string> expired_keys;
  for (const store::ObjectInfo& object : objects) {
    const std::optional<std::uint64_t> build_id = manifest::parse_build_id(object.key);
    // An ID above last_id was allocated by a later manifest.
    if (!build_id || *build_id > manifest.last_id() || needed_ids.contains(*build_id)) continue;
    const auto release = release_times_.emplace(*build_id, now).first;
    release_times.insert(*release);
    if (now - release->second >= delay_ && *build_id > last_retained_id_)
      expired_keys.push_back(object.key);
  }
  release_times_ = std::move(release_times);
  // The store reports the outcome of its last delete in the node's status.
  std::stable_partition(expired_keys.begin(), expired_keys.end(),
                        [&](const auto& key) { return key != failed_key_; });
  Status first_error;
  for (const std::string& key : expired_keys) {
    Status status = store_.delete_object(key);
    if (status.ok()) {
      ++deleted_count_;
      continue;
    }
    failed_key_ = key;
    if (absl::IsUnavailable(status)) return status;
    first_error.Update(status);
  }
  return first_error;
}

}  // namespace kestrel::controller

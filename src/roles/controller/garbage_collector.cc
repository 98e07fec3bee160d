#include "roles/controller/garbage_collector.h"

#include <algorithm>

#include "cluster/manifest/erasure.h"
#include "cluster/manifest/retention.h"
#include "cluster/summary/cluster_summary.h"

namespace kestrel::controller {
namespace {

// Returns the highest ID of a build with a key that `manifest` names and `objects` lacks, or 0.
std::uint64_t find_last_missing_build(const pb::Manifest& manifest,
                                      const std::vector<store::ObjectInfo>& objects) {
  std::uint64_t build_id = 0;
  for (const std::string& key : manifest::list_referenced_keys(manifest)) {
    if (std::ranges::binary_search(objects, key, {}, &store::ObjectInfo::key)) continue;
    build_id = std::max(build_id, manifest::parse_build_id(key).value_or(0));
  }
  return build_id;
}

Status delete_erased_remnants(store::ObjectStore& store, const pb::ErasureProgress& progress) {
  ASSIGN_OR_RETURN(auto objects, store.list_objects(manifest::kBuildKeyPrefix));
  std::erase_if(objects, [&](const store::ObjectInfo& object) {
    return !manifest::may_hold_erased_data(progress, object.key);
  });
  if (!objects.empty()) {
    return make_error(StatusCode::kAborted, "{} objects await garbage collection, such as key={}",
                      objects.size(), objects[0].key);
  }
  ASSIGN_OR_RETURN(const auto remnants, store.list_remnants(manifest::kBuildKeyPrefix));
  for (const store::Remnant& remnant : remnants) {
    if (manifest::may_hold_erased_data(progress, remnant.key))
      RETURN_IF_ERROR(store.delete_remnant(remnant));
  }
  return {};
}

}  // namespace

pb::ErasureReport purge_erased_builds(store::ObjectStore& store,
                                      const pb::ErasureProgress& progress) {
  const Status status = delete_erased_remnants(store, progress);
  pb::ErasureReport report;
  report.set_position(status.ok() ? progress.purged_position() : 0);
  report.set_remaining(get_message(status));
  return report;
}

void GarbageCollector::observe_log_replicas(const pb::ClusterStatus& cluster, LogPosition position,
                                            std::uint64_t last_id) {
  std::map<std::string, LogReplica> replicas;
  for (const pb::LogMember& member : cluster.members()) {
    if (!member.is_voter() && !member.is_demoted()) continue;
    const auto found = std::ranges::find(cluster.nodes(), member.name(), &pb::NodeStatus::name);
    const pb::NodeStatus& node =
        found == cluster.nodes().end() ? pb::NodeStatus::default_instance() : *found;
    const LogReplica current{node.applied_position(), summary::is_node_silent(node), last_id};
    const LogReplica& previous = log_replicas_[member.name()];
    const bool has_stayed_down = previous.is_silent && current.is_silent &&
                                 previous.reported_position == current.reported_position;
    replicas[member.name()] = has_stayed_down ? previous : current;
  }
  log_replicas_ = std::move(replicas);
  manifest_position_ = position;
  // A forced recovery can lower the position.
  for (auto& [build_id, release] : releases_)
    release.position = std::min(release.position, position);
}

bool GarbageCollector::is_needed_by_log_replica(std::uint64_t build_id,
                                                const Release& release) const {
  return std::ranges::any_of(log_replicas_, [&](const auto& entry) {
    const LogReplica& replica = entry.second;
    return build_id <= replica.last_known_id && replica.reported_position < release.position;
  });
}

Status GarbageCollector::collect_garbage(const ManifestReader& read_manifest,
                                         Clock::time_point now) {
  ASSIGN_OR_RETURN(const auto objects, store_.list_objects(manifest::kBuildKeyPrefix));
  // Read after the listing, so that its history is the one that wrote the listed objects.
  ASSIGN_OR_RETURN(const pb::Manifest manifest, read_manifest());
  const std::set<std::uint64_t> needed_ids = manifest::list_needed_build_ids(manifest);
  // An outdated copy of the store lacks builds, and their inputs may hold the only copy of rows.
  const std::uint64_t missing_build_id = find_last_missing_build(manifest, objects);
  std::map<std::uint64_t, Release> releases;
  std::vector<std::string> expired_keys;
  for (const store::ObjectInfo& object : objects) {
    const std::optional<std::uint64_t> build_id = manifest::parse_build_id(object.key);
    // An ID above last_id was allocated by a later manifest.
    if (!build_id || *build_id > manifest.last_id() || needed_ids.contains(*build_id)) continue;
    const Release& release =
        releases_.try_emplace(*build_id, Release{now, manifest_position_}).first->second;
    releases.emplace(*build_id, release);
    const bool is_due = now - release.time >= delay_ ||
                        manifest::may_hold_erased_data(manifest.erasure(), *build_id);
    if (is_due && *build_id > missing_build_id && !is_needed_by_log_replica(*build_id, release))
      expired_keys.push_back(object.key);
  }
  releases_ = std::move(releases);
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

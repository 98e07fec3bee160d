#include "roles/controller/garbage_collector.h"

#include <algorithm>

#include "cluster/manifest/retention.h"

namespace kestrel::controller {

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
    if (now - release->second >= delay_) expired_keys.push_back(object.key);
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

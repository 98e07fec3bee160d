#include "roles/controller/garbage_collector.h"

#include "cluster/manifest/retention.h"

namespace kestrel::controller {

Result<std::uint64_t> GarbageCollector::collect_garbage(const pb::Manifest& manifest,
                                                        Clock::time_point now) {
  ASSIGN_OR_RETURN(const auto objects, store_.list_objects(manifest::kBuildKeyPrefix));
  const std::set<std::uint64_t> needed_ids = manifest::list_needed_build_ids(manifest);
  std::map<std::uint64_t, Clock::time_point> release_times;
  std::uint64_t deleted_count = 0;
  for (const store::ObjectInfo& object : objects) {
    const std::optional<std::uint64_t> build_id = manifest::parse_build_id(object.key);
    // An ID above last_id was allocated by a later manifest.
    if (!build_id || *build_id > manifest.last_id() || needed_ids.contains(*build_id)) continue;
    const auto release = release_times_.emplace(*build_id, now).first;
    release_times.insert(*release);
    if (now - release->second < delay_) continue;
    RETURN_IF_ERROR(store_.delete_object(object.key));
    ++deleted_count;
  }
  release_times_ = std::move(release_times);
  return deleted_count;
}

}  // namespace kestrel::controller

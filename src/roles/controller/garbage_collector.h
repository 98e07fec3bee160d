// Deletes the objects of builds that no manifest needs any more. Not thread-safe.
#pragma once

#include <functional>
#include <map>

#include "base/types.h"
#include "cluster/proto/log.pb.h"
#include "cluster/proto/manifest.pb.h"
#include "io/store/object_store.h"

namespace kestrel::controller {

// Reports on the objects under builds/ that may hold erased data. Once collect_garbage has deleted
// them all, deletes their remnants. `progress` must have been committed before the call.
pb::ErasureReport purge_erased_builds(store::ObjectStore& store,
                                      const pb::ErasureProgress& progress);

class GarbageCollector {
 public:
  // `delay` lets downloads that began under an older manifest finish. An erasure does not wait for
  // it. `store` must outlive this.
  GarbageCollector(store::ObjectStore& store, Clock::duration delay)
      : store_(store), delay_(delay) {}

  // Returns a manifest that was the latest at some time during the call. A cached one may belong to
  // a history that a forced recovery has discarded.
  using ManifestReader = std::function<Result<pb::Manifest>()>;

  // Keeps the builds before one that the manifest names and the store lacks.
  // Continues after an object that cannot be deleted, and then returns the first error.
  Status collect_garbage(const ManifestReader& read_manifest, Clock::time_point now);
  std::uint64_t get_deleted_count() const { return deleted_count_; }

  // A forced recovery may return to the manifest of any log replica, whose files must then exist.
  // A build is therefore kept while a replica may know it, but has not applied its release.
  // Call this with the `position` and `last_id` of each manifest that collect_garbage reads.
  // `cluster` must be read before that manifest, so that a silent replica knows no later one.
  void observe_log_replicas(const pb::ClusterStatus& cluster, LogPosition position,
                            std::uint64_t last_id);

 private:
  // When a build was first seen to be unneeded.
  struct Release {
    Clock::time_point time;
    LogPosition position = 0;
  };
  struct LogReplica {
    LogPosition reported_position = 0;
    bool is_silent = false;
    std::uint64_t last_known_id = 0;  // An upper bound.
  };

  bool is_needed_by_log_replica(std::uint64_t build_id, const Release& release) const;

  store::ObjectStore& store_;
  const Clock::duration delay_;
  std::uint64_t deleted_count_ = 0;
  std::string failed_key_;  // Of the last delete that failed.
  std::map<std::uint64_t, Release> releases_;
  std::map<std::string, LogReplica> log_replicas_;
  LogPosition manifest_position_ = 0;
};

}  // namespace kestrel::controller

// Deletes the objects of builds that no manifest needs any more. Not thread-safe.
#pragma once

#include <functional>
#include <map>

#include "cluster/proto/manifest.pb.h"
#include "io/store/object_store.h"

namespace kestrel::controller {

class GarbageCollector {
 public:
  // `delay` lets downloads that began under an older manifest finish. `store` must outlive this.
  GarbageCollector(store::ObjectStore& store, Clock::duration delay)
      : store_(store), delay_(delay) {}

  // Returns a manifest that was the latest at some time during the call. A cached one may belong to
  // a history that a forced recovery has discarded.
  using ManifestReader = std::function<Result<pb::Manifest>()>;

  // Continues after an object that cannot be deleted, and then returns the first error.
  Status collect_garbage(const ManifestReader& read_manifest, Clock::time_point now);
  std::uint64_t get_deleted_count() const { return deleted_count_; }

 private:
  store::ObjectStore& store_;
  const Clock::duration delay_;
  std::uint64_t deleted_count_ = 0;
  std::string failed_key_;  // Of the last delete that failed.
  // When each build was first seen to be unneeded.
  std::map<std::uint64_t, Clock::time_point> release_times_;
};

}  // namespace kestrel::controller

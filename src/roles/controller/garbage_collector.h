// Deletes the objects of builds that no manifest needs any more. Not thread-safe.
#pragma once

#include <map>

#include "cluster/proto/manifest.pb.h"
#include "io/store/object_store.h"

namespace kestrel::controller {

class GarbageCollector {
 public:
  // `delay` lets downloads that began under an older manifest finish. `store` must outlive this.
  GarbageCollector(store::ObjectStore& store, Clock::duration delay)
      : store_(store), delay_(delay) {}

  // Returns the number of deleted objects. `manifest` must be committed, and may be stale.
  Result<std::uint64_t> collect_garbage(const pb::Manifest& manifest, Clock::time_point now);

 private:
  store::ObjectStore& store_;
  const Clock::duration delay_;
  // When each build was first seen to be unneeded.
  std::map<std::uint64_t, Clock::time_point> release_times_;
};

}  // namespace kestrel::controller

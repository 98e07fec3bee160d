#pragma once

#include <map>

#include "base/mutex.h"
#include "base/status.h"
#include "cluster/proto/node_status.pb.h"
#include "roles/log/deferred_rules.h"

namespace kestrel::log {

// Keeps the visibility rules, which every gateway and search node holds, within a share of the
// smallest one's memory. Only the leader checks this, before it proposes a write. Thread-safe.
class RuleBudget {
 public:
  void record_heartbeat(const pb::NodeStatus& node, Clock::time_point now);

  // Returns the bytes that `changes` may add to `rules`, which the caller must pass to
  // finish_write. Returns kResourceExhausted if they do not fit, or kUnavailable if only
  // reservations exclude them.
  Result<std::uint64_t> reserve_bytes(const DeferredRules& rules,
                                      const pb::VisibilityChanges& changes, Clock::time_point now);
  // The bytes stay reserved until the applied rules reach `position`.
  void finish_write(std::uint64_t byte_count, LogPosition position);

 private:
  struct NodeLimit {
    std::uint64_t byte_count;
    std::uint64_t small_write_bytes;  // The limit that applies to small writes.
    Clock::time_point reported_at;
  };

  Mutex mutex_;
  std::map<std::string, NodeLimit> limits_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t reserved_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::map<LogPosition, std::uint64_t> finished_bytes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace kestrel::log

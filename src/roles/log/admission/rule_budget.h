#pragma once

#include <array>
#include <map>

#include "base/mutex.h"
#include "base/status.h"
#include "cluster/proto/node_status.pb.h"
#include "roles/log/state/deferred_rules.h"

namespace kestrel::log {

// Keeps the visibility rules, which every gateway and search node holds, within a share of the
// smallest one's memory. Only the leader checks this, before it proposes a write. Thread-safe.
class RuleBudget {
 public:
  // Each class has at least the limit of the one before it.
  enum WriteClass {
    kBulk,
    kSmall,        // Adds at most 500 buyers and regions.
    kRestriction,  // Is small, and approves nobody.
    kSuspension,   // Adds only suspended merchants. It has no limit.
    kWriteClassCount,
  };

  struct Reservation {
    std::uint64_t byte_count = 0;  // An upper bound of the growth.
    WriteClass write_class = kBulk;
  };

  static Reservation estimate_growth(const DeferredRules& rules,
                                     const pb::VisibilityChanges& changes);
  // Returns the exact growth in bytes, at the cost of applying `changes`.
  static std::int64_t compute_growth(const DeferredRules& rules,
                                     const pb::VisibilityChanges& changes);

  void record_heartbeat(const pb::NodeStatus& node, const DeferredRules& rules,
                        Clock::time_point now);
  // Until a new leader's first heartbeats are due, assumes the least memory for silent members.
  void expect_heartbeats(const pb::Manifest& manifest, Clock::time_point term_started_at,
                         Clock::time_point now);

  // After a success, the caller must call finish_write. Returns kResourceExhausted if the write
  // does not fit, or kUnavailable if only reservations or missing heartbeats exclude it.
  // `growth_bytes` is reservation.byte_count, or a result of compute_growth.
  Status reserve_bytes(const DeferredRules& rules, const Reservation& reservation,
                       std::int64_t growth_bytes, Clock::time_point now);
  // The bytes stay reserved until the applied rules reach `position`.
  void finish_write(const Reservation& reservation, LogPosition position);

 private:
  struct NodeLimit {
    std::array<std::uint64_t, kWriteClassCount> byte_counts;
    Clock::time_point expires_at;
    bool is_reported = true;
  };

  Status check_limits(std::uint64_t rule_bytes, WriteClass write_class, std::int64_t growth_bytes)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  std::map<std::string, NodeLimit> limits_ ABSL_GUARDED_BY(mutex_);
  std::array<std::uint64_t, kWriteClassCount> reserved_bytes_ ABSL_GUARDED_BY(mutex_) = {};
  std::multimap<LogPosition, Reservation> finished_writes_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace kestrel::log

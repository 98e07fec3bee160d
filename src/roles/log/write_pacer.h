#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "cluster/proto/record.pb.h"
#include "roles/log/apply_backlog.h"

namespace kestrel::log {

// What happens to a write while search nodes have no capacity for it.
enum class LagPolicy {
  kAdmit,   // Manifest updates, and writes of a few items other than uploads.
  kDelay,   // Other removals wait for capacity, but only for a limited time.
  kRefuse,  // Uploads, relistings and bulk edits of rules wait too, and are then refused.
};

struct WriteCost {
  std::uint64_t work = 0;  // In the units of ApplyBacklog.
  LagPolicy lag_policy = LagPolicy::kAdmit;
  bool is_upload = false;
};

WriteCost estimate_cost(const pb::Write& write);

// Admits writes no faster than the search nodes apply them, the smallest first, so that a burst
// neither costs searches a tier nor delays other clients' removals. Thread-safe. Callbacks run
// outside its lock, on the thread of the call that decides.
class WritePacer {
 public:
  using Decision = std::function<void(bool is_admitted)>;

  // The caller of an admitted write must report it to finish_write.
  void submit_write(WriteCost cost, Decision decide, Clock::time_point now);
  // `position` is the log's after the write, whatever its outcome.
  void finish_write(WriteCost cost, LogPosition position, Clock::time_point now);
  void record_heartbeat(const pb::NodeStatus& status, Clock::time_point now);
  // Decides the waiting writes that have capacity or are overdue. Call it periodically.
  void decide_waiting_writes(Clock::time_point now);
  bool has_waiting_writes() const;

 private:
  struct WaitingWrite {
    WriteCost cost;
    Deadline deadline;
    Decision decide;
  };

  mutable std::mutex mutex_;  // Guards the fields below.
  ApplyBacklog backlog_;
  std::multimap<std::uint64_t, WaitingWrite> waiting_writes_;  // By work, then by arrival.
  std::uint64_t waiting_work_ = 0;
};

}  // namespace kestrel::log

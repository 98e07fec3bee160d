#pragma once

#include <array>
#include <functional>
#include <map>
#include <mutex>

#include "cluster/proto/record.pb.h"
#include "roles/log/apply_backlog.h"
#include "roles/log/recent_relistings.h"

namespace kestrel::log {

struct WriteCost {
  // In the units of ApplyBacklog, and at most its kMinWindow, so that no write uses the capacity
  // of a higher priority. A write without work never waits.
  std::uint64_t work = 0;
  Priority priority = Priority::kHigh;
  bool is_upload = false;
  // A relisting of a recently relisted product. Its cost in rows is unknown until nodes apply it.
  bool is_toggle = false;
  // Rule changes have a backlog of their own too, because gateways also apply them, and because
  // cheap writes of other kinds would widen their window.
  std::uint64_t rule_work = 0;
  Priority rule_priority = Priority::kHigh;
};

// Admits writes no faster than the nodes apply them, the smallest first, so that a burst neither
// costs searches a tier nor delays other clients' removals. A write that finds no capacity waits
// for a limited time and is then refused. Thread-safe. Callbacks run outside its lock, on the
// thread of the call that decides.
class WritePacer {
 public:
  using Decision = std::function<void(bool is_admitted)>;

  static constexpr std::size_t kMaxUnappliedToggleCount = 4;

  // Call it once for each write, because it remembers relisted products.
  WriteCost estimate_cost(const pb::Write& write, Clock::time_point now);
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
    Clock::time_point submitted_at;
    Decision decide;
  };

  // The next two methods require mutex_.
  bool has_capacity(const WriteCost& cost, Clock::time_point now) const;
  void record_admission(const WriteCost& cost);

  mutable std::mutex mutex_;  // Guards the fields below.
  ApplyBacklog backlog_;
  ApplyBacklog rule_backlog_;
  RecentRelistings relistings_;
  // The total work of backlog_ after each of the last toggles, oldest first.
  std::array<std::uint64_t, kMaxUnappliedToggleCount> toggle_totals_{};
  std::multimap<std::uint64_t, WaitingWrite> waiting_writes_;  // By size, then by arrival.
  std::array<std::uint64_t, 2> waiting_charges_{};  // Of low priority, and of the others.
};

}  // namespace kestrel::log

#pragma once

#include <array>
#include <functional>
#include <map>
#include <mutex>

#include "cluster/proto/record.pb.h"
#include "roles/log/admission/apply_backlog.h"
#include "roles/log/admission/change_tracker.h"
#include "roles/log/admission/toggle_tracker.h"
#include "roles/log/admission/upload_shares.h"

namespace kestrel::log {

struct WriteCost {
  // In the units of ApplyBacklog, and at most its kMinWindow, so that no write uses the capacity
  // of a higher priority. A write without work never waits.
  std::uint64_t work = 0;
  Priority priority = Priority::kHigh;
  bool is_upload = false;
  // Rule changes have a backlog of their own too, because gateways also apply them, and because
  // cheap writes of other kinds would widen their window.
  std::uint64_t rule_work = 0;
  Priority rule_priority = Priority::kHigh;
  // Their cost in rows is unknown until nodes apply them. See ToggleTracker.
  std::shared_ptr<const pb::IdList> relisted_products = nullptr;
  std::shared_ptr<const pb::IdList> delisted_products = nullptr;
  std::shared_ptr<const std::vector<ProductId>> changed_product_ids =
      nullptr;  // See ChangeTracker.
};

WriteCost estimate_write_cost(const pb::Write& write);

// Removes the segments that `manifest` does not serve. A lagging node still reports replaced ones,
// and would count as their only replica.
pb::NodeStatus remove_unserved_segments(pb::NodeStatus status, const pb::Manifest& manifest);

// Admits writes no faster than the nodes apply them, the smallest first, so that a burst neither
// costs searches a tier nor delays other clients' removals. A write that finds no capacity waits
// for a limited time and is then refused. While that happens, the newest of equal writes goes
// first, because the clients of the oldest may have timed out. Thread-safe. Callbacks run outside
// its lock, on the thread of the call that decides.
class WritePacer {
 public:
  using Decision = std::function<void(bool is_admitted)>;

  // Call it once for each write, first. Raises the priority of a light key's upload. Returns false
  // if the write must be refused: a heavy key's large uploads leave the last rows of the hot tier
  // to the other keys. `uploaded_image_count` is that of the log.
  bool prioritize_write(WriteCost& cost, std::uint64_t key_owner, const pb::Manifest& manifest,
                        std::uint64_t uploaded_image_count, Clock::time_point now);
  // Returns false if the write would have to wait. The caller of an admitted write must report it
  // to finish_write.
  bool try_admit_write(const WriteCost& cost, Clock::time_point now);
  // The same, but lets the write wait.
  void submit_write(const WriteCost& cost, Decision decide, Clock::time_point now);
  // `position` is the log's after the write, whatever its outcome.
  void finish_write(const WriteCost& cost, LogPosition position, Clock::time_point now);
  void record_heartbeat(const pb::NodeStatus& status, Clock::time_point now);
  // Decides the waiting writes that have capacity or are overdue. Call it periodically.
  void decide_waiting_writes(Clock::time_point now);
  bool has_waiting_writes() const;

 private:
  struct WaitingWrite {
    WriteCost cost;
    Clock::time_point submitted_at;
    Decision decide;
    std::optional<std::uint64_t> awaited_work = std::nullopt;  // If it was last found a toggle.
  };

  // The next five methods require mutex_.
  bool is_overloaded(const WriteCost& cost, Clock::time_point now) const;
  // Returns the priority that applies after waiting for `wait_duration`.
  Priority get_priority(const WriteCost& cost, Clock::duration wait_duration,
                        Clock::time_point now) const;
  bool has_capacity(const WriteCost& cost, Priority priority, Clock::time_point now) const;
  // Returns the awaited work if the write is a toggle, or a repeated change of attributes, that
  // must wait.
  std::optional<std::uint64_t> check_toggle(const WriteCost& cost, Clock::time_point now);
  void record_admission(const WriteCost& cost);

  mutable std::mutex mutex_;  // Guards the fields below.
  ApplyBacklog backlog_;
  ApplyBacklog rule_backlog_;
  ToggleTracker toggles_;
  ChangeTracker changes_;
  UploadShares upload_shares_;
  std::multimap<std::uint64_t, WaitingWrite> waiting_writes_;  // By size.
  // Until then, small relistings have low priority, because a larger removal found no capacity.
  Deadline relistings_yield_until_;
  // Of low priority, of light uploads, and of the others.
  std::array<std::uint64_t, 3> waiting_charges_{};
  std::array<Clock::time_point, 3> last_refusal_times_{};
};

}  // namespace kestrel::log

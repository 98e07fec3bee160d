// The read path of one gateway event loop, as a state machine free of I/O and clocks: equal inputs
// and seed give equal outputs. Not thread-safe.
//
// Invariants: a read pins one manifest version and one read position that the gateway has applied;
// a result is delivered only if that position is fresh at delivery; coverage claims only what
// responses confirmed; a read ends before its timeout if advance_clock() is called on time.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <memory_resource>

#include "roles/gateway/query/freshness.h"
#include "roles/gateway/query/read_plan.h"
#include "roles/gateway/query/tier_contention.h"

namespace kestrel::query {

using AttemptId = std::uint64_t;

// Implemented by the driver, which answers each call exactly once, never from inside it, with
// handle_read_response() or handle_probe_response(). A lost message is answered with an error.
class Transport {
 public:
  virtual ~Transport() = default;
  virtual void send_read(const NodeEndpoint& node, AttemptId attempt_id,
                         const pb::ReadRequest& request) = 0;
  virtual void send_probe(const NodeEndpoint& node) = 0;
  // Needs no answer, and only saves work.
  virtual void send_cancel(const NodeEndpoint& /*node*/, const pb::CancelReadRequest& /*request*/) {
  }
  // Needs no answer. The network may have recovered, so a pending connection should not back off.
  virtual void restart_connecting(const NodeEndpoint& /*node*/) {}
};

class ReadCoordinator {
 public:
  // `local_names` are those of the nodes on the gateway's machine, and `zone` is its node.zone.
  ReadCoordinator(Transport& transport, std::uint64_t seed,
                  std::vector<std::string> local_names = {}, std::string zone = {});

  // The topology must reflect every record in the history whenever another method is called.
  void set_topology(std::shared_ptr<const Topology> topology);
  // Returns null before set_topology().
  const Topology* get_topology() const { return view_ ? view_->topology.get() : nullptr; }
  // The driver adds the bootstrap position and each record that the gateway applies.
  PositionHistory& get_history() { return history_; }
  // The driver adds each confirmation of the commit position.
  FreshnessTracker& get_freshness() { return freshness_; }
  // Whether the gateway's applied position is fresh.
  bool is_ready(const Instant& now) const;
  // True until the first probes, which open the connections, finish or have run for a second. They
  // are repeated when a stale gateway becomes ready again.
  bool is_connecting(Clock::time_point now) const;

  // False while the client overloads the hot tier. The driver then delays or refuses new reads. If
  // it overloads the cold tier, the reads beyond its limit wait, and then answer without that tier.
  // While the tiers contend for cores, either limit makes it false.
  bool can_start_read(ClientId client_id, Clock::time_point now) const;
  // Runs `callback` exactly once, possibly inside this call, unless the read is cancelled. The
  // callback may start reads. Returns nothing if the read has already finished.
  std::optional<ReadId> start_read(ReadSpec spec, ReadCallback callback, const Instant& now);
  // Requires an unfinished read. Drops its callback and stops its work on the nodes.
  void cancel_read(ReadId read_id, Clock::time_point now);
  void handle_read_response(AttemptId attempt_id, const Result<pb::ReadResponse>& response,
                            const Instant& now);
  // `node_id` is NodeEndpoint::id.
  void handle_probe_response(std::size_t node_id, const Result<pb::ProbeResponse>& response,
                             const Instant& now);
  void advance_clock(const Instant& now);
  // When advance_clock() is next due. Any other call may make it earlier.
  Deadline get_next_wakeup() const;

 private:
  struct Read {
    ReadSpec spec;
    ReadCallback callback;
    // The answer if a deepened search finds no time. None of its ranges is covered.
    std::optional<ReadResult> shallow_result;
    Deadline expiry_check_at = Deadline::max();
    std::optional<ReadPlan> plan;  // Absent while the gateway has not applied min_position.
    std::uint32_t plan_count = 0;
    Deadline wakeup;
    PerTier<bool> is_admitted = {};   // Whether it may send attempts to the tier.
    PerTier<bool> is_suspended = {};  // It has given up its slot, and takes one again unchecked.
    // Set while it counts toward the tier's concurrency limit.
    PerTier<std::optional<Deadline>> slot_deadlines;
    std::optional<Deadline> slot_wait_deadline;  // Set while it waits for a cold slot.
    absl::InlinedVector<AttemptId, 4> attempt_ids;
    std::vector<AttemptProfile> profile;  // Of all plans.
  };
  using ReadMap = std::pmr::map<ReadId, Read>;

  struct PendingAttempt {
    ReadId read_id;
    ClientId client_id;
    std::uint32_t plan_count;
    Tier tier;
    std::size_t attempt_index;
    NodeHealth* node;
    HedgeDelay* hedge_delay;
    Clock::time_point sent_at;
    Deadline deadline;  // The node stops by then.
    std::uint64_t work_allowance;
    std::size_t profile_index;
  };

  // Returns true, after cutting `plan` off, if its read position is about to become stale.
  bool check_plan_expiry(Read& read, ReadPlan& plan, const Instant& now) const;
  void advance_read(ReadMap::iterator entry, const Instant& now);
  // Leaves the plan absent if the read must wait.
  Status plan_read(Read& read, const Instant& now);
  // Takes a slot in each tier that has started, waits for one, or sheds the tier. Releases used
  // slots.
  void update_slots(ReadId read_id, Read& read, ReadPlan& plan, Clock::time_point now);
  // Also ends a wait for the slot.
  void release_slot(ReadId read_id, Read& read, Tier tier, Clock::time_point now);
  void wake_waiting_read(ConcurrencyLimit& limit, Clock::time_point now);
  void send_attempts(ReadId read_id, Read& read, ReadPlan& plan, Clock::time_point now);
  // Releases the plan's slots and cancels its outstanding attempts.
  void drop_plan(ReadId read_id, Read& read, Clock::time_point now);
  bool should_replan(const Read& read, const Coverage& coverage, bool is_topology_outdated,
                     bool is_expiring, const Instant& now) const;
  void finish_read(ReadMap::iterator entry, Result<ReadResult> result, Clock::time_point now);
  void schedule_read(ReadMap::iterator entry, Deadline wakeup);
  void track_readiness(const Instant& now);
  void send_probes(Clock::time_point now);

  Transport& transport_;
  const std::vector<std::string> local_names_;
  const std::string zone_;
  FreshnessTracker freshness_;
  PositionHistory history_;
  std::deque<NodeHealth> nodes_;  // Indexed by NodeEndpoint::id.
  std::shared_ptr<const ClusterView> view_;
  PerTier<TierPolicy> policies_;
  TierContention contention_;
  // A Read is too large for malloc's per-thread cache.
  std::pmr::unsynchronized_pool_resource read_memory_{
      {.largest_required_pool_block = 2 * sizeof(Read)}};
  // The driver bounds it: a gateway has one read per client connection.
  ReadMap reads_{&read_memory_};
  absl::btree_set<std::pair<Deadline, ReadId>> wakeups_;
  absl::flat_hash_map<AttemptId, PendingAttempt> pending_attempts_;
  const std::uint64_t seed_;
  std::uint64_t next_id_ = 1;
  Deadline connecting_until_ = Deadline::max();
  bool has_been_stale_ = false;  // Since the probes of connecting_until_.
  bool has_recovered_ = false;   // Those probes followed a stale period.
  Deadline next_probe_at_;
};

}  // namespace kestrel::query

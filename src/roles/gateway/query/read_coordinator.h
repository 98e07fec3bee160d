// The read path of one gateway event loop, as a state machine free of I/O and clocks: equal inputs
// and seed give equal outputs. Not thread-safe.
//
// Invariants: a read pins one manifest version and one read position that the gateway has applied;
// a result is delivered only if that position is fresh at delivery; coverage claims only what
// responses confirmed; a read ends before its timeout if advance_clock() is called on time.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "roles/gateway/query/freshness.h"
#include "roles/gateway/query/read_plan.h"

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
};

class ReadCoordinator {
 public:
  ReadCoordinator(Transport& transport, std::uint64_t seed);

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
  // True until the first probes, which open the connections, finish or have run for a second.
  bool is_connecting(Clock::time_point now) const;

  // Runs `callback` exactly once, possibly inside this call. The callback may start reads.
  void start_read(ReadSpec spec, ReadCallback callback, const Instant& now);
  void handle_read_response(AttemptId attempt_id, const Result<pb::ReadResponse>& response,
                            const Instant& now);
  // `node_id` is NodeEndpoint::id.
  void handle_probe_response(std::size_t node_id, const Result<pb::ProbeResponse>& response,
                             const Instant& now);
  void advance_clock(const Instant& now);
  // When advance_clock() is next due. Any other call may make it earlier.
  Deadline get_next_wakeup() const { return next_wakeup_; }

 private:
  struct Read {
    ReadSpec spec;
    ReadCallback callback;
    std::optional<ReadPlan> plan;  // Absent while the gateway has not applied min_position.
    std::uint32_t plan_count = 0;
    Deadline wakeup;
  };
  using ReadMap = std::map<std::uint64_t, Read>;

  struct PendingAttempt {
    std::uint64_t read_id;
    std::uint32_t plan_count;
    Tier tier;
    std::size_t attempt_index;
    NodeHealth* node;
    HedgeDelay* hedge_delay;
    Clock::time_point sent_at;
  };

  void advance_read(ReadMap::iterator entry, const Instant& now);
  // Leaves the plan absent if the read must wait.
  Status plan_read(Read& read, const Instant& now);
  void send_attempts(std::uint64_t read_id, Read& read, ReadPlan& plan, Clock::time_point now);
  bool should_replan(const Read& read, const Coverage& coverage, bool is_topology_outdated,
                     const Instant& now) const;
  void finish_read(ReadMap::iterator entry, Result<ReadResult> result);
  void schedule_read(Read& read, Deadline wakeup);
  void send_probes(Clock::time_point now);

  Transport& transport_;
  FreshnessTracker freshness_;
  PositionHistory history_;
  std::deque<NodeHealth> nodes_;  // Indexed by NodeEndpoint::id.
  std::shared_ptr<const ClusterView> view_;
  PerTier<TierPolicy> policies_;
  ReadMap reads_;  // The driver bounds it: a gateway has one read per client connection.
  absl::flat_hash_map<AttemptId, PendingAttempt> pending_attempts_;
  std::uint64_t next_id_ = 1;
  Deadline connecting_until_ = Deadline::max();
  Deadline next_probe_at_;
  Deadline next_wakeup_;
};

}  // namespace kestrel::query

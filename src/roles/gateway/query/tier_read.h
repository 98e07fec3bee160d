#pragma once

#include <absl/container/inlined_vector.h>

#include <random>

#include "roles/gateway/query/concurrency_limit.h"
#include "roles/gateway/query/hedging.h"
#include "roles/gateway/query/node_health.h"
#include "roles/gateway/query/search_budget.h"

namespace kestrel::query {

// The state that one event loop's reads of a tier share. Tiers share nothing, so a failing cold
// tier cannot spend the hot tier's budget.
struct TierPolicy {
  AttemptBudget budget;
  HedgeDelay routed_delay;     // Searches of the nearest partitions.
  HedgeDelay broadcast_delay;  // Reads of every partition.
  absl::flat_hash_map<ClientId, ConcurrencyLimit> concurrency_limits;
  WorkPolicy work;
  std::minstd_rand random;
};

// One request to one node.
struct Attempt {
  NodeHealth* node;
  AttemptKind kind;
  HedgeDelay* hedge_delay;
  absl::InlinedVector<std::uint32_t, 8> target_indexes;  // Ascending.
  // The other targets are optional: the node holds them too, and prunes those beyond its bound.
  std::uint32_t needed_count = 0;
  std::uint64_t work_allowance = 0;
  Deadline hedge_at = Deadline::max();
  Clock::time_point sent_at;
  bool is_trial = false;     // See SearchBudget::needs_trial().
  Deadline latest_hedge_at;  // Even if the node answers other attempts.

  std::span<const std::uint32_t> get_needed_indexes() const {
    return {target_indexes.data(), needed_count};
  }
};

// The part of a read that goes to one tier: the partitions that it needs, and at most two attempts
// for each. Free of I/O. Borrows every constructor argument.
//
// A search first asks one node for the query's own partition, and then the nodes of the partitions
// within the bound of the hits. Every request carries the hits so far. A failure can only weaken
// that bound, so it never removes a needed partition. See journal/seeded-search.md.
class TierRead {
 public:
  // Partitions that have not answered by `cutoff` are not covered. The read position will be at
  // least `min_position`.
  TierRead(Tier tier, const ReadSpec& spec, const Topology& topology,
           std::span<NodeHealth* const> nodes, TierPolicy& policy, Findings& findings,
           LogPosition min_position, Deadline cutoff);

  // Returns the highest position that no node of a probable partition is expected to wait for.
  LogPosition estimate_position(const PositionHistory& history, Clock::time_point now) const;

  // Plans the first attempts. With `may_await_bound`, a search whose own hits would need many more
  // partitions stops until resume_search().
  void start_read(bool may_await_bound, Clock::time_point now);
  bool is_awaiting_bound() const { return is_awaiting_bound_; }
  void resume_search(Clock::time_point now);
  // Makes the partitions needed that the ID directory excluded.
  void add_remaining_partitions(Clock::time_point now);

  bool has_unsent_attempt() const { return !is_finished() && sent_count_ < attempts_.size(); }
  // Marks the next attempt as sent, writes its targets, timeout, allowance and seeds to
  // `request`, and returns its index.
  std::size_t take_attempt(pb::ReadRequest& request, Clock::time_point now);
  const Attempt& get_attempt(std::size_t index) const { return attempts_[index]; }

  // `response` is null after a transport error.
  void handle_response(std::size_t attempt_index, const pb::ReadResponse* response,
                       Clock::time_point now);
  // Ends the read of this tier before it has sent anything.
  void shed_read();
  void advance_clock(Clock::time_point now);
  Deadline get_next_wakeup() const;

  bool is_finished() const { return open_target_count_ == 0 && !is_awaiting_bound_; }
  bool has_complete_partition() const { return searched_count_ > 0; }
  TierOutcome get_outcome() const;
  // Reports the work of a finished search to the budget estimator.
  void record_work(Clock::time_point now) const;
  // Adds this tier's count and statistics.
  void add_to_result(ReadResult& result) const;

 private:
  // A partition that is needed, or may become so. It is open while it is incomplete and has a
  // pending attempt that was planned because it is needed.
  struct Target {
    const Topology::Partition* partition;
    const NodeHealth* first_node = nullptr;
    std::uint64_t work_allowance = 0;  // Of its first attempt.
    std::uint8_t attempt_count = 0;
    std::uint8_t pending_count = 0;
    bool is_complete = false;
    bool is_cut_short = false;  // A replica answered WORK_LIMIT, so it gets no extra attempt.
    Failure failure = Failure::kTimeout;
  };
  using TargetIndexes = absl::InlinedVector<std::uint32_t, 8>;

  bool can_match() const;
  // Lists the partitions of a read other than a search, those that can hold its ID first.
  void list_partitions(LogPosition min_position);
  std::optional<float> find_bound() const;
  // Extends targets_ to at least `count` partitions.
  void add_targets(std::size_t count);
  // Makes the first `needed_count` partitions needed. Those up to `optional_end` are optional.
  void start_round(std::size_t needed_count, std::size_t optional_end, Clock::time_point now);
  void plan_attempts(const TargetIndexes& indexes, AttemptKind kind, Clock::time_point now);
  // Divides the unspent budget among the attempts of a round, which start at `first_index`.
  void assign_allowances(std::size_t first_index);
  // Returns false if a target that could have an extra attempt did not get one.
  bool plan_extra_attempts(std::size_t attempt_index, AttemptKind kind, Clock::time_point now);
  void write_targets(const Attempt& attempt, pb::ReadRequest& request) const;
  void accept_response(const Attempt& attempt, const pb::ReadResponse& response);
  // Repeats what a trial cut short, unless its hits show an outlier that must be limited.
  void finish_trial(std::size_t attempt_index, Clock::time_point now);
  // Starts the next round of a search, if it is due and needed.
  void continue_search(Clock::time_point now);

  const Tier tier_;
  const ReadSpec& spec_;
  const Topology& topology_;
  const std::span<NodeHealth* const> nodes_;
  TierPolicy& policy_;
  Findings& findings_;
  const Deadline cutoff_;
  SearchBudget budget_{spec_, policy_.work};

  routing::Route route_;
  HedgeDelay* hedge_delay_;
  absl::InlinedVector<Target, 16> targets_;  // A prefix of route_.partitions.
  std::size_t needed_count_ = 0;             // A prefix of targets_.
  std::size_t probable_count_ = 0;           // How many partitions the read will probably need.
  float expected_distance_ = 0;              // To the last hit.
  std::uint32_t round_count_ = 0;
  // When a search stops waiting for the bound of its first round.
  Deadline first_round_deadline_ = Deadline::max();
  bool has_finished_trial_ = false;
  bool may_await_bound_ = false;
  bool is_awaiting_bound_ = false;
  absl::InlinedVector<Attempt, 4> attempts_;
  std::size_t sent_count_ = 0;
  std::size_t open_target_count_ = 0;
  std::size_t searched_count_ = 0;  // Complete targets that were not pruned.

  std::uint64_t image_count_ = 0;
  std::uint64_t page_read_count_ = 0;
  std::uint64_t distance_count_ = 0;
};

}  // namespace kestrel::query

#pragma once

#include <random>

#include "base/fair_queue.h"
#include "roles/gateway/query/concurrency_limit.h"
#include "roles/gateway/query/hedging.h"
#include "roles/gateway/query/replica_selection.h"
#include "roles/gateway/query/tier_coverage.h"

namespace kestrel::query {

// The state that one event loop's reads of a tier share. Tiers share nothing, so a failing cold
// tier cannot spend the hot tier's budget.
struct TierPolicy {
  AttemptBudget budget;
  SpareCapacity spare_capacity;
  HedgeDelay routed_delay;     // Searches of the nearest partitions.
  HedgeDelay broadcast_delay;  // Reads of every partition.
  HedgeDelay match_delay;      // Match rounds.
  absl::flat_hash_map<ClientId, ConcurrencyLimit> concurrency_limits;
  Deadline overloaded_until;  // See ConcurrencyLimit::share_overload.
  std::minstd_rand random;
};

// One request to one node.
struct Attempt {
  NodeHealth* node;
  AttemptKind kind;
  HedgeDelay* hedge_delay;
  TargetIndexes target_indexes;
  std::uint64_t work_allowance = 0;
  // Searches later partitions without the seeds of a late first round. Seeds change what an index
  // finds, so only a partial answer has its hits. It is the extra attempt of its targets, even if
  // it precedes their first.
  bool is_fallback = false;
  bool is_answered = false;
  Clock::time_point sent_at;
  Deadline early_hedge_at = Deadline::max();
  Deadline hedge_at = Deadline::max();
  Deadline latest_hedge_at;  // Even if the node answers other attempts.
};

// Assigns the targets of one read in one tier to nodes, and hedges and retries them. Free of I/O.
// Borrows every constructor argument.
//
// Invariant: at most two attempts name a target, and one of two comes from the AttemptBudget.
class TierAttempts {
 public:
  // Plans no attempt from `cutoff` on.
  TierAttempts(const ReadSpec& spec, std::span<NodeHealth* const> nodes, TierPolicy& policy,
               TierCoverage& coverage, Deadline cutoff)
      : spec_(spec), nodes_(nodes), policy_(policy), coverage_(coverage), cutoff_(cutoff) {}

  // Plans attempts for the needed targets from `first_index` on, which share `work_allowance`. The
  // targets after them are optional, and have the probabilities `optional_needs` of becoming
  // needed: a node that holds one too searches it, unless it is beyond the node's bound.
  void start_round(std::size_t first_index, std::span<const float> optional_needs,
                   std::uint64_t work_allowance, HedgeDelay& hedge_delay, Clock::time_point now);

  // Until it is reset, new attempts for only the targets from `first_index` on are fallbacks.
  void set_fallback_index(std::optional<std::size_t> first_index) { fallback_index_ = first_index; }
  std::optional<std::size_t> get_fallback_index() const { return fallback_index_; }

  bool has_unsent_attempt() const { return sent_count_ < attempts_.size(); }
  // For attempts whose targets are no longer needed.
  void drop_unsent_attempts() { attempts_.resize(sent_count_); }
  // Marks the next attempt as sent, and returns its index.
  std::size_t take_attempt(Clock::time_point now);
  const Attempt& get_attempt(std::size_t index) const { return attempts_[index]; }
  // Retries the targets that the coverage still lacks after the attempt's response.
  void finish_attempt(std::size_t index, Clock::time_point now);

  void plan_due_hedges(Clock::time_point now);
  Deadline get_next_hedge_time() const;
  // Returns the highest position that no node of a target is expected to wait for.
  LogPosition estimate_position(const PositionHistory& history, const HedgeDelay& hedge_delay,
                                Clock::time_point now) const;
  void add_statistics(ReadStatistics& statistics) const;

 private:
  void plan_attempts(const TargetIndexes& indexes, std::span<const float> optional_needs,
                     AttemptKind kind, Clock::time_point now);
  // Returns false if a target that could have an extra attempt did not get one.
  bool plan_extra_attempts(TargetIndexes indexes, AttemptKind kind, Clock::time_point now);
  void plan_early_hedge(Attempt& attempt, Clock::time_point now);

  const ReadSpec& spec_;
  const std::span<NodeHealth* const> nodes_;
  TierPolicy& policy_;
  TierCoverage& coverage_;
  const Deadline cutoff_;
  HedgeDelay* hedge_delay_ = nullptr;  // Of the current round.
  absl::InlinedVector<Attempt, 4> attempts_;
  std::size_t sent_count_ = 0;
  std::optional<std::size_t> fallback_index_;
};

}  // namespace kestrel::query

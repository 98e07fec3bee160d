#pragma once

#include <absl/container/inlined_vector.h>

#include <random>

#include "roles/gateway/query/budget_estimator.h"
#include "roles/gateway/query/concurrency_limit.h"
#include "roles/gateway/query/hedging.h"
#include "roles/gateway/query/node_health.h"
#include "roles/gateway/query/read.h"

namespace kestrel::query {

// The state that one event loop's reads of a tier share. Tiers share nothing, so a failing cold
// tier cannot spend the hot tier's budget.
struct TierPolicy {
  AttemptBudget budget;
  HedgeDelay routed_delay;     // Searches of the nearest partitions.
  HedgeDelay broadcast_delay;  // Reads of every partition.
  absl::flat_hash_map<ClientId, ConcurrencyLimit> concurrency_limits;
  BudgetEstimator work;
  std::minstd_rand random;
};

// One request to one node.
struct Attempt {
  NodeHealth* node;
  AttemptKind kind;
  HedgeDelay* hedge_delay;
  absl::InlinedVector<std::uint32_t, 8> target_indexes;
  std::uint64_t work_allowance = 0;
  Deadline hedge_at = Deadline::max();
  Clock::time_point sent_at;
};

// The part of a read that goes to one tier: the partitions that it needs, at most two attempts for
// each, and one widening. The needed partitions depend only on the query and this tier's hits.
// Free of I/O. Borrows every constructor argument.
class TierRead {
 public:
  // Plans the first attempts. Partitions that have not answered by `cutoff` are not covered.
  TierRead(Tier tier, const ReadSpec& spec, const Topology& topology,
           std::span<NodeHealth* const> nodes, TierPolicy& policy, Deadline cutoff,
           Clock::time_point now);

  // Returns the highest position that no planned attempt is expected to wait for.
  LogPosition estimate_position(const PositionHistory& history, Clock::time_point now) const;

  bool has_unsent_attempt() const { return !is_finished() && sent_count_ < attempts_.size(); }
  // Marks the next attempt as sent, writes its targets, timeout, allowance and score bound to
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

  bool is_finished() const { return open_target_count_ == 0; }
  const std::vector<Image>& get_images() const { return images_; }
  TierOutcome get_outcome() const;
  // Reports the work of a finished search to the budget estimator.
  void record_work(Clock::time_point now) const;
  // Adds this tier's images, count and statistics.
  void add_to_result(ReadResult& result) const;

 private:
  // A needed partition. It is open while it is incomplete and has a pending attempt.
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
  void add_targets(std::size_t total_count, Clock::time_point now);
  void plan_attempts(const TargetIndexes& indexes, AttemptKind kind, Clock::time_point now);
  // Divides the unspent budget among the attempts of a round, which start at `first_index`.
  void assign_allowances(std::size_t first_index);
  // Returns false if a target that could have an extra attempt did not get one.
  bool plan_extra_attempts(std::size_t attempt_index, AttemptKind kind, Clock::time_point now);
  void accept_response(const Attempt& attempt, const pb::ReadResponse& response);
  void add_images(const pb::ReadResponse& response);
  void widen_search(Clock::time_point now);

  const Tier tier_;
  const ReadSpec& spec_;
  const Topology& topology_;
  const std::span<NodeHealth* const> nodes_;
  TierPolicy& policy_;
  const Deadline cutoff_;
  const std::uint64_t work_budget_ = spec_.measured_tier ? 0 : policy_.work.get_budget();

  routing::Route route_;
  HedgeDelay* hedge_delay_;
  bool can_widen_ = false;
  std::optional<float> score_bound_;        // Hits below it cannot enter the result.
  absl::InlinedVector<Target, 8> targets_;  // A prefix of route_.partitions.
  absl::InlinedVector<Attempt, 4> attempts_;
  std::size_t sent_count_ = 0;
  std::uint64_t spent_work_ = 0;
  std::size_t open_target_count_ = 0;
  std::size_t complete_target_count_ = 0;

  std::vector<Image> images_;
  std::optional<HalfVector> vector_;
  std::uint64_t image_count_ = 0;
  std::uint64_t page_read_count_ = 0;
  std::uint64_t distance_count_ = 0;
};

}  // namespace kestrel::query

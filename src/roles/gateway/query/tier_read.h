#pragma once

#include "roles/gateway/query/round_planner.h"
#include "roles/gateway/query/tier_attempts.h"

namespace kestrel::query {

// The part of a read that goes to one tier: the rounds in which it comes to need partitions, and
// the requests for them. Free of I/O. Borrows every constructor argument.
//
// A search has the rounds of round_planner.h. Each request of a hit round carries the hits of the
// earlier rounds. A failure can only weaken that bound, so it never removes a needed partition. See
// journal/seeded-search.md.
class TierRead {
 public:
  // Partitions that have not answered by `cutoff` are not covered. The read position will be at
  // least `min_position`.
  TierRead(Tier tier, const ReadSpec& spec, const Topology& topology,
           std::span<NodeHealth* const> nodes, TierPolicy& policy, MergedHits& hits,
           LogPosition min_position, Deadline cutoff);

  // Returns the highest position that no node of a probable partition is expected to wait for.
  LogPosition estimate_position(const PositionHistory& history, Clock::time_point now) const {
    return attempts_.estimate_position(history, *hedge_delay_, now);
  }

  // Plans the first attempts.
  void start_read(Clock::time_point now);
  // Makes the partitions needed that the ID directory excluded.
  void add_remaining_partitions(Clock::time_point now);

  bool has_unsent_attempt() const { return is_reading() && attempts_.has_unsent_attempt(); }
  // Marks the next attempt as sent, writes its targets, timeout, allowance and seeds to
  // `request`, and returns its index.
  std::size_t take_attempt(pb::ReadRequest& request, Clock::time_point now);
  const Attempt& get_attempt(std::size_t index) const { return attempts_.get_attempt(index); }

  // `response` is null after a transport error.
  void handle_response(std::size_t attempt_index, const pb::ReadResponse* response,
                       Clock::time_point now);
  // Ends the read of this tier. Its outcome is meaningful only if it has sent nothing.
  void shed_read();
  void lower_cutoff(Deadline cutoff) { cutoff_ = std::min(cutoff_, cutoff); }
  void advance_clock(Clock::time_point now);
  Deadline get_next_wakeup() const;

  // Valid after advance_clock().
  const HitRoundsResult& get_hit_rounds_result() const { return hit_rounds_; }
  // Call after advance_clock(), with the result of the tier whose best hit this one shares.
  void advance_match_round(const HitRoundsResult& other, Clock::time_point now);

  // Whether it expects a response. An unfinished read that does not waits for the other tier.
  bool is_reading() const { return !is_closed_ && coverage_.has_open_target(); }
  bool is_finished() const { return match_phase_ == MatchPhase::kFinal && !is_reading(); }
  TierOutcome get_outcome() const { return coverage_.get_outcome(); }
  // Whether a finished search has proved that the tier has no row above `best_score`, which is that
  // of the whole answer.
  bool is_best_score_proved(float best_score) const;
  // Adds this tier's count and statistics.
  void add_to_result(ReadResult& result) const;

 private:
  bool can_match() const;
  // Lists the partitions of a read other than a search, those that can hold its ID first.
  void list_partitions(LogPosition min_position);
  std::optional<float> find_bound() const;
  // Extends the targets to at least `count` partitions.
  void add_targets(std::size_t count);
  Target& add_target(std::uint32_t route_index);
  // Makes the first `needed_count` partitions needed. Those up to `optional_end` are optional.
  void start_round(std::size_t needed_count, std::size_t optional_end, Clock::time_point now);
  void write_targets(const Attempt& attempt, pb::ReadRequest& request) const;
  void write_goal(pb::SearchOperation& search) const;
  // Applies hidden_distance_ to the route, and reopens the pruned targets that it makes needed.
  void widen_route(std::optional<float> bound);
  // Starts the next hit round, if it is due and needed.
  void continue_hit_rounds(Clock::time_point now);
  void finish_hit_rounds(Clock::time_point now);
  SufficientScores collect_sufficient_scores() const;
  // Returns the HitRoundsResult::best_score of this tier.
  float find_score_to_beat() const;
  RouteIndexes select_match_targets(float best_score) const;
  void start_match_round(float best_score, std::uint64_t allowance, Clock::time_point now);
  // Adds match_hits_ to a finished answer, and fallback_hits_ too if it is partial.
  void merge_deferred_hits();

  const Tier tier_;
  const ReadSpec& spec_;
  const Topology& topology_;
  TierPolicy& policy_;
  MergedHits& hits_;
  Deadline cutoff_;
  // A sample of recall runs only on idle capacity.
  const std::uint64_t work_allowance_ =
      spec_.measured_tier ? 0 : compute_allowance(topology_.layouts[tier_].row_count);

  routing::Route route_;
  HedgeDelay* hedge_delay_;
  TierCoverage coverage_;
  TierAttempts attempts_;
  std::size_t probable_count_ = 0;        // How many partitions the read will probably need.
  std::optional<float> hidden_distance_;  // From the own partition's node, until it is applied.
  bool has_hidden_neighbors_ = false;
  // From the own partition's node, for the requests of later rounds. See index::BaseDistances.
  absl::InlinedVector<float, 2> base_distances_;
  std::uint32_t round_count_ = 0;
  // The hits at the start of the round, so that a hedge or retry repeats the first attempt's
  // search.
  std::vector<Image> seeds_;
  // Of fallbacks (see Attempt::is_fallback), and of a provisional match round that was replaced.
  MergedHits fallback_hits_;
  // When a search stops waiting for the bound of its first round.
  Deadline first_round_deadline_ = Deadline::max();
  bool is_closed_ = false;  // By the cutoff or shed_read().

  HitRoundsResult hit_rounds_{.state = HitRoundsResult::State::kRunning};
  SufficientScores sufficient_scores_;  // by_index has the targets of the hit rounds.
  MatchPhase match_phase_ = MatchPhase::kNotStarted;
  Deadline match_wait_deadline_ = Deadline::max();  // The other tier is late from then on.
  std::optional<float> match_best_score_;           // Of the latest match round.
  MergedHits match_hits_;                           // Likewise.

  std::uint64_t spent_work_ = 0;
  std::uint64_t page_read_count_ = 0;
  std::uint64_t distance_count_ = 0;
};

}  // namespace kestrel::query

#include "roles/gateway/query/tier_attempts.h"

#include <algorithm>

namespace kestrel::query {
namespace {

// A younger read is not in the tail yet. So a cluster on a fast network sends few early hedges.
constexpr Clock::duration kMinEarlyHedgeAge = std::chrono::milliseconds(20);

// An attempt on a node that keeps answering later ones is probably expensive, and would be as slow
// on another replica. Returns whether its hedge waits for that reason.
bool postpone_hedge(Attempt& attempt, LogPosition read_position, Clock::time_point now) {
  const Clock::duration delay = attempt.hedge_delay->get_hedge_delay();
  if (now >= attempt.latest_hedge_at ||
      !attempt.node->has_answered_since(std::max(attempt.sent_at, now - 2 * delay),
                                        read_position)) {
    return false;
  }
  attempt.hedge_at = std::min(now + delay, attempt.latest_hedge_at);
  return true;
}

NodeRank get_max_rank(AttemptKind kind) {
  if (kind == AttemptKind::kEarlyHedge) return NodeRank::kSuspect;
  return kind == AttemptKind::kHedge ? NodeRank::kLagging : NodeRank::kEjected;
}

}  // namespace

void TierAttempts::start_round(std::size_t first_index, std::span<const float> optional_needs,
                               std::uint64_t work_allowance, HedgeDelay& hedge_delay,
                               Clock::time_point now) {
  hedge_delay_ = &hedge_delay;
  // An attempt that named a target as optional was its first one.
  for (std::size_t index = 0, count = sent_count_; index < count; ++index) {
    Attempt& attempt = attempts_[index];
    if (attempt.target_indexes.back() < first_index) continue;
    if (attempt.is_answered) {
      plan_extra_attempts(attempt.target_indexes, AttemptKind::kRetry, now);
    } else {
      attempt.hedge_at = now;
    }
  }
  TargetIndexes indexes;
  for (auto index = first_index; index < coverage_.needed_end + optional_needs.size(); ++index) {
    if (coverage_.targets[index].attempt_count == 0) indexes.push_back(index);
  }
  const std::size_t first_attempt = attempts_.size();
  plan_attempts(indexes, optional_needs,
                fallback_index_ ? AttemptKind::kHedge : AttemptKind::kFirst, now);
  const std::span round(attempts_.begin() + first_attempt, attempts_.end());
  std::size_t target_count = 0;
  for (const Attempt& attempt : round) target_count += attempt.target_indexes.size();
  for (Attempt& attempt : round) {
    attempt.work_allowance = work_allowance * attempt.target_indexes.size() / target_count;
    for (const std::uint32_t index : attempt.target_indexes)
      coverage_.targets[index].first_allowance = attempt.work_allowance;
  }
}

void TierAttempts::plan_attempts(const TargetIndexes& indexes,
                                 std::span<const float> optional_needs, AttemptKind kind,
                                 Clock::time_point now) {
  if (indexes.empty() || now >= cutoff_) return;
  absl::InlinedVector<ReplicaChoice, 32> choices;
  for (const std::uint32_t index : indexes) {
    const Target& target = coverage_.targets[index];
    const bool is_optional = index >= coverage_.needed_end;
    choices.push_back({target.partition, target.first_node, is_optional,
                       is_optional ? optional_needs[index - coverage_.needed_end] : 1});
  }
  const SelectionOptions options{.suspect_delay = hedge_delay_->get_suspect_delay(),
                                 .max_rank = get_max_rank(kind),
                                 .waits_for_position = spec_.min_position > 0};
  select_replicas({choices.data(), choices.size()}, nodes_, options, policy_.random, now);

  const std::size_t first_new_index = attempts_.size();
  for (std::size_t choice_index = 0; choice_index < choices.size(); ++choice_index) {
    const ReplicaChoice& choice = choices[choice_index];
    Target& target = coverage_.targets[indexes[choice_index]];
    if (choice.node == nullptr) {
      if (kind == AttemptKind::kFirst && !choice.is_optional) target.failure = choice.failure;
      continue;
    }
    Attempt* attempt = std::ranges::find(attempts_.begin() + first_new_index, attempts_.end(),
                                         choice.node, &Attempt::node);
    if (attempt == attempts_.end()) {
      if (!policy_.budget.allows_attempt(kind, now)) continue;
      // A first attempt earns credit only when it is sent.
      if (kind != AttemptKind::kFirst) policy_.budget.record_attempt(kind, now);
      attempt = &attempts_.emplace_back();
      attempt->node = choice.node;
      attempt->kind = kind;
      attempt->hedge_delay = hedge_delay_;
      attempt->is_fallback = fallback_index_ && indexes[choice_index] >= *fallback_index_;
    }
    attempt->target_indexes.push_back(indexes[choice_index]);
    attempt->work_allowance = std::max(attempt->work_allowance, target.first_allowance);
    ++target.pending_count;
    if (attempt->is_fallback) {
      target.has_fallback_attempt = true;
    } else if (target.attempt_count++ == 0) {
      target.first_node = choice.node;
    }
  }
}

bool TierAttempts::plan_extra_attempts(TargetIndexes indexes, AttemptKind kind,
                                       Clock::time_point now) {
  const auto is_ineligible = [&](std::uint32_t index) {
    const Target& target = coverage_.targets[index];
    return !coverage_.is_needed(index) || target.is_settled() || target.attempt_count != 1 ||
           target.has_fallback_attempt;
  };
  indexes.erase(std::remove_if(indexes.begin(), indexes.end(), is_ineligible), indexes.end());
  plan_attempts(indexes, {}, kind, now);
  return std::ranges::all_of(indexes, is_ineligible);
}

std::size_t TierAttempts::take_attempt(Clock::time_point now) {
  Attempt& attempt = attempts_[sent_count_];
  attempt.sent_at = now;
  if (attempt.kind == AttemptKind::kFirst) {
    policy_.budget.record_attempt(attempt.kind, now);
    attempt.latest_hedge_at = now + std::max(cutoff_ - now, Clock::duration::zero()) / 2;
    attempt.hedge_at =
        std::min(now + attempt.hedge_delay->get_hedge_delay(), attempt.latest_hedge_at);
    if (policy_.spare_capacity.is_available()) {
      attempt.early_hedge_at = std::max(now + attempt.hedge_delay->get_suspect_delay(),
                                        spec_.received_at + kMinEarlyHedgeAge);
    }
  }
  return sent_count_++;
}

void TierAttempts::finish_attempt(std::size_t index, Clock::time_point now) {
  Attempt& attempt = attempts_[index];
  attempt.is_answered = true;
  attempt.early_hedge_at = attempt.hedge_at = Deadline::max();
  for (const std::uint32_t target_index : attempt.target_indexes)
    --coverage_.targets[target_index].pending_count;
  plan_extra_attempts(attempt.target_indexes, AttemptKind::kRetry, now);
}

void TierAttempts::plan_early_hedge(Attempt& attempt, Clock::time_point now) {
  attempt.early_hedge_at = Deadline::max();
  // Requests arrive in order, so after such an answer the network is not what delays the attempt.
  if (!attempt.node->has_answered_since(attempt.sent_at, spec_.request.read_position()))
    plan_extra_attempts(attempt.target_indexes, AttemptKind::kEarlyHedge, now);
}

void TierAttempts::plan_due_hedges(Clock::time_point now) {
  for (std::size_t index = 0; index < sent_count_; ++index) {
    if (now >= attempts_[index].early_hedge_at) plan_early_hedge(attempts_[index], now);
    if (now < attempts_[index].hedge_at ||
        postpone_hedge(attempts_[index], spec_.request.read_position(), now)) {
      continue;
    }
    const bool is_hedged =
        plan_extra_attempts(attempts_[index].target_indexes, AttemptKind::kHedge, now);
    Attempt& attempt = attempts_[index];
    const auto backoff =
        std::max((now - attempt.sent_at) / 2, attempt.hedge_delay->get_suspect_delay());
    attempt.hedge_at = is_hedged ? Deadline::max() : now + backoff;
  }
}

Deadline TierAttempts::get_next_hedge_time() const {
  Deadline time = Deadline::max();
  for (const Attempt& attempt : attempts_)
    time = std::min({time, attempt.early_hedge_at, attempt.hedge_at});
  return time;
}

// A lagging replica counts only if its partition has no better one.
LogPosition TierAttempts::estimate_position(const PositionHistory& history,
                                            const HedgeDelay& hedge_delay,
                                            Clock::time_point now) const {
  LogPosition position = history.get_newest().position;
  absl::InlinedVector<std::size_t, 32> counted_indexes;
  for (const Target& target : coverage_.targets) {
    const Topology::Partition& partition = *target.partition;
    const auto is_preferred = [&](std::size_t node_index) {
      const NodeHealth& node = *nodes_[node_index];
      return node.get_rank(hedge_delay.get_suspect_delay(), 1, now) < NodeRank::kLagging &&
             !node.has_unready_segment(partition.segment_ids);
    };
    for (const std::size_t node_index : partition.node_indexes) {
      const NodeHealth& node = *nodes_[node_index];
      if (node.is_too_far_behind() || std::ranges::count(counted_indexes, node_index) > 0) continue;
      if (!is_preferred(node_index) && std::ranges::any_of(partition.node_indexes, is_preferred))
        continue;
      counted_indexes.push_back(node_index);
      position = std::min(position, node.estimate_position(history, spec_.preferred_position, now));
    }
  }
  return position;
}

void TierAttempts::add_statistics(ReadStatistics& statistics) const {
  statistics.attempt_count += sent_count_;
  for (const Attempt& attempt : std::span(attempts_.data(), sent_count_)) {
    if (attempt.kind != AttemptKind::kFirst) ++statistics.extra_attempt_count;
    if (std::ranges::find(attempts_, attempt.node, &Attempt::node) == &attempt)
      ++statistics.node_count;
  }
}

}  // namespace kestrel::query

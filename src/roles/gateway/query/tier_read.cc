#include "roles/gateway/query/tier_read.h"

#include <algorithm>

#include "roles/gateway/query/id_directory.h"
#include "roles/gateway/query/image_merge.h"
#include "roles/gateway/query/read_messages.h"
#include "roles/gateway/query/replica_selection.h"

#include "base/version.h"
#include "cluster/manifest/time_bounds.h"
#include "roles/gateway/query/route_widening.h"

namespace kestrel::query {
namespace {

// A wider search takes about as long as a read of every partition.
constexpr std::size_t kMaxRoutedPartitionCount = 32;

// More partitions than this are worth a short wait for the other tier's bound.
constexpr std::size_t kMaxUnboundedPartitionCount = 24;
// A search with a hard limit that needs more partitions than this ends at once.
constexpr std::size_t kMaxLimitedPartitionCount = 16;
// A request also names the node's optional partitions among this many nearest ones.
constexpr std::size_t kMaxOptionalRank = 32;
// The chance that a search needs a partition falls from 1 to 0 between these shares of the
// expected distance to the last hit.
constexpr float kCertainDistanceShare = 0.85F;
constexpr float kImprobableDistanceShare = 1.35F;
// Further hits lower the distance of the last one to about this share.
constexpr float kFinalDistanceShare = 0.92F;

constexpr Clock::duration kMinReplyTime = std::chrono::milliseconds(2);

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

// Returns the probability that a search needs `partition`.
float estimate_need(const routing::RankedPartition& partition, float expected_distance) {
  const float share = partition.min_hit_distance / std::max(expected_distance, 1e-6F);
  return std::clamp(
      (kImprobableDistanceShare - share) / (kImprobableDistanceShare - kCertainDistanceShare), 0.0F,
      1.0F);
}

}  // namespace

TierRead::TierRead(Tier tier, const ReadSpec& spec, const Topology& topology,
                   std::span<NodeHealth* const> nodes, TierPolicy& policy, Findings& findings,
                   LogPosition min_position, Deadline cutoff)
    : tier_(tier),
      spec_(spec),
      topology_(topology),
      nodes_(nodes),
      policy_(policy),
      findings_(findings),
      cutoff_(cutoff),
      hedge_delay_(&policy.broadcast_delay) {
  if (!can_match()) return;
  if (spec.request.has_search()) {
    const pb::SearchOperation& search = spec.request.search();
    route_ = topology.layouts[tier].router->route_query(encode_query(search),
                                                        compute_route_widening(search));
    hedge_delay_ = &policy.routed_delay;
  } else {
    list_partitions(min_position);
  }
  probable_count_ = route_.initial_count;
  add_targets(probable_count_);
}

void TierRead::list_partitions(LogPosition min_position) {
  const std::vector<PartitionId>& all_ids = topology_.layouts[tier_].router->get_partition_ids();
  const std::optional<std::uint64_t> key = find_id_key(spec_.request);
  const std::vector<PartitionId> candidate_ids =
      key && spec_.id_directory != nullptr
          ? spec_.id_directory->list_candidates(topology_, tier_, *key, min_position)
          : all_ids;
  route_.partitions.reserve(all_ids.size());
  for (const PartitionId id : candidate_ids) route_.partitions.push_back({id, 0});
  route_.initial_count = candidate_ids.size();
  // Candidates are in the order of all_ids.
  auto candidate = candidate_ids.begin();
  for (const PartitionId id : all_ids) {
    if (candidate != candidate_ids.end() && *candidate == id) {
      ++candidate;
    } else {
      route_.partitions.push_back({id, 0});
    }
  }
}

void TierRead::start_read(bool may_await_bound, Clock::time_point now) {
  may_await_bound_ = may_await_bound;
  if (route_.partitions.empty()) return;
  if (!spec_.request.has_search()) return start_round(probable_count_, 0, now);
  budget_.observe_hits(findings_.images, now);
  const std::optional<float> bound = find_score_bound(spec_.request.search(), findings_.images);
  expected_distance_ = bound ? kFinalDistanceShare * routing::convert_to_distance(*bound)
                             : route_.expected_hit_distance;
  probable_count_ = route_.count_needed_partitions(expected_distance_);
  const std::size_t possible_count = route_.get_widened_count(find_bound().value_or(-1));
  probable_count_ = budget_.is_hard_limit() ? 1 : std::min(probable_count_, possible_count);
  start_round(spec_.has_parallel_partitions ? probable_count_ : route_.get_widened_count(1),
              spec_.has_parallel_partitions ? 0 : possible_count, now);
  // No replica of the query's own partition accepts a request.
  if (open_target_count_ == 0) continue_search(now);
}

bool TierRead::can_match() const {
  if (spec_.matches_nothing || spec_.measured_tier.value_or(tier_) != tier_) return false;
  if (topology_.manifest.watermark() == 0) return tier_ == kHot;
  const pb::SearchOperation& search = spec_.request.search();
  const TimeMs boundary_ms = tier_ == kHot ? manifest::get_min_hot_time_ms(topology_.manifest)
                                           : manifest::get_max_cold_time_ms(topology_.manifest);
  return tier_ == kHot
             ? !search.has_max_uploaded_at_ms() || search.max_uploaded_at_ms() >= boundary_ms
             : !search.has_min_uploaded_at_ms() || search.min_uploaded_at_ms() <= boundary_ms;
}

std::optional<float> TierRead::find_bound() const {
  return std::max(find_score_bound(spec_.request.search(), findings_.images), spec_.min_score);
}

void TierRead::add_targets(std::size_t count) {
  for (std::size_t index = targets_.size(); index < count; ++index) {
    const PartitionId partition_id = route_.partitions[index].partition_id;
    targets_.push_back({&topology_.layouts[tier_].partitions.at(partition_id)});
  }
}

void TierRead::start_round(std::size_t needed_count, std::size_t optional_end,
                           Clock::time_point now) {
  const std::size_t end = std::max(needed_count, std::min(optional_end, kMaxOptionalRank));
  add_targets(end);
  TargetIndexes indexes;
  for (std::size_t index = std::exchange(needed_count_, needed_count); index < end; ++index) {
    if (!targets_[index].is_complete && !targets_[index].is_cut_short) indexes.push_back(index);
  }
  ++round_count_;
  plan_attempts(indexes, AttemptKind::kFirst, now);
}

void TierRead::plan_attempts(const TargetIndexes& indexes, AttemptKind kind,
                             Clock::time_point now) {
  if (indexes.empty() || now >= cutoff_) return;
  absl::InlinedVector<ReplicaChoice, kMaxOptionalRank> choices;
  for (const std::uint32_t index : indexes) {
    const bool is_optional = index >= needed_count_;
    choices.push_back(
        {targets_[index].partition, targets_[index].first_node, is_optional,
         is_optional ? estimate_need(route_.partitions[index], expected_distance_) : 1});
  }
  const SelectionOptions options{
      .suspect_delay = hedge_delay_->get_suspect_delay(),
      .max_rank = kind == AttemptKind::kHedge ? NodeRank::kLagging : NodeRank::kEjected,
      .waits_for_position = spec_.min_position > 0};
  select_replicas({choices.data(), choices.size()}, nodes_, options, policy_.random, now);

  const std::size_t first_new_index = attempts_.size();
  for (std::size_t choice_index = 0; choice_index < choices.size(); ++choice_index) {
    const ReplicaChoice& choice = choices[choice_index];
    Target& target = targets_[indexes[choice_index]];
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
    }
    attempt->target_indexes.push_back(indexes[choice_index]);
    if (choice.is_optional) continue;
    ++attempt->needed_count;
    attempt->work_allowance = std::max(attempt->work_allowance, target.work_allowance);
    if (target.attempt_count++ == 0) target.first_node = choice.node;
    if (target.pending_count++ == 0) ++open_target_count_;
  }
  if (kind == AttemptKind::kFirst) assign_allowances(first_new_index);
}

// The node of the nearest partition does most of the work, and gets half.
void TierRead::assign_allowances(std::size_t first_index) {
  std::uint64_t unassigned = budget_.get_unspent_work();
  for (std::size_t index = first_index; index < attempts_.size(); ++index) {
    Attempt& attempt = attempts_[index];
    const std::size_t remaining_count = attempts_.size() - index;
    attempt.work_allowance =
        unassigned / (index == 0 ? std::min<std::size_t>(remaining_count, 2) : remaining_count);
    unassigned -= attempt.work_allowance;
    attempt.work_allowance += attempt.target_indexes.size() * budget_.get_partition_allowance();
    for (const std::uint32_t target_index : attempt.get_needed_indexes())
      targets_[target_index].work_allowance = attempt.work_allowance;
  }
}

bool TierRead::plan_extra_attempts(std::size_t attempt_index, AttemptKind kind,
                                   Clock::time_point now) {
  const auto is_eligible = [&](std::uint32_t index) {
    const Target& target = targets_[index];
    return !target.is_complete && !target.is_cut_short && target.attempt_count == 1;
  };
  TargetIndexes indexes;
  std::ranges::copy_if(attempts_[attempt_index].get_needed_indexes(), std::back_inserter(indexes),
                       is_eligible);
  plan_attempts(indexes, kind, now);
  return std::ranges::none_of(indexes, is_eligible);
}

// A lagging replica counts only if its partition has no better one.
LogPosition TierRead::estimate_position(const PositionHistory& history,
                                        Clock::time_point now) const {
  LogPosition position = history.get_newest().position;
  absl::InlinedVector<std::size_t, 32> counted_indexes;
  for (const Target& target : targets_) {
    const Topology::Partition& partition = *target.partition;
    const auto is_preferred = [&](std::size_t node_index) {
      const NodeHealth& node = *nodes_[node_index];
      return node.get_rank(hedge_delay_->get_suspect_delay(), 1, now) < NodeRank::kLagging &&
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

std::size_t TierRead::take_attempt(pb::ReadRequest& request, Clock::time_point now) {
  Attempt& attempt = attempts_[sent_count_];
  const Clock::duration remaining = std::max(cutoff_ - now, Clock::duration::zero());
  attempt.sent_at = now;
  if (sent_count_ == 0 && round_count_ == 1 && request.has_search())
    first_round_deadline_ = now + remaining / 2;
  if (attempt.kind == AttemptKind::kFirst) {
    policy_.budget.record_attempt(attempt.kind, now);
    attempt.latest_hedge_at = now + remaining / 2;
    attempt.hedge_at =
        std::min(now + attempt.hedge_delay->get_hedge_delay(), attempt.latest_hedge_at);
  }
  write_targets(attempt, request);
  // The node stops earlier, so that its completed targets and its reasons arrive by the cutoff.
  const Clock::duration margin = std::max(remaining / 20, std::min(remaining / 4, kMinReplyTime));
  request.set_timeout_us(std::chrono::ceil<std::chrono::microseconds>(remaining - margin).count());
  if (request.has_search()) {
    request.set_work_allowance(attempt.work_allowance);
    request.set_feature_level(kFeatureLevel);
    attempt.is_trial = round_count_ == 1 && !has_finished_trial_ && budget_.needs_trial();
    request.set_stops_at_allowance(attempt.is_trial || budget_.is_hard_limit());
    request.mutable_search()->set_effort(tier_ == kCold ? budget_.get_effort() : spec_.effort);
    // A node finds its best rows more reliably without min_score, so the first round omits it.
    write_seeds(tier_, findings_.images, round_count_ > 1 ? spec_.min_score : std::nullopt,
                *request.mutable_search());
  }
  return sent_count_++;
}

// A hot node searches one partition after another. A cold node reads fewer pages if it searches the
// probable ones together.
void TierRead::write_targets(const Attempt& attempt, pb::ReadRequest& request) const {
  const std::size_t unpruned_count = !request.has_search() ? targets_.size()
                                     : tier_ == kCold      ? probable_count_
                                                           : 0;
  request.clear_targets();
  for (const std::uint32_t index : attempt.target_indexes) {
    const routing::RankedPartition& ranked = route_.partitions[index];
    for (const SegmentId segment_id : targets_[index].partition->segment_ids) {
      pb::SegmentTarget& target = *request.add_targets();
      target.set_segment_id(segment_id);
      target.set_routing_gap(ranked.gap);
      if (index >= unpruned_count && ranked.min_hit_distance > 0)
        target.set_max_score(1 - ranked.min_hit_distance * ranked.min_hit_distance / 2);
    }
  }
}

void TierRead::handle_response(std::size_t attempt_index, const pb::ReadResponse* response,
                               Clock::time_point now) {
  if (is_finished()) return;
  Attempt& attempt = attempts_[attempt_index];
  attempt.hedge_at = Deadline::max();
  int segment_count = 0;
  for (const std::uint32_t index : attempt.target_indexes) {
    segment_count += targets_[index].partition->segment_ids.size();
  }
  for (const std::uint32_t index : attempt.get_needed_indexes())
    targets_[index].failure = Failure::kUnavailable;
  if (response != nullptr && response->outcomes_size() == segment_count &&
      (!spec_.request.has_count() || response->image_counts_size() == segment_count ||
       std::ranges::count(response->outcomes(), pb::TARGET_OUTCOME_COMPLETE) == 0)) {
    accept_response(attempt, *response);
  }
  for (const std::uint32_t index : attempt.get_needed_indexes()) {
    if (--targets_[index].pending_count == 0 && !targets_[index].is_complete) --open_target_count_;
  }
  plan_extra_attempts(attempt_index, AttemptKind::kRetry, now);
  if (attempts_[attempt_index].is_trial) finish_trial(attempt_index, now);
  continue_search(now);
}

void TierRead::finish_trial(std::size_t attempt_index, Clock::time_point now) {
  has_finished_trial_ = true;
  budget_.observe_hits(findings_.images, now);
  if (budget_.is_hard_limit()) return;
  TargetIndexes indexes;
  for (const std::uint32_t index : attempts_[attempt_index].target_indexes) {
    Target& target = targets_[index];
    if (!std::exchange(target.is_cut_short, false) || index >= needed_count_ ||
        target.is_complete || target.pending_count > 0) {
      continue;
    }
    target = {target.partition};
    indexes.push_back(index);
  }
  plan_attempts(indexes, AttemptKind::kFirst, now);
}

void TierRead::accept_response(const Attempt& attempt, const pb::ReadResponse& response) {
  page_read_count_ += response.page_read_count();
  distance_count_ += response.distance_count();
  budget_.add_spent_work(response.spent_work());
  bool has_useful_images = false;
  int outcome_index = 0;
  const std::int64_t unpruned_count =
      std::int64_t{response.outcomes_size()} - response.pruned_target_count();
  for (const std::uint32_t index : attempt.target_indexes) {
    Target& target = targets_[index];
    target.failure = Failure::kNone;
    const bool is_pruned = outcome_index >= unpruned_count;
    std::uint64_t image_count = 0;
    for (const SegmentId segment_id : target.partition->segment_ids) {
      const Failure failure = convert_outcome(response.outcomes(outcome_index));
      if (failure == Failure::kNotLoaded || failure == Failure::kCorrupt) {
        attempt.node->mark_segment_unready(segment_id);
      }
      if (failure != Failure::kNone) {
        target.failure = failure;
      } else if (spec_.request.has_count()) {
        image_count += response.image_counts(outcome_index);
      }
      ++outcome_index;
    }
    if (target.is_complete) continue;
    target.is_cut_short |= target.failure == Failure::kWorkLimit;
    has_useful_images |= target.failure == Failure::kNone || target.failure == Failure::kWorkLimit;
    if (target.failure != Failure::kNone) continue;
    target.is_complete = true;
    image_count_ += image_count;
    if (!is_pruned) ++searched_count_;
    if (target.pending_count > 0) --open_target_count_;
  }
  if (has_useful_images && append_images(tier_, response, findings_))
    merge_images(spec_.request, findings_.images);
}

// Without a bound, too few rows pass the filters, and every partition is needed.
void TierRead::continue_search(Clock::time_point now) {
  if (!spec_.request.has_search() || is_awaiting_bound_) return;
  const std::span needed(targets_.data(), needed_count_);
  const bool is_round_complete = std::ranges::all_of(needed, &Target::is_complete);
  if (!is_round_complete) {
    if (round_count_ > 1 || (open_target_count_ > 0 && now < first_round_deadline_)) return;
    // The answer will probably be partial. The probable partitions still give it good hits.
    first_round_deadline_ = Deadline::max();
    if (probable_count_ > needed_count_ && std::ranges::none_of(needed, &Target::is_cut_short))
      start_round(probable_count_, 0, now);
    return;
  }
  first_round_deadline_ = Deadline::max();
  budget_.observe_hits(findings_.images, now);
  const std::optional<float> bound = find_bound();
  const std::size_t count = bound ? route_.get_widened_count(*bound) : route_.partitions.size();
  if (count <= needed_count_) return;
  if (budget_.is_hard_limit() &&
      (budget_.get_unspent_work() == 0 || count > kMaxLimitedPartitionCount)) {
    add_targets(count);
    for (Target& target : targets_) target.is_cut_short = true;
    return start_round(count, 0, now);
  }
  is_awaiting_bound_ =
      std::exchange(may_await_bound_, false) && (!bound || count > kMaxUnboundedPartitionCount);
  if (is_awaiting_bound_) return;
  if (count > kMaxRoutedPartitionCount || !bound) hedge_delay_ = &policy_.broadcast_delay;
  probable_count_ = count;
  start_round(count, 0, now);
}

void TierRead::resume_search(Clock::time_point now) {
  is_awaiting_bound_ = false;
  continue_search(now);
}

void TierRead::add_remaining_partitions(Clock::time_point now) {
  start_round(route_.partitions.size(), 0, now);
}

void TierRead::shed_read() {
  for (Target& target : targets_) target.failure = Failure::kOverloaded;
  open_target_count_ = 0;
}

void TierRead::advance_clock(Clock::time_point now) {
  if (now >= cutoff_) open_target_count_ = 0;
  if (is_finished()) return;
  if (now >= first_round_deadline_) continue_search(now);
  for (std::size_t index = 0; index < sent_count_; ++index) {
    if (now < attempts_[index].hedge_at) continue;
    const Clock::time_point sent_at = attempts_[index].sent_at;
    if (postpone_hedge(attempts_[index], spec_.request.read_position(), now)) continue;
    const bool is_hedged = plan_extra_attempts(index, AttemptKind::kHedge, now);
    Attempt& attempt = attempts_[index];
    const auto backoff = std::max((now - sent_at) / 2, attempt.hedge_delay->get_suspect_delay());
    attempt.hedge_at = is_hedged ? Deadline::max() : now + backoff;
  }
}

Deadline TierRead::get_next_wakeup() const {
  if (open_target_count_ == 0) return Deadline::max();
  Deadline wakeup = std::min(cutoff_, first_round_deadline_);
  for (const Attempt& attempt : attempts_) wakeup = std::min(wakeup, attempt.hedge_at);
  return wakeup;
}

TierOutcome TierRead::get_outcome() const {
  const std::span needed(targets_.data(), needed_count_);
  const auto incomplete = std::ranges::find(needed, false, &Target::is_complete);
  if (incomplete == needed.end()) return {RangeStatus::kCovered};
  const bool has_result =
      searched_count_ > 0 || std::ranges::any_of(targets_, &Target::is_cut_short);
  return {has_result ? RangeStatus::kPartial : RangeStatus::kMissing,
          incomplete->is_cut_short ? Failure::kWorkLimit : incomplete->failure};
}

void TierRead::record_work(Clock::time_point now) const {
  const Failure failure = get_outcome().failure;
  budget_.record_search(failure == Failure::kNone || failure == Failure::kWorkLimit, now);
}

void TierRead::add_to_result(ReadResult& result) const {
  result.image_counts[tier_] = image_count_;
  ReadStatistics& statistics = result.statistics;
  statistics.partition_count += searched_count_;
  statistics.page_read_count += page_read_count_;
  statistics.distance_count += distance_count_;
  statistics.spent_work += budget_.get_spent_work();
  statistics.attempt_count += sent_count_;
  for (const Attempt& attempt : std::span(attempts_.data(), sent_count_)) {
    if (attempt.kind != AttemptKind::kFirst) ++statistics.extra_attempt_count;
    if (std::ranges::find(attempts_, attempt.node, &Attempt::node) == &attempt) {
      ++statistics.node_count;
    }
  }
}

}  // namespace kestrel::query

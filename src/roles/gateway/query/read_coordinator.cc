#include "roles/gateway/query/read_coordinator.h"

#include <algorithm>

#include "base/bytes.h"
#include "roles/gateway/query/image_merge.h"
#include "roles/gateway/query/read_messages.h"

namespace kestrel::query {
namespace {

using namespace std::chrono_literals;

constexpr auto kProbeInterval = 100ms;
constexpr auto kMaxConnectingDuration = 1s;
constexpr Clock::duration kMinCongestionDelay = 20ms;
constexpr Clock::duration kMinPollInterval = 250us;
constexpr Clock::duration kMaxPollInterval = 20ms;
// A plan ends this long before its read position would leave the freshness bound.
constexpr std::int64_t kExpiryMarginMs = 250;
constexpr std::size_t kExpectedAttemptCount = 8;

Deadline get_plan_expiry(const FreshnessTracker& freshness, LogPosition position,
                         const Instant& now) {
  const std::int64_t age_ms =
      std::min(freshness.get_staleness_ms(position, now), kFreshnessBoundMs);
  return now.steady + std::chrono::milliseconds(kFreshnessBoundMs - kExpiryMarginMs - age_ms);
}

bool is_covered(const CoverageRange& range) {
  return range.outcome.status == RangeStatus::kCovered;
}

Congestion get_congestion(const pb::ReadResponse& response, Clock::duration timeout) {
  if (std::ranges::count(response.outcomes(), pb::TARGET_OUTCOME_OVERLOADED) > 0)
    return Congestion::kShed;
  const std::chrono::microseconds delay(response.queue_delay_us());
  return delay > std::max(timeout / 10, kMinCongestionDelay) ? Congestion::kDelayed
                                                             : Congestion::kNone;
}

// Returns the first failure of a target.
Failure find_attempt_failure(const Result<pb::ReadResponse>& response) {
  if (!response.ok()) return Failure::kUnavailable;
  for (const int outcome : response->outcomes()) {
    if (outcome != pb::TARGET_OUTCOME_COMPLETE)
      return convert_outcome(static_cast<pb::TargetOutcome>(outcome));
  }
  return Failure::kNone;
}

}  // namespace

ReadCoordinator::ReadCoordinator(Transport& transport, std::uint64_t seed,
                                 std::vector<std::string> local_names, std::string zone)
    : transport_(transport),
      local_names_(std::move(local_names)),
      zone_(std::move(zone)),
      seed_(seed) {
  for (const Tier tier : kTiers) policies_[tier].random.seed(mix_bits(mix_bits(seed) + tier));
}

void ReadCoordinator::set_topology(std::shared_ptr<const Topology> topology) {
  auto view = std::make_shared<ClusterView>();
  for (const Topology::Node& node : topology->nodes) {
    const auto known = std::ranges::find_if(nodes_, [&](const NodeHealth& health) {
      return health.get_endpoint().name == node.name &&
             health.get_endpoint().address == node.address;
    });
    const bool is_local = std::ranges::count(local_names_, node.name) > 0;
    view->nodes.push_back(
        known != nodes_.end()
            ? &*known
            : &nodes_.emplace_back(NodeEndpoint{nodes_.size(), node.name, node.address, is_local}));
    view->nodes.back()->set_zone(node.zone, zone_);
  }
  view->topology = std::move(topology);
  view_ = std::move(view);
}

bool ReadCoordinator::is_ready(const Instant& now) const {
  return view_ && !history_.is_empty() && freshness_.is_fresh(history_.get_newest().position, now);
}

bool ReadCoordinator::is_connecting(Clock::time_point now) const {
  return has_been_stale_ || (now < connecting_until_ && view_ &&
                             !std::ranges::all_of(view_->nodes, &NodeHealth::has_finished_call));
}

// A backlog in a node's socket is not reported as queueing, so there is also a fixed limit. It
// makes reads wait before the node's limit of outstanding attempts would fail them.
bool ReadCoordinator::can_start_read(ClientId client_id, Clock::time_point now) const {
  const auto has_free_slot = [&](Tier tier) {
    const auto& limits = policies_[tier].concurrency_limits;
    const auto limit = limits.find(client_id);
    return limit == limits.end() ||
           (limit->second.has_free_slot(now) &&
            limit->second.get_read_count() < NodeHealth::kMaxOutstanding / 2);
  };
  return has_free_slot(kHot) && (!contention_.is_contended(now) || has_free_slot(kCold));
}

std::optional<ReadId> ReadCoordinator::start_read(ReadSpec spec, ReadCallback callback,
                                                  const Instant& now) {
  const ReadId read_id = next_id_++;
  const auto entry = reads_.try_emplace(reads_.end(), read_id);
  entry->second.spec = std::move(spec);
  entry->second.callback = std::move(callback);
  advance_read(entry, now);
  return reads_.contains(read_id) ? std::optional(read_id) : std::nullopt;
}

void ReadCoordinator::cancel_read(ReadId read_id, Clock::time_point now) {
  const auto entry = reads_.find(read_id);
  KESTREL_CHECK(entry != reads_.end(), "read_id={} is not in progress", read_id);
  entry->second.callback = [](const auto&) {};
  finish_read(entry, absl::CancelledError(), now);
}

void ReadCoordinator::handle_read_response(AttemptId attempt_id,
                                           const Result<pb::ReadResponse>& response,
                                           const Instant& now) {
  const auto handle = pending_attempts_.extract(attempt_id);
  KESTREL_CHECK(!handle.empty(), "attempt_id={} is not pending", attempt_id);
  const PendingAttempt& attempt = handle.mapped();
  // Work beyond the allowance waits for idle capacity, so its latency says nothing about the node.
  std::optional<Clock::duration> latency;
  if (response.ok() && response->spent_work() <= attempt.work_allowance)
    latency = now.steady - attempt.sent_at;
  attempt.node->finish_attempt(response.ok(), latency, now.steady);
  if (response.ok()) {
    freshness_.observe_log_time(response->applied_time_ms());
    attempt.node->observe_position(response->applied_position(), history_, now.steady);
    TierPolicy& policy = policies_[attempt.tier];
    ConcurrencyLimit& limit = policy.concurrency_limits[attempt.client_id];
    limit.add_response(get_congestion(*response, attempt.deadline - attempt.sent_at), now.steady);
    limit.share_overload(policy.overloaded_until);
    contention_.add_response(attempt.tier, *response, now.steady);
    policy.spare_capacity.add_queue_delay(response->queue_delay_us());
    attempt.node->observe_answer(attempt.sent_at);
    attempt.node->observe_cpu_share(response->cpu_share(), now.steady);
    // A cancelled attempt is incomplete, but leaving out the late ones would bias the delays.
    if (latency && (*latency > attempt.hedge_delay->get_hedge_delay() ||
                    std::ranges::count(response->outcomes(), pb::TARGET_OUTCOME_COMPLETE) > 0)) {
      attempt.hedge_delay->add_latency(*latency);
    }
  }
  if (const auto entry = reads_.find(attempt.read_id); entry != reads_.end()) {
    Read& read = entry->second;
    if (read.plan && read.plan_count == attempt.plan_count) {
      AttemptProfile& profile = read.profile[attempt.profile_index];
      profile.duration = now.steady - attempt.sent_at;
      profile.failure = find_attempt_failure(response);
      read.plan->find_tier(attempt.tier)
          ->handle_response(attempt.attempt_index, response.ok() ? &*response : nullptr,
                            now.steady);
      advance_read(entry, now);
    }
  }
}

void ReadCoordinator::handle_probe_response(std::size_t node_id,
                                            const Result<pb::ProbeResponse>& response,
                                            const Instant& now) {
  NodeHealth& node = nodes_[node_id];
  node.finish_probe(response.ok(), now.steady);
  if (!response.ok()) return;
  freshness_.observe_log_time(response->applied_time_ms());
  node.observe_position(response->applied_position(), history_, now.steady);

  const std::size_t node_index = std::ranges::find(view_->nodes, &node) - view_->nodes.begin();
  if (node_index == view_->nodes.size()) return;
  const absl::flat_hash_set<SegmentId> ready_ids(response->ready_segment_ids().begin(),
                                                 response->ready_segment_ids().end());
  node.clear_unready_segments();
  for (const SegmentId segment_id : view_->topology->nodes[node_index].segment_ids) {
    if (!ready_ids.contains(segment_id)) node.mark_segment_unready(segment_id);
  }
}

void ReadCoordinator::advance_clock(const Instant& now) {
  if (now.steady >= next_probe_at_) {
    track_readiness(now);
    send_probes(now.steady);
    for (TierPolicy& policy : policies_) {
      absl::erase_if(policy.concurrency_limits,
                     [&](const auto& entry) { return entry.second.is_idle(now.steady); });
    }
  }
  absl::InlinedVector<ReadId, 16> due_ids;
  for (const auto& [wakeup, read_id] : wakeups_) {
    if (wakeup > now.steady) break;
    due_ids.push_back(read_id);
  }
  for (const ReadId read_id : due_ids) {
    if (const auto entry = reads_.find(read_id); entry != reads_.end()) advance_read(entry, now);
  }
}

Deadline ReadCoordinator::get_next_wakeup() const {
  return wakeups_.empty() ? next_probe_at_ : std::min(next_probe_at_, wakeups_.begin()->first);
}

void ReadCoordinator::advance_read(ReadMap::iterator entry, const Instant& now) {
  Read& read = entry->second;
  if (!read.plan) {
    if (Status status = plan_read(read, now); !status.ok())
      return finish_read(entry, status, now.steady);
  }
  if (!read.plan) {
    const Clock::duration interval =
        std::clamp((now.steady - read.spec.received_at) / 8, kMinPollInterval, kMaxPollInterval);
    return schedule_read(entry, std::min(now.steady + interval, get_cutoff(read.spec, kHot)));
  }
  ReadPlan& plan = *read.plan;
  const bool is_expiring = check_plan_expiry(read, plan, now);
  plan.advance_clock(now.steady);
  update_slots(entry->first, read, plan, now.steady);
  if (!plan.is_finished()) {
    send_attempts(entry->first, read, plan, now.steady);
    Deadline wakeup = std::min({plan.get_next_wakeup(), read.expiry_check_at,
                                read.slot_wait_deadline.value_or(Deadline::max())});
    for (const auto& deadline : read.slot_deadlines)
      wakeup = std::min(wakeup, deadline.value_or(Deadline::max()));
    return schedule_read(entry, wakeup);
  }
  ReadResult result = plan.take_result();
  const bool has_covered_range = std::ranges::any_of(result.coverage.ranges, is_covered);
  const bool is_deepened =
      has_covered_range && needs_deeper_search(read.spec.request.search(), result.images);
  if (is_deepened) {
    deepen_search(*read.spec.request.mutable_search());
    for (CoverageRange& range : read.shallow_result.emplace(result).coverage.ranges) {
      if (is_covered(range)) range.outcome = {RangeStatus::kPartial, Failure::kTimeout};
    }
    read.shallow_result->statistics.is_first_hit_exact = false;
  }
  if (is_deepened || should_replan(read, result.coverage, &plan.get_topology() != get_topology(),
                                   is_expiring, now)) {
    drop_plan(entry->first, read, now.steady);
    return advance_read(entry, now);
  }
  if (!has_covered_range && read.shallow_result &&
      read.shallow_result->images.size() > result.images.size() &&
      freshness_.is_fresh(read.shallow_result->coverage.read_position, now)) {
    result = *std::move(read.shallow_result);
  }
  if (!freshness_.is_fresh(result.coverage.read_position, now)) {
    return finish_read(entry, make_stale_error(), now.steady);
  }
  select_images(read.spec.request, result.images);
  finish_read(entry, std::move(result), now.steady);
}

bool ReadCoordinator::check_plan_expiry(Read& read, ReadPlan& plan, const Instant& now) const {
  if (now.steady < read.expiry_check_at) return false;
  const Deadline expiry = get_plan_expiry(freshness_, plan.get_read_position(), now);
  read.expiry_check_at = std::max(expiry, now.steady + kMaxPollInterval);
  // Unless the log has confirmed a later position, the next confirmation may renew this one.
  if (now.steady < expiry || freshness_.get_confirmed_position(0, now) <= plan.get_read_position())
    return false;
  plan.lower_cutoff(now.steady);
  return true;
}

void ReadCoordinator::update_slots(ReadId read_id, Read& read, ReadPlan& plan,
                                   Clock::time_point now) {
  for (const Tier tier : kTiers) {
    TierRead* tier_read = plan.find_tier(tier);
    if (tier_read == nullptr) continue;
    if (!tier_read->is_reading() || now >= read.slot_deadlines[tier].value_or(Deadline::max())) {
      // A tier that waits for the other one must not hold up the reads of its own.
      read.is_suspended[tier] = !tier_read->is_reading();
      release_slot(read_id, read, tier, now);
      continue;
    }
    const bool is_resumed = std::exchange(read.is_suspended[tier], false);
    if (read.is_admitted[tier] && !is_resumed) continue;
    ConcurrencyLimit& limit = policies_[tier].concurrency_limits[read.spec.request.client_id()];
    // can_start_read() has applied the hot tier's limit.
    if (tier == kCold && !read.is_admitted[tier] && !limit.has_free_slot(now)) {
      read.slot_wait_deadline =
          read.slot_wait_deadline.value_or(now + (tier_read->get_next_wakeup() - now) / 2);
      if (now < *read.slot_wait_deadline) return limit.add_waiting_read(read_id);
      release_slot(read_id, read, tier, now);
      return plan.shed_cold_tier(now);
    }
    if (tier == kCold && std::exchange(read.slot_wait_deadline, std::nullopt))
      limit.remove_waiting_read(read_id);
    read.is_admitted[tier] = true;
    read.slot_deadlines[tier] = now + ConcurrencyLimit::kMaxSlotDuration;
    limit.add_read();
    wake_waiting_read(limit, now);
  }
}

void ReadCoordinator::release_slot(ReadId read_id, Read& read, Tier tier, Clock::time_point now) {
  const bool was_waiting = tier == kCold && std::exchange(read.slot_wait_deadline, std::nullopt);
  if (!was_waiting && !std::exchange(read.slot_deadlines[tier], std::nullopt)) return;
  ConcurrencyLimit& limit = policies_[tier].concurrency_limits[read.spec.request.client_id()];
  was_waiting ? limit.remove_waiting_read(read_id) : limit.remove_read();
  wake_waiting_read(limit, now);
}

void ReadCoordinator::wake_waiting_read(ConcurrencyLimit& limit, Clock::time_point now) {
  const std::optional<ReadId> read_id = limit.take_waiting_read(now);
  if (!read_id) return;
  const auto entry = reads_.find(*read_id);
  KESTREL_CHECK(entry != reads_.end(), "the waiting read_id={} is not in progress", *read_id);
  schedule_read(entry, now);
}

Status ReadCoordinator::plan_read(Read& read, const Instant& now) {
  const bool can_wait = now.steady - read.spec.received_at < read.spec.timeout / 2;
  if (!is_ready(now)) {
    // After a clock jump, the next confirmation restores freshness.
    return can_wait && freshness_.is_log_reachable(now) ? Status() : make_stale_error();
  }
  if (has_been_stale_) track_readiness(now);
  // The probes tell which replicas are reachable and have caught up.
  if (has_recovered_ && can_wait && is_connecting(now.steady)) return {};
  const LogPosition applied_position = history_.get_newest().position;
  const LogPosition required_position =
      std::max(read.spec.min_position, view_->topology->min_read_position);
  if (applied_position < required_position) {
    if (now.steady < get_cutoff(read.spec, kHot)) return {};
    return make_error(StatusCode::kDeadlineExceeded,
                      "min_log_position={} was not reached within the timeout: applied_position={}",
                      required_position, applied_position);
  }
  const LogPosition confirmed_position =
      freshness_.get_confirmed_position(kMaxToleratedLag.count(), now);
  const ReadPlan& plan = read.plan.emplace(
      read.spec, view_, policies_, history_,
      std::clamp(confirmed_position, required_position, applied_position), now.steady);
  ++read.plan_count;
  read.expiry_check_at = std::max(get_plan_expiry(freshness_, plan.get_read_position(), now),
                                  now.steady + kMaxPollInterval);
  read.spec.request.set_read_id(mix_bits(mix_bits(seed_) + next_id_++));
  read.spec.request.set_watermark(plan.get_topology().manifest.watermark());
  read.spec.request.set_read_position(plan.get_read_position());
  return {};
}

void ReadCoordinator::send_attempts(ReadId read_id, Read& read, ReadPlan& plan,
                                    Clock::time_point now) {
  for (const Tier tier : kTiers) {
    TierRead* tier_read = plan.find_tier(tier);
    while (read.is_admitted[tier] && tier_read->has_unsent_attempt()) {
      const std::size_t attempt_index = tier_read->take_attempt(read.spec.request, now);
      const Attempt& attempt = tier_read->get_attempt(attempt_index);
      const AttemptId attempt_id = next_id_++;
      const pb::ReadRequest& request = read.spec.request;
      pending_attempts_[attempt_id] = {
          .read_id = read_id,
          .client_id = request.client_id(),
          .plan_count = read.plan_count,
          .tier = tier,
          .attempt_index = attempt_index,
          .node = attempt.node,
          .hedge_delay = attempt.hedge_delay,
          .sent_at = now,
          .deadline = now + std::chrono::microseconds(request.timeout_us()),
          .work_allowance = request.work_allowance(),
          .profile_index = read.profile.size()};
      read.profile.reserve(kExpectedAttemptCount);
      read.profile.push_back({attempt.node->get_endpoint().name, tier,
                              static_cast<std::uint32_t>(attempt.target_indexes.size())});
      read.attempt_ids.push_back(attempt_id);
      attempt.node->start_attempt(now);
      transport_.send_read(attempt.node->get_endpoint(), attempt_id, request);
    }
  }
}

void ReadCoordinator::drop_plan(ReadId read_id, Read& read, Clock::time_point now) {
  for (const Tier tier : kTiers) release_slot(read_id, read, tier, now);
  read.is_admitted = {};
  read.plan.reset();
  for (const AttemptId attempt_id : read.attempt_ids) {
    const auto pending = pending_attempts_.find(attempt_id);
    if (pending == pending_attempts_.end()) continue;
    const bool is_overdue = now >= pending->second.deadline;
    AttemptProfile& profile = read.profile[pending->second.profile_index];
    profile.duration = now - pending->second.sent_at;
    if (is_overdue) profile.failure = Failure::kTimeout;
    // A lookup costs a node no more than its cancellation would.
    if (is_overdue || read.spec.request.has_lookup()) continue;
    pb::CancelReadRequest request;
    request.set_read_id(read.spec.request.read_id());
    transport_.send_cancel(pending->second.node->get_endpoint(), request);
  }
  read.attempt_ids.clear();
}

// A new plan is not a retry: it needs a new manifest or read position, or follows a long wait.
bool ReadCoordinator::should_replan(const Read& read, const Coverage& coverage,
                                    bool is_topology_outdated, bool is_expiring,
                                    const Instant& now) const {
  const Clock::duration elapsed = now.steady - read.spec.received_at;
  if (elapsed > read.spec.timeout * 2 / 3) return false;
  for (const CoverageRange& range : coverage.ranges) {
    const Failure failure = range.outcome.failure;
    if (failure == Failure::kNotLoaded && is_topology_outdated) return true;
    const bool may_be_waiting = failure == Failure::kLagging && read.spec.min_position > 0;
    if (may_be_waiting && elapsed > read.plan_count * 1s) return true;
  }
  return read.plan_count == 1 && (is_expiring || !freshness_.is_fresh(coverage.read_position, now));
}

void ReadCoordinator::finish_read(ReadMap::iterator entry, Result<ReadResult> result,
                                  Clock::time_point now) {
  const ReadCallback callback = std::move(entry->second.callback);
  drop_plan(entry->first, entry->second, now);
  if (result.ok()) result->profile = std::move(entry->second.profile);
  wakeups_.erase({entry->second.wakeup, entry->first});
  reads_.erase(entry);
  callback(std::move(result));
}

void ReadCoordinator::schedule_read(ReadMap::iterator entry, Deadline wakeup) {
  wakeups_.erase({std::exchange(entry->second.wakeup, wakeup), entry->first});
  wakeups_.insert({wakeup, entry->first});
}

// A stale gateway may have been cut off, together with some nodes that then seemed up to date.
void ReadCoordinator::track_readiness(const Instant& now) {
  if (!is_ready(now)) {
    has_been_stale_ = now.steady >= connecting_until_;
  } else if (std::exchange(has_been_stale_, false)) {
    for (NodeHealth* node : view_->nodes) {
      node->forget_finished_calls();
      transport_.restart_connecting(node->get_endpoint());
    }
    has_recovered_ = true;
    connecting_until_ = now.steady + kMaxConnectingDuration;
    next_probe_at_ = now.steady;
  }
}

void ReadCoordinator::send_probes(Clock::time_point now) {
  next_probe_at_ = now + kProbeInterval;
  if (!view_ || history_.is_empty()) return;
  connecting_until_ = std::min(connecting_until_, now + kMaxConnectingDuration);
  for (NodeHealth* node : view_->nodes) {
    if (!node->is_probe_due(now)) continue;
    node->start_probe(now);
    transport_.send_probe(node->get_endpoint());
  }
}

}  // namespace kestrel::query

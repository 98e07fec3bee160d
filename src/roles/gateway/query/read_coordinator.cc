#include "roles/gateway/query/read_coordinator.h"

#include <algorithm>

#include "base/bytes.h"

namespace kestrel::query {
namespace {

using namespace std::chrono_literals;

constexpr auto kProbeInterval = 100ms;
constexpr auto kMaxConnectingDuration = 1s;
constexpr Clock::duration kMinPollInterval = 250us;
constexpr Clock::duration kMaxPollInterval = 20ms;

Status make_stale_error() {
  return make_error(StatusCode::kUnavailable,
                    "the log has not confirmed this gateway's visibility state within {} ms",
                    kFreshnessBoundMs);
}

}  // namespace

ReadCoordinator::ReadCoordinator(Transport& transport, std::uint64_t seed) : transport_(transport) {
  for (const Tier tier : kTiers) policies_[tier].random.seed(mix_bits(mix_bits(seed) + tier));
}

void ReadCoordinator::set_topology(std::shared_ptr<const Topology> topology) {
  auto view = std::make_shared<ClusterView>();
  for (const Topology::Node& node : topology->nodes) {
    const auto known = std::ranges::find_if(nodes_, [&](const NodeHealth& health) {
      return health.get_endpoint().name == node.name &&
             health.get_endpoint().address == node.address;
    });
    view->nodes.push_back(known != nodes_.end() ? &*known
                                                : &nodes_.emplace_back(NodeEndpoint{
                                                      nodes_.size(), node.name, node.address}));
  }
  view->topology = std::move(topology);
  view_ = std::move(view);
}

bool ReadCoordinator::is_ready(const Instant& now) const {
  return view_ && !history_.is_empty() && freshness_.is_fresh(history_.get_newest().position, now);
}

bool ReadCoordinator::is_connecting(Clock::time_point now) const {
  return now < connecting_until_ && !std::ranges::all_of(nodes_, &NodeHealth::has_finished_call);
}

void ReadCoordinator::start_read(ReadSpec spec, ReadCallback callback, const Instant& now) {
  const auto entry = reads_.try_emplace(reads_.end(), next_id_++);
  entry->second.spec = std::move(spec);
  entry->second.callback = std::move(callback);
  advance_read(entry, now);
}

void ReadCoordinator::handle_read_response(AttemptId attempt_id,
                                           const Result<pb::ReadResponse>& response,
                                           const Instant& now) {
  const auto handle = pending_attempts_.extract(attempt_id);
  KESTREL_CHECK(!handle.empty(), "attempt_id={} is not pending", attempt_id);
  const PendingAttempt& attempt = handle.mapped();
  attempt.node->finish_attempt(response.ok(), attempt.sent_at, now.steady);
  if (response.ok()) {
    freshness_.observe_log_time(response->applied_time_ms());
    attempt.node->observe_position(response->applied_position(), history_, now.steady);
    if (std::ranges::count(response->outcomes(), pb::TARGET_OUTCOME_COMPLETE) > 0) {
      attempt.hedge_delay->add_latency(now.steady - attempt.sent_at);
    }
  }
  const auto entry = reads_.find(attempt.read_id);
  if (entry == reads_.end()) return;
  Read& read = entry->second;
  if (!read.plan || read.plan_count != attempt.plan_count) return;
  read.plan->find_tier(attempt.tier)
      ->handle_response(attempt.attempt_index, response.ok() ? &*response : nullptr, now.steady);
  advance_read(entry, now);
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
  if (now.steady >= next_probe_at_) send_probes(now.steady);
  next_wakeup_ = next_probe_at_;
  for (auto next = reads_.begin(); next != reads_.end();) {
    const auto entry = next++;
    if (entry->second.wakeup <= now.steady) {
      advance_read(entry, now);
    } else {
      next_wakeup_ = std::min(next_wakeup_, entry->second.wakeup);
    }
  }
}

void ReadCoordinator::advance_read(ReadMap::iterator entry, const Instant& now) {
  Read& read = entry->second;
  if (!read.plan) {
    if (Status status = plan_read(read, now); !status.ok()) return finish_read(entry, status);
  }
  if (!read.plan) {
    const Clock::duration interval =
        std::clamp((now.steady - read.spec.received_at) / 8, kMinPollInterval, kMaxPollInterval);
    return schedule_read(read, std::min(now.steady + interval, get_cutoff(read.spec, kHot)));
  }
  ReadPlan& plan = *read.plan;
  plan.advance_clock(now.steady);
  if (!plan.is_finished()) {
    send_attempts(entry->first, read, plan, now.steady);
    return schedule_read(read, plan.get_next_wakeup());
  }
  ReadResult result = plan.make_result();
  if (should_replan(read, result.coverage, &plan.get_topology() != get_topology(), now)) {
    read.plan.reset();
    return advance_read(entry, now);
  }
  if (!freshness_.is_fresh(result.coverage.read_position, now)) {
    return finish_read(entry, make_stale_error());
  }
  finish_read(entry, std::move(result));
}

Status ReadCoordinator::plan_read(Read& read, const Instant& now) {
  if (!is_ready(now)) {
    // After a clock jump, the next confirmation restores freshness.
    const bool can_wait = now.steady - read.spec.received_at < read.spec.timeout / 2;
    return can_wait && freshness_.is_log_reachable(now) ? Status() : make_stale_error();
  }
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
  read.spec.request.set_watermark(plan.get_topology().manifest.watermark());
  read.spec.request.set_read_position(plan.get_read_position());
  return {};
}

void ReadCoordinator::send_attempts(std::uint64_t read_id, Read& read, ReadPlan& plan,
                                    Clock::time_point now) {
  for (const Tier tier : kTiers) {
    TierRead* tier_read = plan.find_tier(tier);
    while (tier_read != nullptr && tier_read->has_unsent_attempt()) {
      const std::size_t attempt_index = tier_read->take_attempt(read.spec.request, now);
      const Attempt& attempt = tier_read->get_attempt(attempt_index);
      const AttemptId attempt_id = next_id_++;
      pending_attempts_[attempt_id] = {read_id,      read.plan_count,     tier, attempt_index,
                                       attempt.node, attempt.hedge_delay, now};
      attempt.node->start_attempt(now);
      transport_.send_read(attempt.node->get_endpoint(), attempt_id, read.spec.request);
    }
  }
}

// A new plan is not a retry: it needs a new manifest or read position, or follows a long wait.
bool ReadCoordinator::should_replan(const Read& read, const Coverage& coverage,
                                    bool is_topology_outdated, const Instant& now) const {
  const Clock::duration elapsed = now.steady - read.spec.received_at;
  if (elapsed > read.spec.timeout * 2 / 3) return false;
  for (const CoverageRange& range : coverage.ranges) {
    const Failure failure = range.outcome.failure;
    if (failure == Failure::kNotLoaded && is_topology_outdated) return true;
    const bool may_be_waiting = failure == Failure::kLagging && read.spec.min_position > 0;
    if (may_be_waiting && elapsed > read.plan_count * 1s) return true;
  }
  return read.plan_count == 1 && !freshness_.is_fresh(coverage.read_position, now);
}

void ReadCoordinator::finish_read(ReadMap::iterator entry, Result<ReadResult> result) {
  const ReadCallback callback = std::move(entry->second.callback);
  reads_.erase(entry);
  callback(std::move(result));
}

void ReadCoordinator::schedule_read(Read& read, Deadline wakeup) {
  read.wakeup = wakeup;
  next_wakeup_ = std::min(next_wakeup_, wakeup);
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

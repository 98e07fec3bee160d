#include "roles/gateway/query/node_health.h"

#include <algorithm>
#include <utility>

#include "cluster/log_client/poll_schedule.h"

namespace kestrel::query {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr auto kEjectionSilence = 250ms;
constexpr auto kUnresponsiveSilence = 1s;
constexpr auto kRecoveryDuration = 2s;
constexpr auto kIdleProbeInterval = 1000ms;
// A node that runs only a long search is silent too, and must not be ejected for it.
constexpr auto kProbedSilence = 100ms;
constexpr auto kLatencyLifetime = 100ms;
constexpr auto kNegligibleLag = 2ms;
constexpr auto kHighLag = 100ms + log_client::kMaxPollInterval;
// A node is assumed to apply a record within this time of the gateway, plus its last known lag.
constexpr auto kApplyMargin = 30ms;
// The weight of a preferred node's outstanding attempts and of the fixed part of its cost. It gets
// all of a loop's attempts, so several are outstanding even if none waits. See
// journal/local-replica.md.
constexpr double kPreferredWeight = 0.125;
// A loop sees only its own attempts, and latency shows load only once reads queue. So the cost also
// grows with the square of the node's CPU share plus this. See journal/viral-product.md.
constexpr double kNegligibleCpuShare = 0.03;
constexpr Seconds kCpuShareAveragingTime{1};

}  // namespace

void NodeHealth::set_zone(const std::string& zone, const std::string& gateway_zone) {
  zone_ = zone;
  is_in_gateway_zone_ = !zone.empty() && zone == gateway_zone;
}

void NodeHealth::start_attempt(Clock::time_point now) {
  ++outstanding_count_;
  silent_since_ = silent_since_.value_or(now);
}

void NodeHealth::finish_attempt(bool has_response, std::optional<Clock::duration> sample,
                                Clock::time_point now) {
  --outstanding_count_;
  if (sample) {
    const auto latency = std::min<Clock::duration>(*sample, kEjectionSilence);
    const bool is_mean_outdated = now - latency_updated_at_ > kLatencyLifetime;
    mean_latency_ += (latency - mean_latency_) / (is_mean_outdated ? 1 : 8);
    latency_updated_at_ = now;
  }
  finish_call(has_response, now);
}

void NodeHealth::observe_cpu_share(double share, Clock::time_point now) {
  const double weight = (now - std::exchange(cpu_share_updated_at_, now)) / kCpuShareAveragingTime;
  cpu_share_ += std::min(weight, 1.0) * (share - cpu_share_);
}

bool NodeHealth::is_probe_due(Clock::time_point now) const {
  if (is_probing_) return false;
  if (!last_call_finished_at_ || !unready_segment_ids_.empty()) return true;
  const bool is_unhealthy = has_failed_ || lag_ > kHighLag || get_silence(now) > kProbedSilence;
  return is_unhealthy || now - *last_call_finished_at_ >= kIdleProbeInterval;
}

void NodeHealth::start_probe(Clock::time_point now) {
  is_probing_ = true;
  silent_since_ = silent_since_.value_or(now);
}

void NodeHealth::finish_probe(bool has_response, Clock::time_point now) {
  is_probing_ = false;
  finish_call(has_response, now);
}

void NodeHealth::finish_call(bool has_response, Clock::time_point now) {
  last_call_finished_at_ = now;
  if (has_response) {
    if (has_failed_ || get_silence(now) > kEjectionSilence) {
      recovering_until_ = now + kRecoveryDuration;
    }
    silent_since_.reset();
    if (outstanding_count_ > 0 || is_probing_) silent_since_ = now;
  }
  has_failed_ = !has_response;
}

void NodeHealth::observe_position(LogPosition applied_position, const PositionHistory& history,
                                  Clock::time_point now) {
  applied_position_ = applied_position;
  position_reported_at_ = now;
  // A gateway that has just caught up has applied even old records recently. The log's clock can
  // jump, so a backlog alone never excludes a node.
  const Clock::duration backlog = history.get_backlog(applied_position) - kHighLag;
  lag_ = std::max(history.get_lag(applied_position, now),
                  std::min<Clock::duration>(backlog, kMaxToleratedLag));
}

NodeRank NodeHealth::get_rank(Clock::duration suspect_delay, double random_fraction,
                              Clock::time_point now) const {
  const Clock::duration silence = get_silence(now);
  const std::uint32_t limit = is_unresponsive(now)         ? kMaxOutstandingWhileUnresponsive
                              : silence > kEjectionSilence ? kMaxOutstandingWhileSilent
                                                           : kMaxOutstanding;
  if (outstanding_count_ >= limit) return NodeRank::kFull;
  if (has_failed_ || silence > kEjectionSilence || is_too_far_behind()) return NodeRank::kEjected;
  if (lag_ > kHighLag) return NodeRank::kLagging;
  if (silence > suspect_delay) return NodeRank::kSuspect;
  if (recovering_until_ - now > random_fraction * kRecoveryDuration) return NodeRank::kRecovering;
  return NodeRank::kHealthy;
}

bool NodeHealth::has_unready_segment(std::span<const SegmentId> segment_ids) const {
  return !unready_segment_ids_.empty() && std::ranges::any_of(segment_ids, [&](SegmentId id) {
    return unready_segment_ids_.contains(id);
  });
}

double NodeHealth::estimate_cost(bool is_preferred, Clock::duration suspect_delay,
                                 Clock::time_point now) const {
  // The mean loses weight with age, so a node that was slow is tried again.
  const double age = Seconds(now - latency_updated_at_).count();
  const double weight = is_preferred ? kPreferredWeight : 1;
  const Seconds latency = Seconds(mean_latency_) / (1 + 4 * age) + weight * suspect_delay / 2;
  const double share_age = (now - cpu_share_updated_at_) / kCpuShareAveragingTime;
  const double load = kNegligibleCpuShare + cpu_share_ / std::max(1.0, share_age);
  return (1 + weight * outstanding_count_) * latency.count() * load * load;
}

LogPosition NodeHealth::estimate_position(const PositionHistory& history,
                                          LogPosition preferred_position,
                                          Clock::time_point now) const {
  // Nodes poll a steady stream at different times. Reads stay behind the slowest poll, so that none
  // waits, and no answer sets a preferred position that other nodes lack.
  constexpr auto kStreamMargin = log_client::kMaxPollInterval + kApplyMargin;
  const LogPosition settled_position = history.get_position_at(now - kStreamMargin);
  if (lag_ <= kStreamMargin &&
      settled_position != history.get_position_at(now - 2 * kStreamMargin)) {
    return std::max(settled_position, preferred_position);
  }
  const LogPosition position =
      std::max(applied_position_, lag_ <= kNegligibleLag ? preferred_position : 0);
  // A lagging node may have stalled, and is probed often enough to need no extrapolation.
  if (lag_ > kHighLag || now - position_reported_at_ < kApplyMargin) return position;
  return std::max(position, history.get_position_at(now - lag_ - kApplyMargin));
}

bool NodeHealth::is_unresponsive(Clock::time_point now) const {
  return get_silence(now) > kUnresponsiveSilence;
}

Clock::duration NodeHealth::get_silence(Clock::time_point now) const {
  return now - silent_since_.value_or(now);
}

}  // namespace kestrel::query

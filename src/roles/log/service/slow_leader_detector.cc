#include "roles/log/service/slow_leader_detector.h"

#include <algorithm>
#include <vector>

namespace kestrel::log {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kPingInterval{200};
constexpr milliseconds kMaxFastLatency{50};
constexpr milliseconds kMinSteadyDuration{3000};
constexpr milliseconds kMinSlowLatency{150};
// Leaves time for an election within the 4 s for which gateways answer without the log.
constexpr milliseconds kMinSlowDuration{900};
// By then a peer has noticed a slowness that it shares.
constexpr milliseconds kPeerReactionTime = 2 * kPingInterval;

void update_start_time(std::optional<Clock::time_point>& start_time, bool holds_condition,
                       Clock::time_point now) {
  start_time = holds_condition ? std::optional(start_time.value_or(now)) : std::nullopt;
}

}  // namespace

void SlowLeaderDetector::record_tick(const std::set<std::string>& peer_names,
                                     std::uint64_t leading_term, Clock::time_point now) {
  stalls_.record_tick(now);
  std::erase_if(peers_, [&](const auto& entry) { return !peer_names.contains(entry.first); });
  for (const std::string& name : peer_names) peers_.try_emplace(name);
  const Clock::duration latency = measure_quorum_latency(now);
  const bool has_stalled = stalls_.get_last_stall_end(now) == now;
  update_start_time(fast_since_, latency <= kMaxFastLatency, now);
  update_start_time(slow_since_, latency >= kMinSlowLatency && !has_stalled, now);
  if (std::exchange(leading_term_, leading_term) != leading_term) {
    term_started_at_ = now;
    has_led_steadily_ = false;
  }
  has_led_steadily_ |= is_steady(now) && now - term_started_at_ >= kMinSteadyDuration;
}

bool SlowLeaderDetector::start_ping(const std::string& peer_name, Clock::time_point now) {
  Peer& peer = peers_.at(peer_name);
  if (peer.ping_sent_at || now < peer.next_ping_at) return false;
  peer.ping_sent_at = now;
  return true;
}

void SlowLeaderDetector::finish_ping(const std::string& peer_name,
                                     const pb::ReplicaDescription* response,
                                     Clock::time_point now) {
  const auto entry = peers_.find(peer_name);
  if (entry == peers_.end()) return;
  Peer& peer = entry->second;
  const Clock::time_point sent_at = peer.ping_sent_at.value_or(now);
  peer = {.next_ping_at = sent_at + kPingInterval};
  if (response == nullptr || response->is_recovering()) return;
  peer.round_trip = now - sent_at;
  if (response->is_steady()) peer.steady_at = sent_at;
}

Clock::duration SlowLeaderDetector::measure_quorum_latency(Clock::time_point now) const {
  std::vector<Clock::duration> latencies = {Clock::duration()};
  for (const auto& [name, peer] : peers_)
    latencies.push_back(std::max(peer.round_trip, now - peer.ping_sent_at.value_or(now)));
  std::ranges::sort(latencies);
  return latencies[latencies.size() / 2];
}

bool SlowLeaderDetector::is_steady(Clock::time_point now) const {
  return fast_since_ && now - *fast_since_ >= kMinSteadyDuration &&
         stalls_.is_running_steadily(now);
}

bool SlowLeaderDetector::should_resign(Clock::time_point now) const {
  if (leading_term_ == 0) return false;
  // A link that the leader's own traffic saturates would be as slow on the next leader.
  const bool has_slow_link =
      has_led_steadily_ && slow_since_ && now - *slow_since_ >= kMinSlowDuration;
  if (!has_slow_link && !stalls_.is_stalling_repeatedly(now)) return false;
  const Clock::time_point min_steady_at =
      has_slow_link ? *slow_since_ + kPeerReactionTime : now - kMinSlowDuration;
  const std::size_t steady_count = std::ranges::count_if(
      peers_, [&](const auto& entry) { return entry.second.steady_at >= min_steady_at; });
  return 2 * steady_count > peers_.size() + 1;
}

}  // namespace kestrel::log

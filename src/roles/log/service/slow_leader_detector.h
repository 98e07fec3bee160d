// Decides, without I/O, whether the leader should resign because it is slower than its followers.
//
// Each replica pings the other voters, so a follower knows how long it would take to reach a
// majority, without the leader. The leader resigns only in favor of a majority that is steadily
// fast. If the network or all machines are slow, it stays. See journal/gray-failures.md.
// Not thread-safe.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/stall_history.h"
#include "cluster/proto/log.pb.h"

namespace kestrel::log {

class SlowLeaderDetector {
 public:
  // Call it every StallHistory::kTickInterval, and then start_ping for each of `peer_names`, which
  // are the other voters. `leading_term` is 0 unless this replica leads.
  void record_tick(const std::set<std::string>& peer_names, std::uint64_t leading_term,
                   Clock::time_point now);
  // Returns false unless a ping is due.
  bool start_ping(const std::string& peer_name, Clock::time_point now);
  // `response` is null after a failure.
  void finish_ping(const std::string& peer_name, const pb::ReplicaDescription* response,
                   Clock::time_point now);

  // Whether this replica has reached a majority quickly, and has not stalled, for some seconds.
  bool is_steady(Clock::time_point now) const;
  bool should_resign(Clock::time_point now) const;

 private:
  struct Peer {
    std::optional<Clock::time_point> ping_sent_at;
    Clock::time_point next_ping_at;
    Clock::duration round_trip = Clock::duration::max();  // Also if it cannot vote.
    // When the last answered ping was sent, if the response had is_steady.
    Clock::time_point steady_at = Clock::time_point::min();
  };

  // The time to reach enough peers for a majority with this replica.
  Clock::duration measure_quorum_latency(Clock::time_point now) const;

  std::map<std::string, Peer> peers_;
  StallHistory stalls_;
  std::optional<Clock::time_point> fast_since_;
  std::optional<Clock::time_point> slow_since_;
  std::uint64_t leading_term_ = 0;
  Clock::time_point term_started_at_;
  bool has_led_steadily_ = false;  // In leading_term_.
};

}  // namespace kestrel::log

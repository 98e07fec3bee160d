// Decides, without I/O, whether this gateway is isolated: another one reaches partitions or the log
// and it does not, so a load balancer should prefer that one.
//
// A gateway is lenient with itself and strict in what it reports. It misses a partition only after
// a long silence of all replicas, but reports it as unsteady after any recent short one. So a dead
// or slow search node isolates no gateway, and two gateways never yield to each other. See
// journal/gray-failures.md. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/stall_history.h"
#include "base/status.h"
#include "cluster/proto/log.pb.h"
#include "roles/gateway/query/topology.h"

namespace kestrel::gateway {

class IsolationDetector {
 public:
  // How often to probe each search node, and to compare with the peers if that is needed.
  static constexpr std::chrono::milliseconds kProbeInterval{200};

  explicit IsolationDetector(std::string gateway_name) : gateway_name_(std::move(gateway_name)) {}

  // Call it every StallHistory::kTickInterval.
  // `confirmed_at` is when the log last confirmed the gateway's state.
  void record_tick(std::shared_ptr<const query::Topology> topology, Clock::time_point confirmed_at,
                   Clock::time_point now);
  // For the probe that was sent at `sent_at`.
  void record_response(const std::string& node_name, bool has_steady_gateway,
                       Clock::time_point sent_at, Clock::time_point now);
  // Whether this gateway reaches the log and every partition. Search nodes relay that to the
  // gateways that get no heartbeats from the log. Requires a tick.
  bool is_steady(Clock::time_point now) const;
  // For this gateway's heartbeat. Requires a tick.
  pb::GatewayReach measure_reach(Clock::time_point now) const;

  // Whether compare_with_peers could change is_isolated. Requires a tick.
  bool needs_peer_statuses(Clock::time_point now) const;
  // `status` was requested at `requested_at`. An error ends the isolation.
  void compare_with_peers(const Result<pb::ClusterStatus>& status, Clock::time_point requested_at,
                          Clock::time_point now);
  bool is_isolated() const { return is_isolated_ || is_cut_off_from_log_; }

 private:
  struct Contact {
    Clock::time_point silent_since;
    Clock::time_point last_gap_end = Clock::time_point::min();
    bool has_responded = false;
    // Until then, the node may relay steady probes that precede the log's silence.
    Clock::time_point old_reports_end = Clock::time_point::max();

    void record_response(Clock::time_point time);
    bool is_steady(Clock::time_point now) const;
  };

  void update_log_contact(Clock::time_point confirmed_at, Clock::time_point now);
  // The partitions that this gateway had not reached for a while at `time`, nor has since.
  std::uint32_t count_missed_partitions(Clock::time_point time, Clock::time_point now) const;
  // The partitions that have replicas, but none that satisfies `is_reached`.
  template <typename Predicate>
  std::uint32_t count_unreached_partitions(Predicate is_reached) const;

  const std::string gateway_name_;
  std::shared_ptr<const query::Topology> topology_;
  absl::flat_hash_map<std::string, Contact> contacts_;  // Of the nodes of topology_.
  StallHistory stalls_;
  bool is_isolated_ = false;  // By the partitions that it reaches.
  Contact log_contact_;
  // The first and the last of the current reports of a steady gateway that cannot be this one.
  std::optional<std::pair<Clock::time_point, Clock::time_point>> steady_peer_times_;
  bool is_cut_off_from_log_ = false;
};

}  // namespace kestrel::gateway

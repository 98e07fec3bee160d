#pragma once

#include <map>
#include <mutex>

#include "base/types.h"
#include "cluster/proto/log.pb.h"
#include "io/rpc/server.h"

namespace kestrel::log {

// Makes the search nodes that no ready gateway reaches not ready. Their own connections may work.
void mark_unreachable_nodes(pb::ClusterStatus& status);

// Lists `member` in status.refused_nodes, in place of a heartbeat that its earlier process sent.
void mark_replica_refused(const pb::LogMember& member, pb::ClusterStatus& status);

// The latest heartbeat of each node during one term of leadership. Thread-safe.
class NodeTable {
 public:
  void record_heartbeat(std::uint64_t term, pb::NodeStatus status, rpc::ConnectionHandle connection,
                        Clock::time_point now);
  // Sets status.nodes, status.refused_nodes and status.leader_age_ms.
  void fill_status(std::uint64_t term, Clock::time_point now, pb::ClusterStatus& status);
  // Sets only leader_age_ms, and the `nodes` of `role`.
  pb::ClusterStatus get_role_status(std::uint64_t term, const std::string& role,
                                    Clock::time_point now);
  // Returns the time of the first call of any method with `term`.
  Clock::time_point get_term_start(std::uint64_t term, Clock::time_point now);

 private:
  struct Heartbeat {
    pb::NodeStatus status;
    rpc::ConnectionHandle connection;
    Clock::time_point received_at;

    pb::NodeStatus make_status(Clock::time_point now) const;
  };

  void enter_term(std::uint64_t term, Clock::time_point now);

  std::mutex mutex_;  // Guards the fields below.
  std::uint64_t term_ = 0;
  Clock::time_point term_started_at_;
  std::map<std::string, Heartbeat> heartbeats_;
};

}  // namespace kestrel::log

#pragma once

#include "base/types.h"
#include "cluster/config/settings.h"
#include "roles/controller/planner/node_table.h"

namespace kestrel::planner {

inline constexpr TimeMs kMaxLoadTimeoutMs = 900'000;
// Longer than a node needs to release replaced segments and to retry a load.
inline constexpr TimeMs kRefusalTimeoutMs = 12'000;

// The state of the log at the manifest that is being planned from.
struct LogProgress {
  LogPosition position = 0;
  std::uint64_t uploaded_image_count = 0;
  // The log's clock, which one machine's wrong wall clock cannot advance.
  TimeMs time_ms = 0;
};

// The read-only input of each planning step. It borrows for the duration of one step.
struct ClusterView {
  const config::Settings& settings;
  const NodeTable& nodes;
  LogProgress log;
  // While true, the hot tier's limits do not fall, and a refused segment starts no handoff.
  bool has_hot_outage = false;

  // After this silence a node's partitions are replicated elsewhere.
  TimeMs get_node_timeout_ms() const {
    return std::max<TimeMs>(settings.controller_node_timeout_s * 1000, kUnresponsiveTimeoutMs);
  }
  // True for a node that sends heartbeats but cannot load, for example because its disk is full.
  bool is_node_stalled(const std::string& name) const {
    return nodes.get_load_stall_ms(name) >= kMaxLoadTimeoutMs;
  }
  bool is_node_dead(const std::string& name) const {
    return nodes.get_silence_ms(name) >= get_node_timeout_ms();
  }
  // True if the node will not load `partition` unless the controller frees memory or disk space.
  bool refuses_partition(const std::string& name, const pb::Partition& partition) const {
    return nodes.lacks_space_for(name, partition, kRefusalTimeoutMs) && !is_node_dead(name);
  }
};

}  // namespace kestrel::planner

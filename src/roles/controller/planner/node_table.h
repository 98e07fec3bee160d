// The controller's failure detector and its view of what each node has loaded. Not thread-safe.
//
// A node's silence counts only while the controller observes the heartbeat table. A log outage or
// a pause of the controller itself therefore makes no node look dead. A search node that no gateway
// reaches counts as silent, unless that holds for most of its tier: the gateways are then at fault.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "cluster/proto/manifest.pb.h"
#include "cluster/proto/node_status.pb.h"

namespace kestrel::planner {

// After this silence a node receives no new work and no commit waits for it.
inline constexpr TimeMs kUnresponsiveTimeoutMs = 3000;

struct PartitionUsage {
  std::uint64_t row_count = 0;  // Masked rows included.
  std::uint64_t masked_row_count = 0;
  std::uint64_t memory_bytes = 0;  // 0 until a replica reports it.
};

class NodeTable {
 public:
  void update_statuses(std::span<const pb::NodeStatus> statuses, TimeMs monotonic_time_ms);

  // The total time for which the controller has observed the table. Every timeout uses this clock.
  TimeMs get_observed_time_ms() const { return observed_time_ms_; }
  // A node that never reported has been silent since the first observation.
  TimeMs get_silence_ms(const std::string& name) const;
  bool is_responsive(const std::string& name) const {
    return get_silence_ms(name) < kUnresponsiveTimeoutMs;
  }

  // How long the node has been loading segments without finishing any.
  TimeMs get_load_stall_ms(const std::string& name) const;
  // True if the node was unresponsive so recently that gateways may still consider it lagging.
  bool has_recently_resumed(const std::string& name) const;

  // Returns the last heartbeat, or nullptr. Pointers are valid until update_statuses.
  const pb::NodeStatus* find_status(const std::string& name) const;
  const pb::SegmentStatus* find_segment(const std::string& name, SegmentId segment_id) const;
  // The nodes of `role` that have been silent for less than `timeout_ms`, sorted by name.
  std::vector<const pb::NodeStatus*> list_nodes(std::string_view role, TimeMs timeout_ms) const;

  // True if the node has kept sending heartbeats since `silent_name` stopped, so that the two have
  // not failed together.
  bool has_outlived(const std::string& name, const std::string& silent_name) const;
  // The time since a node last reported another zone than before, or since the first observation,
  // which a change may have just preceded.
  TimeMs get_zone_change_age_ms() const { return observed_time_ms_ - zone_change_time_ms_; }

  // True if the node is responsive and serves every segment of `partition`.
  bool is_partition_ready(const std::string& name, const pb::Partition& partition) const;
  // The highest counts that any replica reports, and at least the built row count, less the evicted
  // rows.
  PartitionUsage get_usage(const pb::Partition& partition) const;
  PartitionUsage get_usage(const pb::Partition& partition, const pb::Segment& segment) const;
  // True if a node found one of the partition's index files missing or corrupt in the store.
  bool has_corrupt_object(const pb::Partition& partition) const;
  // True if the node has a segment that it cannot load or extend for lack of memory.
  bool is_out_of_memory(const std::string& name) const;
  // True if the node has lacked the memory or disk space for a segment of `partition` for at least
  // `duration_ms`.
  bool lacks_space_for(const std::string& name, const pb::Partition& partition,
                       TimeMs duration_ms = 0) const;

 private:
  struct Entry {
    pb::NodeStatus status;
    std::map<SegmentId, const pb::SegmentStatus*> segments;  // Point into `status`.
    TimeMs heartbeat_time_ms = 0;                            // On the observed clock.
    TimeMs readmission_time_ms = 0;
    // The first and the last of the current reports that it is running but unreachable.
    std::optional<std::pair<TimeMs, TimeMs>> unreachable_times_ms;
    TimeMs load_progress_time_ms = 0;
    std::map<SegmentId, TimeMs> refusal_times_ms;  // Since when each segment has lacked space.
  };

  void update_reachability(bool is_unreachable, Entry& entry) const;

  std::map<std::string, Entry> entries_;
  TimeMs observed_time_ms_ = 0;
  TimeMs last_update_time_ms_ = -1;
  TimeMs zone_change_time_ms_ = 0;
};

}  // namespace kestrel::planner

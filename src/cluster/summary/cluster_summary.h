// Figures derived from the manifest and the heartbeats, for /v1/status and /metrics.
#pragma once

#include <optional>
#include <string>

#include "cluster/proto/log.pb.h"

namespace kestrel::summary {

struct TierSummary {
  // Unmasked rows, each partition counted once. The hot tier's include handed-off rows until
  // they are evicted.
  std::uint64_t row_count = 0;
  std::uint64_t missing_replica_count = 0;
  std::uint64_t unavailable_partition_count = 0;
};

// Whether the node reported readiness in a recent heartbeat.
bool is_node_ready(const pb::NodeStatus& node);

// Whether the node has sent no recent heartbeat, or has closed the connection of its last one.
bool is_node_silent(const pb::NodeStatus& node);

// Returns nothing unless the node is a replica of the partition and has every segment of it ready.
std::optional<std::uint64_t> count_served_rows(const pb::NodeStatus& node,
                                               const pb::Partition& partition);

// Returns the last error of an unfinished task of `job`, or "".
std::string find_task_error(const pb::Job& job);

// `replica_count` is the configured number of replicas per partition.
TierSummary summarize_tier(const pb::TierLayout& layout, const pb::ClusterStatus& cluster,
                           std::uint64_t replica_count);

// Sums the row and byte counts of the node's segments.
pb::SegmentStatus sum_segments(const pb::NodeStatus& node);

}  // namespace kestrel::summary

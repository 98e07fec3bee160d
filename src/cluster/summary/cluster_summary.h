// Figures derived from the manifest and the heartbeats, for /v1/status and /metrics.
#pragma once

#include <vector>

#include "cluster/proto/log.pb.h"

namespace kestrel::summary {

struct TierSummary {
  // Unmasked rows, each partition counted once. The hot tier's include handed-off rows until a
  // snapshot evicts them.
  std::uint64_t row_count = 0;
  std::uint64_t missing_replica_count = 0;
  std::uint64_t unavailable_partition_count = 0;
};

// Whether the node reported readiness in a recent heartbeat.
bool is_node_ready(const pb::NodeStatus& node);

// Returns the heartbeats, and a placeholder for each log member and search node without one, by
// name.
std::vector<pb::NodeStatus> list_nodes(const pb::ClusterStatus& cluster,
                                       const pb::Manifest& manifest);

// `replica_count` is the configured number of replicas per partition.
TierSummary summarize_tier(const pb::TierLayout& layout, const pb::ClusterStatus& cluster,
                           std::uint64_t replica_count);

// Sums the row and byte counts of the node's segments.
pb::SegmentStatus sum_segments(const pb::NodeStatus& node);

}  // namespace kestrel::summary

// Compares the nodes that the cluster should have with those that report.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/config/cluster_config.h"
#include "cluster/proto/log.pb.h"

namespace kestrel::summary {

enum class ProblemKind {
  kRoleUnavailable,
  kPartitionUnavailable,
  kStoreError,
  kCorruption,
  kClockStep,
  kDescriptorLimit,
  kBuildFailing,
  kNodeNotReady,
  kReplicasMissing,
  kZoneImbalance
};
inline constexpr std::array<std::string_view, 10> kProblemCodes = {
    "role_unavailable", "partition_unavailable", "store_error",   "corruption",
    "clock_step",       "descriptor_limit",      "build_failing", "node_not_ready",
    "replicas_missing", "zone_imbalance"};

struct Problem {
  ProblemKind kind;
  std::string message;

  std::string_view get_code() const { return kProblemCodes.at(static_cast<std::size_t>(kind)); }
};

struct ClusterHealth {
  // By name: the heartbeats, and a placeholder with incarnation 0 for each member without one.
  // Omits removed nodes.
  std::vector<pb::NodeStatus> nodes;
  // The most serious first. Empty if the cluster is healthy.
  std::vector<Problem> problems;

  std::size_t count_ready_nodes(std::string_view role) const;
};

// `config` may be older than the manifest's list of members.
ClusterHealth assess_health(const pb::ClusterStatus& cluster, const pb::Manifest& manifest,
                            const config::ClusterConfig& config);

using MemberList = google::protobuf::RepeatedPtrField<pb::Member>;

// Returns manifest.members with every node that sends heartbeats, or nothing if that changes
// nothing. Members stay expected after the log leader has lost its table of heartbeats.
std::optional<MemberList> list_updated_members(const pb::ClusterStatus& cluster,
                                               const pb::Manifest& manifest);

}  // namespace kestrel::summary

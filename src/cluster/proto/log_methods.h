// RPC methods that log replicas serve.
#pragma once

#include "cluster/proto/log.pb.h"
#include "io/rpc/method.h"

namespace kestrel::log_methods {

using rpc::Method;

// Served by the leader. Other replicas return kFailedPrecondition.
inline constexpr Method<pb::AppendRequest, pb::AppendResponse> kAppend{"log.Append"};
inline constexpr Method<pb::ConfirmRequest, pb::CommitConfirmation> kConfirm{"log.Confirm"};
inline constexpr Method<pb::EmptyMessage, pb::ManifestResponse> kGetManifest{"log.GetManifest"};
inline constexpr Method<pb::FindPositionRequest, pb::FindPositionResponse> kFindPosition{
    "log.FindPosition"};
inline constexpr Method<pb::NodeStatus, pb::EmptyMessage> kHeartbeat{"log.Heartbeat"};
inline constexpr Method<pb::StatusRequest, pb::ClusterStatus> kGetStatus{"log.GetStatus"};
inline constexpr Method<pb::LogMember, pb::EmptyMessage> kAddMember{"log.AddMember"};
inline constexpr Method<pb::LogMember, pb::EmptyMessage> kRemoveMember{"log.RemoveMember"};
inline constexpr Method<pb::EmptyMessage, pb::EmptyMessage> kAcceptTime{"log.AcceptTime"};

// Served by every replica that has finished recovery.
inline constexpr Method<pb::ReadRecordsRequest, pb::ReadRecordsResponse> kReadRecords{
    "log.ReadRecords"};
inline constexpr Method<pb::StatePageRequest, pb::StatePage> kGetStatePage{"log.GetStatePage"};
// The lowest delisted product IDs >= cursor, at any position >= min_position.
inline constexpr Method<pb::StatePageRequest, pb::IdList> kListDelisted{"log.ListDelisted"};
// The same for the stored versions of version_kind.
inline constexpr Method<pb::StatePageRequest, pb::VersionList> kListVersions{"log.ListVersions"};

// Served by every replica.
inline constexpr Method<pb::DescribeRequest, pb::ReplicaDescription> kDescribe{"log.Describe"};
inline constexpr Method<pb::EmptyMessage, pb::EmptyMessage> kForceRecovery{"log.ForceRecovery"};

}  // namespace kestrel::log_methods

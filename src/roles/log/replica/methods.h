// RPC methods between the replicas of one log.
#pragma once

#include "cluster/proto/replica.pb.h"
#include "io/rpc/method.h"

namespace kestrel::replica {

inline constexpr rpc::Method<wire::DeliverRequest, wire::DeliverResponse> kDeliverMethod{
    "replica.Deliver"};
inline constexpr rpc::Method<wire::FetchEntriesRequest, wire::FetchEntriesResponse>
    kFetchEntriesMethod{"replica.FetchEntries"};
inline constexpr rpc::Method<wire::FetchSnapshotRequest, wire::FetchSnapshotResponse>
    kFetchSnapshotMethod{"replica.FetchSnapshot"};

}  // namespace kestrel::replica

// RPC methods that hot and cold nodes serve.
#pragma once

#include "cluster/proto/search.pb.h"
#include "io/rpc/method.h"

namespace kestrel {

// ReadRequest.client_id of the samples of recall and of ID listings, which nodes do not count as
// buyers' traffic.
inline constexpr std::uint64_t kRecallClientId = 1;

// How long a node sets ProbeResponse.has_steady_gateway after it has read a steady probe.
inline constexpr std::chrono::milliseconds kSteadyGatewayLifetime{500};

inline constexpr rpc::Method<pb::ReadRequest, pb::ReadResponse> kReadMethod{"search.Read"};
inline constexpr rpc::Method<pb::CancelReadRequest, pb::CancelReadResponse> kCancelReadMethod{
    "search.CancelRead"};
inline constexpr rpc::Method<pb::VectorRequest, pb::VectorResponse> kReadVectorMethod{
    "search.ReadVector"};
inline constexpr rpc::Method<pb::ProbeRequest, pb::ProbeResponse> kProbeMethod{"search.Probe"};

}  // namespace kestrel

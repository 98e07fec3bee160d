// RPC methods that hot and cold nodes serve.
#pragma once

#include "cluster/proto/search.pb.h"
#include "io/rpc/method.h"

namespace kestrel {

inline constexpr rpc::Method<pb::ReadRequest, pb::ReadResponse> kReadMethod{"search.Read"};
inline constexpr rpc::Method<pb::CancelReadRequest, pb::CancelReadResponse> kCancelReadMethod{
    "search.CancelRead"};
inline constexpr rpc::Method<pb::ProbeRequest, pb::ProbeResponse> kProbeMethod{"search.Probe"};

}  // namespace kestrel

// The writes that each role may append. The leader checks them before it proposes a write, so the
// outcome of a stored entry does not depend on them.
//
//   operator    any
//   gateway     catalog and visibility writes; API keys, handoff requests and rebuild requests
//   controller  the manifest, except API keys, revocations and reserved positions
//   builder     the outcome of its own attempts
#pragma once

#include "cluster/proto/record.pb.h"
#include "io/rpc/credentials.h"

namespace kestrel::log {

// `current` is an applied manifest, and `admin_key_sha256` the only key that a controller may put
// in the first one. Returns kPermissionDenied, or kAborted if the write is based on a later
// manifest.
Status check_write_permission(const rpc::Principal& caller, const pb::Write& write,
                              const pb::Manifest& current, const std::string& admin_key_sha256);

}  // namespace kestrel::log

// The writes that each role may append. The leader checks them before it proposes a write, so the
// outcome of a stored entry does not depend on them.
//
//   operator    any
//   gateway     catalog and visibility writes; with an admin API key, also API keys and job
//   requests controller  the manifest, except API keys, revocations and reserved positions builder
//   the outcome of its own attempts
#pragma once

#include "cluster/proto/log.pb.h"
#include "io/rpc/credentials.h"

namespace kestrel::log {

// `current` is an applied manifest, and `admin_key_sha256` the only key that a controller may put
// in the first one. Returns kPermissionDenied, or kAborted if the write is based on a later
// manifest.
Status check_write_permission(const rpc::Principal& caller, const pb::Write& write,
                              const pb::Manifest& current, const std::string& admin_key_sha256);

// Returns kPermissionDenied for a gateway's manifest update without an admin API key, so that its
// certificate alone creates no key.
Status check_api_key(const rpc::Principal& caller, const pb::AppendRequest& request,
                     const pb::Manifest& current);

}  // namespace kestrel::log

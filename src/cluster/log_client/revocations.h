#pragma once

#include "cluster/proto/manifest.pb.h"
#include "io/rpc/credentials.h"

namespace kestrel::log_client {

// Makes every server and channel with `credentials` refuse the certificates that `manifest`
// revokes. Blocks on the disk if one of them is new.
void apply_revocations(const pb::Manifest& manifest, const rpc::Credentials& credentials);

}  // namespace kestrel::log_client

// Revokes certificates through the manifest. A node refuses one once it has applied the change.
#pragma once

#include "base/file.h"
#include "cluster/config/cluster_config.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::admin {

// The serial of tls/NAME.crt.
Result<std::uint64_t> read_certificate_serial(const config::ClusterConfig& cluster,
                                              const std::string& name);
bool is_revoked(const pb::Manifest& manifest, std::uint64_t serial);
// Returns kFailedPrecondition before the first manifest.
Status revoke_certificate(pb::Manifest& manifest, const std::string& name, std::uint64_t serial);

// Replaces tls/admin.crt and tls/admin.key, and revokes the previous certificate with the new one,
// so it also works if that is already revoked. After an error, call it again.
Status rotate_operator_certificate(const Path& config_path);

}  // namespace kestrel::admin

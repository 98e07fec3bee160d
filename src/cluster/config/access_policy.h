// Which role may call and serve each RPC method. roles/log/service/access_guard.h also checks the
// contents of the requests that change the log.
#pragma once

#include "cluster/config/cluster_config.h"

namespace kestrel::config {

// The name and the role in the certificate of operator commands.
inline constexpr std::string_view kOperatorName = "admin";

// Logs and returns the error for a peer below `min_level`. Nodes retry after it; operator commands
// do not.
Status refuse_older_peer(const rpc::Principal& peer, std::uint32_t min_level);

// Certificates of release 0.1.0 name no role, and get that of their node in `cluster`.
rpc::AccessPolicy make_access_policy(const ClusterConfig& cluster);

}  // namespace kestrel::config

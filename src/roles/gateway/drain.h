// A gateway drains after SIGTERM, and while `kestrel node drain` lists it in the manifest. It then
// fails /readyz and closes each connection after its response, but serves every request.
#pragma once

#include "io/http/server.h"
#include "roles/gateway/cluster_state.h"

namespace kestrel::gateway {

// From here on, SIGTERM no longer ends the process.
void install_termination_handler();
bool is_terminating();
// `topology` may be null.
bool is_draining(const query::Topology* topology, const std::string& node_name);

// Returns after SIGTERM, once the gateway has drained for gateway.drain_s and has finished its
// requests.
void serve_until_drained(http::Server& server, const ClusterState& cluster,
                         const config::NodeConfig& node);

}  // namespace kestrel::gateway

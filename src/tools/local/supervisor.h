#pragma once

#include "cluster/config/cluster_config.h"

namespace kestrel::local {

// Runs `kestrel serve` for every node, with output in logs/NAME.log, and keeps processes.json
// current. Returns after SIGTERM, SIGINT or SIGHUP, once every child has exited. The calling
// process must have no other threads.
Status supervise_nodes(const config::ClusterConfig& cluster, const Path& config_path,
                       bool should_restart);

}  // namespace kestrel::local

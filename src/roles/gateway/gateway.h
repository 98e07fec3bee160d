#pragma once

#include "cluster/config/node_context.h"

namespace kestrel::gateway {

// Serves the HTTP API. A gateway stores nothing on disk. Returns only if it cannot start.
// After SIGTERM it drains, and ends the process.
Status run_gateway(const config::NodeContext& context);

}  // namespace kestrel::gateway

#pragma once

#include "cluster/config/node_context.h"

namespace kestrel::builder {

// Executes the tasks that the manifest assigns to this process, at low CPU priority and within
// node.memory_mb, and reports each outcome in a manifest update.
Status run_builder(const config::NodeContext& context);

}  // namespace kestrel::builder

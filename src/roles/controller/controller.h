#pragma once

#include "cluster/config/node_context.h"

namespace kestrel::controller {

// Drives planner::Planner from the log. While this controller is the active one, it also collects
// garbage in the object store and scrubs it.
Status run_controller(const config::NodeContext& context);

}  // namespace kestrel::controller

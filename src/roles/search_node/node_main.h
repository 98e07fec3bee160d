// The entry points of the hot and cold roles.
#pragma once

#include "cluster/config/node_context.h"

namespace kestrel::search_node {

Status run_hot(const config::NodeContext& context);
Status run_cold(const config::NodeContext& context);

}  // namespace kestrel::search_node

#pragma once

#include "cluster/log_client/log_client.h"

namespace kestrel::admin {

// Waits until each node serves, and returns its heartbeat. That heartbeat arrived after this call
// began and has none of `replaced_incarnations`. The node has applied every earlier write, has
// loaded its partitions and, if it is a log replica, votes. The error at the deadline names the
// condition that is not met.
Result<std::vector<pb::NodeStatus>> wait_until_serving(
    log_client::LogClient& client, std::span<const std::string> names,
    std::span<const std::uint64_t> replaced_incarnations, Deadline deadline);

}  // namespace kestrel::admin

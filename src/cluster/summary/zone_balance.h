// Finds the zones that the cluster cannot do without.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "cluster/proto/log.pb.h"

namespace kestrel::summary {

bool has_zones(std::span<const pb::NodeStatus> nodes);

// Returns one message for each zone whose loss would stop the log, lose a partition, or leave no
// gateway or controller, or none unless has_zones(nodes). A node without a zone is its own. `nodes`
// are the expected ones, and count whether they are ready or not.
std::vector<std::string> list_zone_risks(std::span<const pb::NodeStatus> nodes,
                                         const pb::ClusterStatus& cluster,
                                         const pb::Manifest& manifest);

}  // namespace kestrel::summary

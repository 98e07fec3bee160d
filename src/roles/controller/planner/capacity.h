// Row limits derived from the memory and disks that nodes report.
#pragma once

#include "cluster/manifest/layout.h"
#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

// The rows that fit on a search node, including the second copy of a partition during a swap.
std::uint64_t get_node_capacity_rows(const pb::NodeStatus& node, Tier tier);

// The most rows that the largest builder should build as one segment.
std::uint64_t get_build_limit_rows(const ClusterView& view, const pb::Manifest& manifest,
                                   Tier tier);
// The memory of a builder for which `task` is within that limit.
std::uint64_t get_required_builder_bytes(const pb::Task& task);

// The hot capacity that a handoff under memory pressure keeps free.
std::uint64_t get_hot_headroom_rows(const pb::Manifest& manifest);

// Sets both tiers' partition limits, hot_capacity_rows and upload_limit.
void update_limits(const ClusterView& view, pb::Manifest& manifest);

}  // namespace kestrel::planner

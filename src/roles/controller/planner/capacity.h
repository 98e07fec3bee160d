// Row and memory limits, derived from the resources of nodes and the real sizes of partitions.
#pragma once

#include "cluster/manifest/layout.h"
#include "roles/controller/planner/cluster_view.h"

namespace kestrel::planner {

// The most rows that the largest builder should build as one segment.
std::uint64_t get_build_limit_rows(const ClusterView& view, const pb::Manifest& manifest,
                                   Tier tier);
// The same for one builder. A hot build may use scratch files if the disk is large enough.
std::uint64_t get_builder_limit_rows(const pb::NodeStatus& builder, Tier tier);

// The hot capacity that a handoff under memory pressure keeps free.
std::uint64_t compute_headroom_rows(std::uint64_t capacity_rows);
std::uint64_t get_hot_headroom_rows(const pb::Manifest& manifest);

// Sets both tiers' partition limits, memory_capacity, hot_capacity_rows, upload_limit and the
// memory limits of hot nodes.
void update_limits(const ClusterView& view, pb::Manifest& manifest);

}  // namespace kestrel::planner

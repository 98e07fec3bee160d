// Evaluates one read against a node's segments, on the calling thread.
#pragma once

#include "cluster/proto/search.pb.h"
#include "index/common/work_budget.h"
#include "roles/search_node/segment_table.h"

namespace kestrel::search_node {

// Returns kInvalidArgument unless execute_read accepts `request`.
Status validate_read(const pb::ReadRequest& request);

// Does not wait for read_position. A target is complete only if its whole range was read at
// exactly read_position. Reads the disk in the cold tier.
pb::ReadResponse execute_read(Tier tier, const SegmentTable& table, const pb::ReadRequest& request,
                              index::WorkBudget& budget);

// Returns a response without results that gives `outcome` for every target.
pb::ReadResponse reject_read(const ServingState& state, const pb::ReadRequest& request,
                             pb::TargetOutcome outcome);

}  // namespace kestrel::search_node

#pragma once

#include "base/status.h"
#include "cluster/proto/attributes.pb.h"
#include "index/columns/condition.h"

namespace kestrel::search_node {

// Returns kInvalidArgument for an attribute index or a set of tags beyond its limit.
Status validate_product_filter(const pb::AttributeFilter& filter);
// Requires a valid filter.
std::vector<columns::Condition> convert_product_filter(const pb::AttributeFilter& filter);

}  // namespace kestrel::search_node

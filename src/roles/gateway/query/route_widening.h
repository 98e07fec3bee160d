#pragma once

#include "cluster/proto/search.pb.h"

namespace kestrel::query {

// Returns the argument of routing::Router::route_query for the filters and the effort of `search`.
float compute_route_widening(const pb::SearchOperation& search);

}  // namespace kestrel::query

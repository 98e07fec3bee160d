// Encodes the workload's operations as requests of the public API.
#pragma once

#include "load/catalog_write.h"
#include "load/gateway_client.h"
#include "load/search_answer.h"
#include "proto/record.pb.h"

namespace kestrel::load {

// `extra_fields` is empty, or JSON members that each start with a comma.
HttpRequest make_search_request(const Search& search, std::string_view extra_fields = "");
HttpRequest make_write_request(const CatalogWrite& write);
// Encodes the modes, approvals, blocks and excluded regions of `rules`.
HttpRequest make_rules_request(const pb::VisibilityChanges& rules);

}  // namespace kestrel::load

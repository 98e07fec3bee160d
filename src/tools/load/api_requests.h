// Encodes the workload's operations as requests of the public API.
#pragma once

#include "cluster/proto/record.pb.h"
#include "tools/load/catalog_model.h"
#include "tools/load/gateway_client.h"
#include "tools/load/search_answer.h"
#include "tools/synthetic/embedding.h"

namespace kestrel::load {

// `extra_fields` is empty, or JSON members that each start with a comma.
HttpRequest make_search_request(const Search& search, std::string_view extra_fields = "");
HttpRequest make_write_request(const CatalogWrite& write, const ImportedCorpus& corpus);
// Encodes the modes, approvals, blocks and excluded regions of `rules`.
HttpRequest make_rules_request(const pb::VisibilityChanges& rules);

}  // namespace kestrel::load

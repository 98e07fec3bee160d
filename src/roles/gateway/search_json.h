// The request and response bodies of POST /v1/search.
#pragma once

#include "io/http/json_reader.h"
#include "roles/gateway/query/read.h"

namespace kestrel::gateway {

struct SearchRequest {
  query::ReadSpec spec;             // Its vector is unset if `image_id` is present.
  std::uint32_t max_hit_count = 0;  // Of the response. The limit in `spec` may be higher.
  std::optional<ImageId> image_id;
  bool excludes_source_product = false;
  bool allows_partial = true;
};

void read_search_request(const http::JsonValue& body, SearchRequest& request);
// The counts of work include hidden images, so they are 0 unless `with_work_counts` is set.
std::string write_search_response(const query::ReadResult& result, Clock::duration elapsed,
                                  bool with_work_counts = true);

}  // namespace kestrel::gateway

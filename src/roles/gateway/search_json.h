// The request and response bodies of POST /v1/search.
#pragma once

#include "roles/gateway/attribute_json.h"
#include "roles/gateway/query/read.h"

namespace kestrel::gateway {

struct SearchRequest {
  query::ReadSpec spec;             // Its vector is unset if `image_id` is present.
  std::uint32_t max_hit_count = 0;  // Of the response. The limit in `spec` may be higher.
  std::optional<ImageId> image_id;
  bool excludes_source_product = false;
  bool allows_partial = true;
  UnknownTags unknown_tags;  // See ParsedFilter.
  bool has_profile = false;
  std::vector<query::AttemptProfile> lookup_profile;  // Of the read of `image_id`.
};

void read_search_request(const http::JsonValue& body, AttributeReader& attributes,
                         SearchRequest& request);
// The counts of work include hidden images, so they are 0 unless `with_work_counts` is set.
std::string write_search_response(const query::ReadResult& result, const attributes::Schema& schema,
                                  Clock::duration elapsed, bool with_work_counts = true,
                                  bool with_profile = false);
// They write "took_ms" and "profile" into an open object.
void write_duration_field(Clock::duration duration, http::JsonWriter& writer);
void write_profile_field(std::span<const query::AttemptProfile> profile, http::JsonWriter& writer);

}  // namespace kestrel::gateway

// Converts between the messages of search nodes and the gateway's types.
#pragma once

#include "roles/gateway/query/read.h"

namespace kestrel::query {

// Requires a vector of kDimension components.
HalfVector encode_query(const pb::SearchOperation& search);
// Returns the ID that `request` is limited to, as a key of the IdDirectory.
std::optional<std::uint64_t> find_id_key(const pb::ReadRequest& request);
// Replaces the seeds and min_score of `search` from the merged `hits` of its tier.
void write_seeds(const std::vector<Image>& hits, std::optional<float> min_score,
                 pb::SearchOperation& search);

Failure convert_outcome(pb::TargetOutcome outcome);
// Appends the images of `response` to `hits`, unmerged. Returns false if it has none.
bool append_images(Tier tier, const pb::ReadResponse& response, MergedHits& hits);

}  // namespace kestrel::query

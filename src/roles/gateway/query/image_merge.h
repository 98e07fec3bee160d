// Merges the images of several responses. It drops a row that two replicas returned, but never
// merges copies of an image across tiers or positions: the watermark and the masks exclude those,
// and hiding one here would hide a defect.
#pragma once

#include <optional>
#include <vector>

#include "roles/gateway/query/read.h"

namespace kestrel::query {

// Orders `images` as ReadResult::images, and drops those that no later merge can select.
void merge_images(const pb::ReadRequest& request, std::vector<Image>& images);
// Reduces merged `images` to the answer.
void select_images(const pb::ReadRequest& request, std::vector<Image>& images);
// Returns the score of the last hit, if merged `hits` fill the search's limit.
std::optional<float> find_score_bound(const pb::SearchOperation& search,
                                      const std::vector<Image>& hits);

// Under max_per_merchant, a product of several merchants can make the merged hits displace those
// of one node, so that rows below that node's bound belong in the answer. Returns whether merged
// `hits` show that risk, and deepen_search() has not removed it. See journal/merchant-cap.md.
bool needs_deeper_search(const pb::SearchOperation& search, const std::vector<Image>& hits);
// Makes nodes return enough candidates for an exact answer. select_images() keeps the old limit.
void deepen_search(pb::SearchOperation& search);

}  // namespace kestrel::query

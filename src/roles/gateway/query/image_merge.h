#pragma once

#include <vector>

#include "roles/gateway/query/read.h"

namespace kestrel::query {

// Orders `images` as ReadResult::images, and applies the grouping and limit of `request`. It drops
// a row that two replicas returned, but never merges copies of an image across tiers or positions:
// the watermark and the masks exclude those, and hiding one here would hide a defect.
void merge_images(const pb::ReadRequest& request, std::vector<Image>& images);

}  // namespace kestrel::query

// Asks the search nodes which products the deletion of images or merchants would affect, for a log
// that has not indexed them. See pb::Write.product_owners. The log asks for those of merchants only
// at feature level 3; see merchant_scanner.h for later ones.
#pragma once

#include "roles/gateway/call.h"

namespace kestrel::gateway {

// Shares the images that a lookup may still read among its `merchant_count` unfinished merchants.
std::size_t compute_page_size(std::size_t read_image_count, std::size_t merchant_count);

// Reads the catalog at or after `min_position`, and calls `done` on the call's loop. The error is
// kResourceExhausted if there are too many images for one write, and otherwise
// kUnavailable. Sends no response.
void find_product_owners(const Call& call, const pb::Write& deletion, LogPosition min_position,
                         Deadline deadline, std::function<void(Result<pb::ProductOwners>)> done);

}  // namespace kestrel::gateway

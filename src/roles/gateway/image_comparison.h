// Asks the search nodes which images of a replacement with keep_unchanged are stored already.
#pragma once

#include "roles/gateway/call.h"

namespace kestrel::gateway {

// Reads the catalog at or after `min_position`, and calls `done` on the call's loop with
// `replacement` and its pb::KeptImages, or with kUnavailable. Sends no response.
void keep_unchanged_images(const Call& call, pb::Write replacement, LogPosition min_position,
                           Deadline deadline, std::function<void(Result<pb::Write>)> done);

}  // namespace kestrel::gateway

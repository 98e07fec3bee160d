// Finds out which image IDs a cluster holds, by listing the IDs of its segments.
#pragma once

#include <span>
#include <vector>

#include "cluster/log_client/log_client.h"

namespace kestrel::bulk_import {

// Returns one flag for each of the ascending, distinct `image_ids`. It is set for every image that
// exists throughout the call, and for none that never does. Waits while a partition has no replica
// that answers, and returns the first error of `check_active`, which it calls meanwhile.
Result<std::vector<bool>> find_stored_images(log_client::LogClient& client,
                                             const rpc::Credentials& credentials,
                                             std::span<const ImageId> image_ids,
                                             const std::function<Status()>& check_active);

}  // namespace kestrel::bulk_import

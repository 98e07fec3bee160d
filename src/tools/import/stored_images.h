// Finds out which image IDs a cluster holds, by listing the IDs of its segments.
#pragma once

#include <span>
#include <vector>

#include "cluster/log_client/log_client.h"

namespace kestrel::bulk_import {

enum class StoredState : std::uint8_t {
  kUnknown,
  kExisting,  // Holds for every image that exists throughout the call, and none that never does.
  kRemoved,   // A write after `base_position` has masked a row that its segment still has.
};

// Returns the state of each of the ascending, distinct `image_ids`. Waits while a partition has no
// replica that answers, and returns the first error of `check_active`, which it calls meanwhile.
Result<std::vector<StoredState>> find_stored_images(log_client::LogClient& client,
                                                    const rpc::Credentials& credentials,
                                                    std::span<const ImageId> image_ids,
                                                    LogPosition base_position,
                                                    const std::function<Status()>& check_active);

}  // namespace kestrel::bulk_import

#pragma once

#include "io/store/object_store.h"

namespace kestrel::store {

// Stores each object as a file under `root`, which every node must be able to reach. A listing
// deletes the store's own temporary files that it has seen unchanged for `temporary_file_timeout`.
std::shared_ptr<ObjectStore> open_directory_store(
    const Path& root, Clock::duration temporary_file_timeout = std::chrono::hours(1));

// Whether a kDataLoss stands for repeated I/O errors, so that the object may be intact.
bool is_read_error(const Status& status);

}  // namespace kestrel::store

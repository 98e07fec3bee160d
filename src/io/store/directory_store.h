#pragma once

#include "io/store/object_store.h"

namespace kestrel::store {

// Stores each object as a file under `root`, which every node must be able to reach.
std::shared_ptr<ObjectStore> open_directory_store(const Path& root);

}  // namespace kestrel::store

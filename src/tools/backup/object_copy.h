#pragma once

#include <span>

#include "cluster/proto/manifest.pb.h"
#include "io/store/object_store.h"

namespace kestrel::backup {

// Copies several objects at a time, each through a file in the temporary directory. An object with
// a size must match its size and checksum, or the result is kDataLoss. One without a size must be
// a row file: its copy is verified by its own checksums, and its size and checksum are filled in.
Status copy_objects(store::ObjectStore& source, store::ObjectStore& target,
                    std::span<pb::ObjectReference> objects);

}  // namespace kestrel::backup

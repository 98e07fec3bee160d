// Checks of the store that a backup or a restore writes.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "cluster/proto/log_storage.pb.h"
#include "io/store/object_store.h"

namespace kestrel::backup {

// Returns kFailedPrecondition if the store holds a backup, or a cluster has run on it.
Status check_store_unused(store::ObjectStore& store);
using ObjectSizes = absl::flat_hash_map<std::string, std::uint64_t>;
// Of the builds and the chunks, by key.
Result<ObjectSizes> list_object_sizes(store::ObjectStore& store);
// Returns kAborted unless the store lists every object of `descriptor`.
Status check_objects_exist(store::ObjectStore& store, const pb::BackupDescriptor& descriptor);

}  // namespace kestrel::backup

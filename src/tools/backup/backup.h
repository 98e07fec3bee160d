// A backup is an object store that holds the log's records up to one position, and the index and
// row files that the manifest at that position refers to. See docs/backup.md.
#pragma once

#include "cluster/config/node_context.h"
#include "cluster/proto/log_storage.pb.h"

namespace kestrel::backup {

// Backs up a running cluster, including every write acknowledged before the call.
Result<pb::BackupDescriptor> create_backup(const config::ClusterContext& cluster,
                                           const std::shared_ptr<store::ObjectStore>& location);

}  // namespace kestrel::backup

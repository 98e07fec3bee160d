// A backup is an object store that holds the log's retained records up to one position, with
// log.trim a checkpoint among them, and the index and
// row files that the manifest at that position refers to. See docs/backup.md.
#pragma once

#include "cluster/config/node_context.h"
#include "cluster/proto/log_storage.pb.h"

namespace kestrel::backup {

struct BackupOptions {
  // Adds a backup to those in the location; see backup_series.h.
  bool is_incremental = false;
  // If positive, only this many of those remain.
  std::size_t keep_count = 0;
};

struct BackupResult {
  pb::BackupDescriptor descriptor;
  std::uint64_t shared_bytes = 0;  // Of the objects that the location already held.
};

// Backs up a running cluster, including every write acknowledged before the call.
Result<BackupResult> create_backup(const config::ClusterContext& cluster,
                                   const std::shared_ptr<store::ObjectStore>& location,
                                   const BackupOptions& options = {});

}  // namespace kestrel::backup

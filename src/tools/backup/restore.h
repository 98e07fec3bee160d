// Fills the store of a cluster that has never run, from a backup or from the object store of a lost
// cluster. The log completes the restore at its first start. See docs/backup.md.
#pragma once

#include "cluster/config/node_context.h"
#include "tools/backup/backup_continuation.h"

namespace kestrel::backup {

struct RestoreOptions {
  // Without `archive`, only a position: that of a backup, or any in a lost cluster's store.
  RestorePoint point = {};
  // If set, the store of the backup's cluster, whose later records are restored too.
  std::shared_ptr<store::ObjectStore> archive = nullptr;
  // Runs once the cluster may start. The older records of a lost cluster are copied afterwards.
  std::function<void(const pb::BackupDescriptor&)> on_ready = [](const auto&) {};
  bool allows_other_model = false;  // See config::check_embedding_model.
};

// Verifies whatever it copies, and only reads `input`. Repeat the call after an interruption, also
// if the cluster has started since on_ready. A store accepts only one input and position.
Result<pb::BackupDescriptor> restore_backup(const config::ClusterContext& cluster,
                                            store::ObjectStore& input,
                                            const RestoreOptions& options = {});

}  // namespace kestrel::backup

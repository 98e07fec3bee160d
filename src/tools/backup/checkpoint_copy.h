// Gives a backup a checkpoint, so that its restore replays only the later records.
#pragma once

#include "cluster/log_client/log_client.h"
#include "cluster/proto/log_storage.pb.h"
#include "io/store/object_store.h"

namespace kestrel::backup {

// Whether the backup after `base` keeps its checkpoint. It does until the later records are as
// large, so checkpoints add no more bytes than records.
bool should_share_checkpoint(const pb::BackupDescriptor& base, const pb::Manifest& pinned);

// Copies the parts of the last checkpoint in `cluster_store` to `output`, and returns it with their
// keys there. While no record has expired, returns std::nullopt instead of waiting for one.
Result<std::optional<pb::Checkpoint>> copy_last_checkpoint(log_client::LogClient& client,
                                                           store::ObjectStore& cluster_store,
                                                           const pb::Manifest& pinned,
                                                           store::ObjectStore& output);

}  // namespace kestrel::backup

// The records and the builds that a restore from the store needs. Pure functions.
//
// The store can be restored to a position at or after its checkpoint's. A build that the
// checkpoint's manifest has allocated and does not need is needed by no later one, and only such a
// build may be deleted.
#pragma once

#include "base/types.h"
#include "cluster/proto/log.pb.h"

namespace kestrel::archive {

// Search nodes replay the records after this position to serve the segments of `manifest`.
LogPosition find_serving_position(const pb::Manifest& manifest);

pb::CheckpointNeeds list_checkpoint_needs(const pb::Manifest& manifest);

// Returns the manifest to collect garbage by: that of `latest`, changed to need what its checkpoint
// needs too. Without a checkpoint, it needs every build.
pb::Manifest add_checkpoint_needs(pb::ManifestResponse latest);

}  // namespace kestrel::archive

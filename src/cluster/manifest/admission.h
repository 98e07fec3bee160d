// Checks that the log leader makes before it proposes a manifest update. Unlike those of
// apply_update, they are never evaluated again, so a release may add to them.
#pragma once

#include "cluster/manifest/update.h"

namespace kestrel::manifest {

// Returns kAborted if `update` does not follow `current`, and another error if a node could not
// evaluate one of its committed or staged routing trees.
// The result is that of expand_update.
Result<SharedManifest> check_update_admission(const pb::Manifest& current,
                                              const pb::ManifestUpdate& update);

}  // namespace kestrel::manifest

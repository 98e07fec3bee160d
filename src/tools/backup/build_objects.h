// The index and row files that a backup or a restore copies.
#pragma once

#include <vector>

#include "base/status.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::backup {

// Sorted by key. A row file has no size or checksum.
std::vector<pb::ObjectReference> list_build_objects(const pb::Manifest& pinned);
// Verifies the sections of a row file that the manifest's segments use.
Status verify_used_sections(const pb::Manifest& pinned, const std::string& key,
                            std::string_view bytes);

}  // namespace kestrel::backup

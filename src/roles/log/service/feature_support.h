// Decides when the manifest's feature level may rise. Pure functions.
#pragma once

#include "base/status.h"
#include "cluster/proto/log.pb.h"

namespace kestrel::log {

// Returns the highest level that these nodes are known to support: every log replica, every search
// node of `manifest`, and every other node that may have run in the last 30 s. `cluster` is the
// leader's status. The result is at least kPreviousFeatureLevel, because every process refuses
// peers below it.
std::uint32_t find_supported_feature_level(const pb::ClusterStatus& cluster,
                                           const pb::Manifest& manifest);

// Returns kFailedPrecondition if a reader with `reader_level` would misread the records of a log
// with this manifest.
Status check_reader_level(const pb::Manifest& manifest, std::uint32_t reader_level);

}  // namespace kestrel::log

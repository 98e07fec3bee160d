// Keeps the nodes of two releases in agreement about the log. Pure functions.
//
// Manifest.feature_level selects what the log may contain and how it is applied. A controller
// raises it, which the log leader admits only once every log replica and every running node has
// reported that level. From then on the log serves no replica or reader with a lower one. Whatever
// an earlier release would apply differently must depend on the level.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/status.h"
#include "cluster/proto/record.pb.h"
#include "cluster/proto/search.pb.h"

namespace kestrel::manifest {

// The level of this release. Release 0.2.0 has level 1, and 0.1.0 has level 0.
inline constexpr std::uint32_t kFeatureLevel = 2;

// The level that each change needs.
inline constexpr std::uint32_t kTimeJumpLevel = 1;  // A jump of log time does not age keys.
inline constexpr std::uint32_t kDeltaLevel = 1;     // Manifest updates are deltas.
inline constexpr std::uint32_t kContactReportLevel =
    1;                                              // Replicas set ReadRecordsResponse.is_current.
inline constexpr std::uint32_t kJoinLevel = 1;      // A routing node may repeat a child.
inline constexpr std::uint32_t kKeyOwnerLevel = 2;  // Idempotency keys belong to an API key.

// Returns kFailedPrecondition, which names the feature, if `feature_level` is below
// `required_level`.
Status check_feature(std::string_view name, std::uint32_t required_level,
                     std::uint32_t feature_level);

// Returns kFailedPrecondition, which names the field, if `write` needs more than `feature_level`.
// The client checks this as well as the leader, which may be of an earlier release.
Status check_write_features(const pb::Write& write, std::uint32_t feature_level);

// The same for a read, which a search node of an earlier release would answer wrongly.
Status check_read_features(const pb::ReadRequest& request, std::uint32_t feature_level);

}  // namespace kestrel::manifest

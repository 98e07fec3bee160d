// Keeps the nodes of two releases in agreement about the log. Pure functions.
//
// Manifest.feature_level selects what the log may contain and how it is applied. A controller
// raises it, which the log leader admits only once every log replica and every running node has
// reported that level. From then on every process refuses peers with a lower one. Whatever
// an earlier release would apply differently must depend on the level.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/status.h"
#include "base/version.h"
#include "cluster/proto/record.pb.h"

namespace kestrel::manifest {

using kestrel::kFeatureLevel;

// The level that each change needs.
inline constexpr std::uint32_t kTimeJumpLevel = 1;  // A jump of log time does not age keys.
inline constexpr std::uint32_t kDeltaLevel = 1;     // Manifest updates are deltas.
inline constexpr std::uint32_t kJoinLevel = 1;      // A routing node may repeat a child.
inline constexpr std::uint32_t kKeyOwnerLevel = 2;  // Idempotency keys belong to an API key.
inline constexpr std::uint32_t kImportLevel = 2;    // Reserved positions, and imported writes.
inline constexpr std::uint32_t kVersionLevel = 2;   // Writes may have versions.
// The log checks imported uploads, and the writes that conflict with a pending import.
inline constexpr std::uint32_t kImportConflictLevel = 3;
inline constexpr std::uint32_t kRecordTermLevel = 3;  // Records have a term.
// Only at this level, a retry finds the write of a revoked API key.
inline constexpr std::uint32_t kRevokedKeyLevel = 3;
// No log leader removes a voter from a sealed configuration.
inline constexpr std::uint32_t kSealedConfigurationLevel = 3;
inline constexpr std::uint32_t kCommitMarkerLevel = 3;  // Log replicas use the commit marker.
// Every removal may have a version, and applies even if the version table is full.
inline constexpr std::uint32_t kRemovalVersionLevel = 3;
// An idempotency key is stored with AppendIdentity.request_fingerprint.
inline constexpr std::uint32_t kRequestFingerprintLevel = 3;
inline constexpr std::uint32_t kKeyRotationLevel = 4;  // An API key may have several secrets.
// A late deletion is judged by image, and scans a merchant's images instead of keeping products.
inline constexpr std::uint32_t kMerchantScanLevel = 4;
// The log stores its tail and checkpoints, and garbage collection waits for those.
inline constexpr std::uint32_t kCheckpointLevel = 4;
inline constexpr std::uint32_t kOrderedMarkerLevel = 4;  // Commit markers have ordered keys.
inline constexpr std::uint32_t kAttributeLevel = 4;      // Attributes and their files exist.
inline constexpr std::uint32_t kCellFormatLevel = 4;     // Index files store their cells.
inline constexpr std::uint32_t kErasureLevel = 4;        // Erasures exist.
inline constexpr std::uint32_t kProofLevel = 4;          // Search nodes know the exact goals.
// An import may append, have a snapshot version, and replace lower versions.
inline constexpr std::uint32_t kRepeatedImportLevel = 4;

// The lowest level of the peers of a process that has seen the log at `feature_level`. A cluster
// that is behind the previous release has had a full restart, so it has no older process.
constexpr std::uint32_t get_min_peer_level(std::uint32_t feature_level) {
  return feature_level < kPreviousFeatureLevel ? kFeatureLevel : feature_level;
}

// Returns kFailedPrecondition, which names the feature, if `feature_level` is below
// `required_level`.
Status check_feature(std::string_view name, std::uint32_t required_level,
                     std::uint32_t feature_level);

// Returns kFailedPrecondition, which names the field, if `write` needs more than `feature_level`.
// The client checks this as well as the leader, which may be of an earlier release.
Status check_write_features(const pb::Write& write, std::uint32_t feature_level);

}  // namespace kestrel::manifest

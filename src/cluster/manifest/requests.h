// Operator requests. Each function edits a copy of the current manifest; the caller appends
// make_update(current, copy) and starts again from the newer manifest after kAborted.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "base/types.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

// Asks for the watermark to reach exactly `position`, which may lie inside a record or the
// imported range. Changes nothing if it already has. kInvalidArgument if `position` exceeds
// `commit_position`; kResourceExhausted if too many handoffs are queued.
Status request_handoff_to_position(pb::Manifest& manifest, LogPosition position,
                                   LogPosition commit_position);
// Asks for a handoff of the images through `commit_position` that were uploaded before
// `before_time_ms`. A builder resolves the position.
Status request_handoff_before_time(pb::Manifest& manifest, TimeMs before_time_ms,
                                   LogPosition commit_position);

// Asks for every partition of both tiers to be rewritten as one segment without deleted rows.
void request_rebuild(pb::Manifest& manifest);
// Does so for the partition of one committed segment. Returns false if there is none.
bool request_segment_rebuild(pb::Manifest& manifest, SegmentId segment_id);

// The watermark through which one hot partition, or every one, has freed its rows' memory.
LogPosition get_evicted_position(const pb::Segment& snapshot);
LogPosition get_evicted_position(const pb::Manifest& manifest);
// True if the snapshot's file holds so many handed-off rows that it is replaced in any case.
bool is_snapshot_outdated(const pb::Manifest& manifest, const pb::Segment& snapshot);

// Counts running jobs, queued requests and due evictions.
std::uint64_t count_pending_builds(const pb::Manifest& manifest);

void set_node_draining(pb::Manifest& manifest, const std::string& node_name, bool is_draining);

// Adds the key "admin" with every scope, or replaces it.
void install_admin_key(pb::Manifest& manifest, const std::string& sha256, TimeMs time_ms);

// kAlreadyExists for a duplicate name; kInvalidArgument for an invalid name or scope.
Status add_api_key(pb::Manifest& manifest, const pb::ApiKey& key);
// kNotFound for an unknown name; kFailedPrecondition for the last enabled key with the admin scope.
Status revoke_api_key(pb::Manifest& manifest, const std::string& name);
// Adds a secret to a key, whose earlier ones stay valid. kNotFound for an unknown name;
// kFailedPrecondition below kKeyRotationLevel, or if the key has too many secrets.
Status rotate_api_key(pb::Manifest& manifest, const std::string& name, const std::string& sha256,
                      TimeMs time_ms);
// Removes all other secrets of a key. The newest can be that of a rotation that timed out, so the
// caller names the one to keep. kNotFound for an unknown name; kFailedPrecondition for an unknown
// ID.
Status retire_other_secrets(pb::Manifest& manifest, const std::string& name,
                            const std::string& kept_secret_id);
// Returns the first 8 hexadecimal digits of the hash, which name a secret in public.
std::string get_secret_id(const std::string& sha256);
// Enables every secret of a key that a restore disabled. kNotFound for an unknown name.
Status enable_api_key(pb::Manifest& manifest, const std::string& name);

struct ListedKey {
  const pb::ApiKey* newest_secret;      // Borrows from the manifest.
  std::vector<std::string> secret_ids;  // Oldest first.
};
std::vector<ListedKey> list_api_keys(const pb::Manifest& manifest);

}  // namespace kestrel::manifest

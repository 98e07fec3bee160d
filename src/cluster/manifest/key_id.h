#pragma once

#include "base/bytes.h"
#include "cluster/proto/manifest.pb.h"

namespace kestrel::manifest {

// Identifies one secret of a key.
inline std::uint64_t get_key_id(const pb::ApiKey& key) { return compute_checksum(key.sha256()); }

// Equal for all secrets of a key. The log stores it, as pb::AppendIdentity.key_owner.
inline std::uint64_t get_key_owner(const pb::ApiKey& key) {
  return key.first_key_id() != 0 ? key.first_key_id() : get_key_id(key);
}

inline bool has_api_key(const pb::Manifest& manifest, std::uint64_t key_id) {
  return std::ranges::find(manifest.api_keys(), key_id, get_key_id) != manifest.api_keys().end();
}

}  // namespace kestrel::manifest

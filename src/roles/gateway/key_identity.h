// Lets a request check its key again, against a later manifest than the one that authenticated it.
#pragma once

#include <absl/strings/ascii.h>

#include "base/fair_queue.h"
#include "base/status.h"
#include "cluster/manifest/key_id.h"

namespace kestrel::gateway {

inline constexpr absl::string_view kBearerPrefix = "Bearer ";

// Requires an Authorization header that starts with kBearerPrefix, in any letter case.
inline std::string get_bearer_token(absl::string_view authorization) {
  return std::string(absl::StripLeadingAsciiWhitespace(authorization.substr(kBearerPrefix.size())));
}

inline ClientId get_client_id(const pb::ApiKey& key) { return manifest::get_key_id(key); }

inline Status make_revoked_key_error() {
  return absl::UnauthenticatedError("the key was revoked while the request was in progress");
}

// The code alone does not tell: the log uses it too, for a gateway whose certificate is revoked.
inline bool is_revoked_key_error(const Status& status) {
  return status == make_revoked_key_error();
}

// Returns make_revoked_key_error() unless `manifest` holds the key.
inline Status check_key_exists(const pb::Manifest& manifest, ClientId client_id) {
  return manifest::has_api_key(manifest, client_id) ? Status() : make_revoked_key_error();
}

}  // namespace kestrel::gateway

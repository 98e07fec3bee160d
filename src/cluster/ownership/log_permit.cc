#include "cluster/ownership/log_permit.h"

#include <absl/strings/numbers.h>

#include "cluster/archive/log_marker.h"
#include "cluster/archive/markers.h"

namespace kestrel::ownership {
namespace {

// The creation marker may have been deleted, so the log's ID counts too.
Result<bool> has_held_log(OwnedStore& store) {
  for (const char* key : {archive::kCreationMarkerKey, archive::kLogMarkerKey}) {
    ASSIGN_OR_RETURN(const auto marker, store.read_marker(key));
    if (marker) return true;
  }
  return false;
}

}  // namespace

Status issue_log_permit(OwnedStore& store, TimeMs now_ms) {
  RETURN_IF_ERROR(store.claim_store());
  ASSIGN_OR_RETURN(const bool is_used, has_held_log(store));
  if (is_used) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the object store at url={} has already held this cluster's log; a new log "
                      "needs an empty store and empty data directories",
                      store.get_url());
  }
  const TimeMs expiry_ms = now_ms + std::chrono::milliseconds(kLogPermitLifetime).count();
  return store.put_object(archive::kLogPermitKey, std::to_string(expiry_ms));
}

Result<bool> may_create_log(OwnedStore& store, TimeMs now_ms) {
  // A log deletes the permit after it has written its marker, so this order misses neither.
  ASSIGN_OR_RETURN(const auto permit, store.read_marker(archive::kLogPermitKey));
  ASSIGN_OR_RETURN(const bool is_used, has_held_log(store));
  if (is_used || permit) RETURN_IF_ERROR(store.check_owner());
  if (is_used) return false;
  TimeMs expiry_ms = 0;
  if (permit && absl::SimpleAtoi(*permit, &expiry_ms) && now_ms < expiry_ms) return true;
  return make_error(StatusCode::kFailedPrecondition,
                    "the object store at url={} {}: if this cluster has run before, mount data_dir "
                    "and the current store; for its first start, run `kestrel bootstrap`, or "
                    "`kestrel restore` to load a backup",
                    store.get_url(),
                    permit ? "holds an expired permit for a new log, and may be an outdated copy"
                           : "holds no permit for a new log");
}

}  // namespace kestrel::ownership

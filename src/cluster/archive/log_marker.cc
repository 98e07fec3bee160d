#include "cluster/archive/log_marker.h"

#include "cluster/archive/envelope.h"
#include "cluster/archive/markers.h"

namespace kestrel::archive {
namespace {

constexpr std::string_view kMagic = "KLID";

Result<bool> has_object(store::ObjectStore& store, const char* key) {
  const Status status = store.get_object(key).status();
  if (!status.ok() && !absl::IsNotFound(status)) return status;
  return status.ok();
}

}  // namespace

Result<bool> match_log_marker(store::ObjectStore& store, std::int64_t log_id, bool is_open,
                              bool is_upgraded_log) {
  pb::LogMarker marker;
  const Result<std::string> stored = store.get_object(kLogMarkerKey);
  const Status status =
      stored.ok() ? decode_envelope(kMagic, kLogMarkerKey, *stored, marker) : stored.status();
  if (status.ok()) return marker.log_id() == log_id;
  if (!absl::IsNotFound(status) && !absl::IsDataLoss(status)) return status;
  if (!is_open) return true;

  ASSIGN_OR_RETURN(const bool has_backup, has_object(store, kRestoreMarkerKey));
  ASSIGN_OR_RETURN(const bool has_permit, has_object(store, kLogPermitKey));
  ASSIGN_OR_RETURN(const bool has_opened, has_object(store, kCreationMarkerKey));
  if ((has_backup || has_permit) && !has_opened) return false;
  if (!is_upgraded_log) {
    ASSIGN_OR_RETURN(const bool has_owner, has_object(store, kOwnerMarkerKey));
    ASSIGN_OR_RETURN(const bool has_origin, has_object(store, kOriginMarkerKey));
    if (has_owner && !has_origin) return false;
  }
  marker.set_log_id(log_id);
  RETURN_IF_ERROR(store.put_object(kLogMarkerKey, encode_envelope(kMagic, marker)));
  return true;
}

}  // namespace kestrel::archive

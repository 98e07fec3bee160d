#include "cluster/manifest/update.h"

#include "cluster/manifest/elision.h"
#include "cluster/manifest/validation.h"

namespace kestrel::manifest {
namespace {

constexpr std::uint64_t kMaxReservedPositionCount = std::uint64_t{1} << 38;

Status reserve_positions(const pb::Manifest& current, std::uint64_t position_count,
                         LogPosition first_position, pb::Manifest& next) {
  if (current.has_pending_import() || current.imported_through_position() > 0) {
    return absl::FailedPreconditionError("the cluster already has a bulk import");
  }
  if (position_count > kMaxReservedPositionCount) {
    return make_error(StatusCode::kFailedPrecondition, "reserved_position_count={} exceeds {}",
                      position_count, kMaxReservedPositionCount);
  }
  next.mutable_pending_import()->set_first_position(first_position);
  next.mutable_pending_import()->set_last_position(first_position + position_count - 1);
  return {};
}

}  // namespace

Result<pb::Manifest> apply_update(const pb::Manifest& current, const pb::ManifestUpdate& update,
                                  LogPosition first_position) {
  if (update.expected_version() != current.version()) {
    return make_error(StatusCode::kAborted, "manifest version conflict: expected={} actual={}",
                      update.expected_version(), current.version());
  }
  ASSIGN_OR_RETURN(pb::Manifest next, expand_unchanged_parts(current, update));
  next.set_version(current.version() + 1);
  if (update.reserved_position_count() > 0) {
    RETURN_IF_ERROR(
        reserve_positions(current, update.reserved_position_count(), first_position, next));
  } else if (next.has_pending_import() && next.pending_import().SerializeAsString() !=
                                              current.pending_import().SerializeAsString()) {
    return absl::FailedPreconditionError("pending_import changed without a reservation");
  }
  RETURN_IF_ERROR(validate_transition(current, next, first_position));
  return next;
}

pb::ManifestUpdate make_update(const pb::Manifest& current, pb::Manifest next) {
  pb::ManifestUpdate update;
  update.set_expected_version(current.version());
  *update.mutable_manifest() = std::move(next);
  elide_unchanged_parts(current, update);
  return update;
}

}  // namespace kestrel::manifest

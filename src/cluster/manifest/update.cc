#include "cluster/manifest/update.h"

#include "cluster/manifest/elision.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/message_delta.h"
#include "cluster/manifest/validation.h"

namespace kestrel::manifest {
namespace {

constexpr std::uint64_t kMaxReservedPositionCount = std::uint64_t{1} << 38;

Status reserve_positions(const pb::Manifest& current, std::uint64_t position_count,
                         LogPosition first_position, pb::Manifest& next) {
  if (next.reserved_position_count() > 0) {
    if (first_position == 1 && position_count == next.reserved_position_count()) return {};
    return make_error(StatusCode::kFailedPrecondition,
                      "the record at position={} cannot reserve the lowest positions",
                      first_position);
  }
  // Earlier releases reserved an import's positions when it started.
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

Status check_version(const pb::Manifest& current, const pb::ManifestUpdate& update) {
  if (update.expected_version() == current.version()) return {};
  return make_error(StatusCode::kAborted, "manifest version conflict: expected={} actual={}",
                    update.expected_version(), current.version());
}

Status check_pending_import(const pb::Manifest& current, const pb::Manifest& next) {
  if (!next.has_pending_import() ||
      next.pending_import().SerializeAsString() == current.pending_import().SerializeAsString()) {
    return {};
  }
  const pb::PendingImport& pending = next.pending_import();
  const bool has_next_positions =
      pending.is_append() ? pending.last_position() == current.unused_position_count()
                          : pending.last_position() == current.reserved_position_count() &&
                                current.imported_through_position() == 0;
  if (pending.id() != 0 && !current.has_pending_import() && has_next_positions &&
      pending.first_position() > 0 && pending.first_position() <= pending.last_position()) {
    return {};
  }
  return absl::FailedPreconditionError("pending_import changed without a reservation");
}

SharedManifest borrow_manifest(const pb::Manifest& manifest) {
  return {SharedManifest(), &manifest};
}

Result<SharedManifest> expand_delta(const SharedManifest& current,
                                    const pb::ManifestUpdate& update) {
  RETURN_IF_ERROR(check_version(*current, update));
  ASSIGN_OR_RETURN(SharedMessage message, apply_delta(current, update.delta()));
  auto next = std::static_pointer_cast<const pb::Manifest>(std::move(message));
  if (next->version() == current->version() + 1 && update.reserved_position_count() == 0)
    return next;
  return make_error(StatusCode::kFailedPrecondition,
                    "invalid delta: version={} current_version={} reserved_position_count={}",
                    next->version(), current->version(), update.reserved_position_count());
}

SharedManifest record_import_commit(const pb::Manifest& current, SharedManifest next,
                                    LogPosition position) {
  if (next->import_id() == current.import_id() &&
      (!current.pending_import().is_append() ||
       next->unused_position_count() == current.unused_position_count())) {
    return next;
  }
  auto committed = std::make_shared<pb::Manifest>(*next);
  committed->set_import_commit_position(position);
  return committed;
}

}  // namespace

Result<pb::Manifest> apply_update(const pb::Manifest& current, const pb::ManifestUpdate& update,
                                  LogPosition first_position) {
  ASSIGN_OR_RETURN(const SharedManifest next,
                   apply_update(borrow_manifest(current), update, first_position));
  return *next;
}

Result<SharedManifest> apply_update(const SharedManifest& current, const pb::ManifestUpdate& update,
                                    LogPosition first_position) {
  SharedManifest next;
  if (update.has_delta()) {
    ASSIGN_OR_RETURN(next, expand_delta(current, update));
    RETURN_IF_ERROR(check_routing_nodes(*current, *next));
  } else {
    RETURN_IF_ERROR(check_version(*current, update));
    ASSIGN_OR_RETURN(pb::Manifest expanded, expand_unchanged_parts(*current, update));
    expanded.set_version(current->version() + 1);
    if (update.reserved_position_count() > 0) {
      RETURN_IF_ERROR(
          reserve_positions(*current, update.reserved_position_count(), first_position, expanded));
    }
    next = std::make_shared<pb::Manifest>(std::move(expanded));
  }
  if (update.reserved_position_count() == 0) RETURN_IF_ERROR(check_pending_import(*current, *next));
  RETURN_IF_ERROR(validate_transition(*current, *next, first_position));
  return record_import_commit(*current, std::move(next), first_position);
}

Result<SharedManifest> replay_update(const SharedManifest& current,
                                     const pb::ManifestUpdate& update, LogPosition first_position) {
  if (!update.has_delta()) return apply_update(current, update, first_position);
  ASSIGN_OR_RETURN(SharedManifest next, expand_delta(current, update));
  return record_import_commit(*current, std::move(next), first_position);
}

Result<SharedManifest> expand_update(const pb::Manifest& current,
                                     const pb::ManifestUpdate& update) {
  if (update.has_delta()) return expand_delta(borrow_manifest(current), update);
  RETURN_IF_ERROR(check_version(current, update));
  ASSIGN_OR_RETURN(pb::Manifest next, expand_unchanged_parts(current, update));
  return std::make_shared<pb::Manifest>(std::move(next));
}

pb::ManifestUpdate make_update(const pb::Manifest& current, pb::Manifest next) {
  pb::ManifestUpdate update;
  update.set_expected_version(current.version());
  if (current.feature_level() >= kDeltaLevel) {
    next.set_version(current.version() + 1);
    *update.mutable_delta() = compute_delta(current, next);
    return update;
  }
  update.set_reserved_position_count(next.reserved_position_count() -
                                     current.reserved_position_count());
  *update.mutable_manifest() = std::move(next);
  return update;
}

}  // namespace kestrel::manifest

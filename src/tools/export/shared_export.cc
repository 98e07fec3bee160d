#include "tools/export/shared_export.h"

#include <absl/strings/numbers.h>

#include <random>

#include "base/secrets.h"
#include "cluster/archive/envelope.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/retention.h"
#include "io/store/content_claim.h"
#include "io/store/exclusive_creation.h"

namespace kestrel::catalog_export {
namespace {

constexpr auto kLogTimeout = std::chrono::seconds(60);
constexpr std::string_view kPlanMagic = "KEXP";

std::string make_key(std::uint64_t export_id, std::string_view name) {
  return fmt::format("{}export-{}", manifest::make_build_prefix(export_id), name);
}

std::string make_marker_key(std::uint64_t export_id, std::uint64_t shard_index) {
  return make_key(export_id, fmt::format("finished-{}", shard_index));
}

std::string make_private_pin_name() { return "export-" + generate_random_token(8); }

Status store_plan(store::ObjectStore& store, std::uint64_t export_id, pb::ExportPlan plan,
                  std::span<const Path> state_paths) {
  for (const Path& path : state_paths) {
    pb::ObjectReference& object = *plan.add_state_files();
    object.set_key(make_key(export_id, fmt::format("state-{}", plan.state_files_size())));
    ASSIGN_OR_RETURN(const store::ObjectDigest digest, store.upload_file(object.key(), path));
    object.set_size_bytes(digest.size_bytes);
    object.set_checksum(digest.checksum);
  }
  return store.put_object(make_key(export_id, "plan"), archive::encode_envelope(kPlanMagic, plan));
}

}  // namespace

Result<pb::ExportPlan> SharedExport::open_plan(const PlanFactory& create_plan,
                                               std::span<const Path> state_paths) {
  if (shard_count_ == 1) return create_plan(pin_.emplace(client_, make_private_pin_name()));
  ASSIGN_OR_RETURN(const auto latest, client_.get_manifest(make_deadline(kLogTimeout)));
  export_id_ = find_export_id(latest.manifest());
  // Only a running controller removes an expired pin.
  const auto& pins = latest.manifest().pins();
  const auto pin =
      std::ranges::find(pins, get_pin_prefix() + std::to_string(export_id_), &pb::Pin::name);
  for (bool is_in_progress = pin != pins.end() && pin->expires_at_ms() >= latest.log_time_ms();;
       is_in_progress = true) {
    if (is_in_progress) {
      const Status status = claim_shard(export_id_);
      if (status.ok()) break;
      if (!absl::IsAlreadyExists(status)) return status;
    }
    if (should_resume_) {
      return make_error(StatusCode::kFailedPrecondition,
                        "no export in progress lacks shard {}/{}; run every shard without --resume",
                        shard_index_, shard_count_);
    }
    ASSIGN_OR_RETURN(export_id_, start_export(create_plan, state_paths, export_id_));
  }
  pin_.emplace(client_, get_pin_prefix() + std::to_string(export_id_)).keep_pin();
  RETURN_IF_ERROR(check_current());

  const std::string key = make_key(export_id_, "plan");
  ASSIGN_OR_RETURN(const std::string bytes, store_.get_object(key));
  pb::ExportPlan plan;
  RETURN_IF_ERROR(archive::decode_envelope(kPlanMagic, key, bytes, plan));
  if (plan.state_files_size() != std::ssize(state_paths)) {
    return absl::FailedPreconditionError(
        "another release started this export; wait 30 minutes, or use another shard count");
  }
  for (std::size_t index = 0; shard_index_ == 0 && index < state_paths.size(); ++index) {
    const pb::ObjectReference& object = plan.state_files().at(index);
    RETURN_IF_ERROR(store_.download_file(object.key(), {object.size_bytes(), object.checksum()},
                                         state_paths[index]));
  }
  return plan;
}

Status SharedExport::check_current() {
  Status status = pin_->renew_pin();
  if (!absl::IsNotFound(status)) return status;
  return absl::AbortedError(
      "this export has expired, or a shard that had finished has started another; run the command "
      "again");
}

Status SharedExport::finish_shard() {
  if (shard_count_ == 1) return {};
  RETURN_IF_ERROR(store_.put_object(make_marker_key(export_id_, shard_index_), "finished"));
  ASSIGN_OR_RETURN(const auto markers, store_.list_objects(make_key(export_id_, "finished-")));
  if (markers.size() < shard_count_) return {};
  return remove_pin();
}

Status SharedExport::fail_shard(const Status& error) {
  if (shard_count_ == 1 || !pin_ || absl::IsUnavailable(error)) return {};
  ASSIGN_OR_RETURN(auto claims, store_.list_objects(make_key(export_id_, "started-")));
  std::erase_if(claims, [](const auto& claim) { return store::is_proposal_key(claim.key); });
  return absl::IsDataLoss(error) || claims.size() == 1 ? remove_pin() : Status();
}

Status SharedExport::remove_pin() {
  const auto edit_update = [&](pb::ManifestUpdate& update) {
    manifest::remove_pin(*update.mutable_manifest(), pin_->get_name());
    return Status();
  };
  return client_.update_manifest(edit_update, make_deadline(kLogTimeout)).status();
}

std::string SharedExport::get_pin_prefix() const {
  return fmt::format("export-of-{}-{}{}", shard_count_, export_name_,
                     export_name_.empty() ? "" : ":");
}

std::uint64_t SharedExport::find_export_id(const pb::Manifest& manifest) const {
  const std::string prefix = get_pin_prefix();
  for (const pb::Pin& pin : manifest.pins()) {
    std::uint64_t export_id = 0;
    if (pin.name().starts_with(prefix) &&
        absl::SimpleAtoi(pin.name().substr(prefix.size()), &export_id)) {
      return export_id;
    }
  }
  return 0;
}

Result<std::uint64_t> SharedExport::start_export(const PlanFactory& create_plan,
                                                 std::span<const Path> state_paths,
                                                 std::uint64_t replaced_id) {
  backup::ManifestPin private_pin(client_, make_private_pin_name());
  ASSIGN_OR_RETURN(pb::ExportPlan plan, create_plan(private_pin));
  const auto edit_pin = [&](absl::FunctionRef<void(pb::Manifest&, pb::Pin&)> edit) {
    const auto edit_update = [&](pb::ManifestUpdate& update) {
      pb::Pin* pin = backup::find_pin(*update.mutable_manifest(), private_pin.get_name());
      if (pin == nullptr) return absl::AbortedError("the export's pin has expired");
      edit(*update.mutable_manifest(), *pin);
      return Status();
    };
    return client_.update_manifest(edit_update, make_deadline(kLogTimeout)).status();
  };
  std::uint64_t export_id = 0;
  RETURN_IF_ERROR(edit_pin([&](pb::Manifest& next, pb::Pin& pin) {
    manifest::skip_ids(next, std::random_device()());
    export_id = manifest::allocate_ids(next);
    pin.add_build_ids(export_id);
  }));
  RETURN_IF_ERROR(store_plan(store_, export_id, std::move(plan), state_paths));
  RETURN_IF_ERROR(claim_shard(export_id));
  std::uint64_t published_id = 0;
  RETURN_IF_ERROR(edit_pin([&](pb::Manifest& next, pb::Pin& pin) {
    published_id = find_export_id(next);
    if (published_id != 0 && published_id != replaced_id) return;
    published_id = export_id;
    pin.set_name(get_pin_prefix() + std::to_string(export_id));
    manifest::remove_pin(next, get_pin_prefix() + std::to_string(replaced_id));
  }));
  return published_id;
}

Status SharedExport::claim_shard(std::uint64_t export_id) const {
  const std::string claim_key = make_key(export_id, fmt::format("started-{}", shard_index_));
  if (!export_name_.empty()) return store_.put_object(claim_key, output_id_);
  Status status = store_.get_object(make_marker_key(export_id, shard_index_)).status();
  if (status.ok()) return absl::AlreadyExistsError("the shard has finished");
  if (!absl::IsNotFound(status)) return status;
  status = store::claim_contents(store_, claim_key, output_id_);
  if (!absl::IsAlreadyExists(status)) return status;
  if (should_resume_) return {};
  ASSIGN_OR_RETURN(const auto markers, store_.list_objects(make_key(export_id, "finished-")));
  if (markers.empty()) return status;
  return make_error(StatusCode::kFailedPrecondition,
                    "shard {}/{} of the export in progress has started in another directory: pass "
                    "--resume to finish that export, or give every shard of a new one the same "
                    "--export-id",
                    shard_index_, shard_count_);
}

}  // namespace kestrel::catalog_export

#include "roles/log/state/log_state_machine.h"

#include <utility>

#include "base/vector.h"
#include "cluster/log_client/staged_copy.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/layout.h"
#include "cluster/record/kept_images.h"
#include "cluster/record/merchant_scan.h"
#include "cluster/record/row_overrides.h"
#include "cluster/record/versions.h"
#include "roles/log/state/attribute_writes.h"
#include "roles/log/state/command_redaction.h"
#include "roles/log/state/kept_image_check.h"
#include "roles/log/state/level_3_rules.h"

namespace kestrel::log {
namespace {

constexpr std::uint32_t kSnapshotFormatVersion = 1;

std::span<const ProductId> view_ids(const pb::IdList& list) {
  return {list.ids().data(), static_cast<std::size_t>(list.ids_size())};
}

pb::AppendResponse make_acceptance(LogPosition last_position) {
  pb::AppendResponse response;
  response.set_outcome(pb::APPEND_OUTCOME_ACCEPTED);
  response.set_last_position(last_position);
  return response;
}

pb::AppendResponse make_outdated_rejection(const pb::ImportOrigin& origin) {
  return make_rejection(pb::APPEND_OUTCOME_IMPORT_OUTDATED,
                        fmt::format("checked_position={} is too old", origin.checked_position()));
}

pb::AppendResponse make_stale_acceptance(LogPosition position) {
  pb::AppendResponse response = make_acceptance(position);
  response.set_are_all_items_stale(true);
  return response;
}

// Of a pb::Manifest or a pb::ImportPreparation.
std::optional<std::uint64_t> find_snapshot_version(const auto& message) {
  return message.has_snapshot_version() ? std::optional(message.snapshot_version()) : std::nullopt;
}

pb::AppendResponse make_import_version_rejection() {
  return make_rejection(
      pb::APPEND_OUTCOME_IMPORT_PENDING,
      "version: the bulk import in progress has an equal or higher one; retry after it");
}

// Replaces queued changes with their result, unless an import has ended since that was computed.
void adopt_computed_rules(const LogState& computed, const pb::Manifest& manifest,
                          DeferredRules& rules, std::optional<DeferredRules>& staged_rules) {
  if (computed.manifest->pending_import().id() != manifest.pending_import().id() ||
      computed.manifest->import_id() != manifest.import_id()) {
    return;
  }
  rules.set_applied_rules(computed.rules, computed.position);
  if (staged_rules && computed.staged_rules) {
    staged_rules->set_applied_rules(*computed.staged_rules, computed.position);
  }
}

LogState compute_rules(const StateSummary& summary) {
  LogState state = summary.state;
  state.rules = summary.rules.compute_rules();
  if (summary.staged_rules) state.staged_rules = summary.staged_rules->compute_rules();
  return state;
}

// `checkpoint_position` is 0 for a snapshot.
replica::SnapshotWriter make_snapshot_writer(std::vector<SnapshotPart> parts,
                                             const record::ErasureSet& erasures, bool is_open,
                                             LogPosition checkpoint_position = 0) {
  return [=, parts = std::move(parts)](const replica::BlockSink& sink) {
    for (const SnapshotPart& write_part : parts) {
      RETURN_IF_ERROR(write_part([&](pb::LogSnapshotBlock block) {
        block.set_format_version(kSnapshotFormatVersion);
        block.set_is_open(is_open);
        block.set_checkpoint_position(checkpoint_position);
        redact_snapshot_block(erasures, block);
        // Entry indexes mean nothing to the log that adopts a checkpoint.
        for (pb::StoredErasure& stored : *block.mutable_erasures()) {
          if (checkpoint_position > 0) stored.clear_entry_index();
        }
        return sink(block.SerializeAsString());
      }));
    }
    return Status();
  };
}

SnapshotPart capture_erasures(const record::ErasureSet& erasures) {
  constexpr std::size_t kErasuresPerBlock = 100;
  return [erasures](const SnapshotSink& sink) {
    const auto add_erasure = [](const auto& stored, auto& block) {
      *block.add_erasures() = stored;
    };
    return make_snapshot_part(erasures.list_erasures(), kErasuresPerBlock, add_erasure)(sink);
  };
}

// Blocks need not be sorted, so an insertion can rewrite the whole set and must be large.
class ProductSetLoader {
 public:
  void add_block(const pb::LogSnapshotBlock& block) {
    std::ranges::copy(block.delisted_product_ids(), std::back_inserter(product_ids_));
    if (product_ids_.size() > products_.get_size() / 8) finish_set();
  }

  const ProductSet& finish_set() {
    products_.insert_ids(std::exchange(product_ids_, {}));
    return products_;
  }

 private:
  ProductSet products_;
  std::vector<ProductId> product_ids_;
};

}  // namespace

std::optional<pb::AppendResponse> check_upload_limit(const LogState& state,
                                                     const pb::ImageUpload& upload) {
  const std::size_t image_count = record::list_added_images(upload).size();
  if (image_count == 0 ||
      state.uploaded_image_count + image_count <= state.manifest->upload_limit())
    return std::nullopt;
  return make_rejection(pb::APPEND_OUTCOME_UPLOAD_LIMIT,
                        "the hot tier is full until a handoff completes");
}

pb::AppendResponse make_rejection(pb::AppendOutcome outcome, std::string message) {
  pb::AppendResponse response;
  response.set_outcome(outcome);
  response.set_message(std::move(message));
  return response;
}

std::string LogStateMachine::apply_entry(const replica::CommittedEntry& entry) {
  if (entry.command.empty()) return {};
  entry_term_ = entry.term;
  entry_index_ = entry.index;
  requests_.expire_requests(entry.time_ms, entry.index);
  if (get_required_feature_level() >= manifest::kTimeJumpLevel) keys_.skip_time_jump(entry.time_ms);
  keys_.expire_keys(entry.time_ms);
  scans_.expire_scans(entry.time_ms);
  const RecordCursor previous{state_.position, state_.time_ms, state_.uploaded_image_count};
  pb::LogCommand command;
  pb::AppendResponse response =
      command.ParseFromString(entry.command)
          ? apply_command(command, entry)
          : make_rejection(pb::APPEND_OUTCOME_INVALID, "malformed command");
  index_.add_entry(entry, previous, *entry_records_, std::exchange(entry_edit_, {}));
  publish_changes();
  index_.expire_blocks(state_.manifest->expired_position());
  response.set_log_time_ms(entry.time_ms);
  response.set_entry_index(entry.index);
  return response.SerializeAsString();
}

pb::AppendResponse LogStateMachine::apply_command(pb::LogCommand& command,
                                                  const replica::CommittedEntry& entry) {
  if (command.has_restored_records())
    return apply_restored_records(*command.mutable_restored_records());
  if (command.has_restored_part()) return add_restored_part(*command.mutable_restored_part());
  if (command.has_adopt_checkpoint())
    return adopt_checkpoint(command.adopt_checkpoint(), entry.index);
  advance_version_time(entry.time_ms);
  if (command.has_open_log()) {
    is_open_ = true;
    return make_acceptance(state_.position);
  }

  if (const auto response = find_earlier_response(command.identity())) return *response;
  if (RequestTable::is_expired(command.identity(), entry.time_ms, entry.index)) {
    return make_rejection(pb::APPEND_OUTCOME_EXPIRED, "the write's deadline has passed");
  }
  // Rejections are remembered too, so a delayed attempt cannot succeed after its caller gave up.
  pb::AppendResponse response = apply_new_request(command, entry.time_ms);
  pb::RememberedRequest request;
  *request.mutable_identity() = std::move(*command.mutable_identity());
  *request.mutable_response() = response;
  requests_.add_request(std::move(request));
  return response;
}

std::optional<pb::AppendResponse> LogStateMachine::find_earlier_response(
    const pb::AppendIdentity& identity) const {
  if (const auto* response = requests_.find_response(identity)) return *response;
  if (identity.key_hash().empty()) return std::nullopt;
  return keys_.find_response(identity);
}

std::optional<pb::AppendResponse> LogStateMachine::check_product_owners(
    const pb::Write& write) const {
  if (write.has_product_owners() || !versions_.may_precede_unindexed_product(write))
    return std::nullopt;
  pb::AppendResponse rejection =
      make_rejection(pb::APPEND_OUTCOME_PRODUCTS_UNKNOWN, "the deletion needs product_owners");
  rejection.set_last_position(state_.position);
  return rejection;
}

std::optional<pb::AppendResponse> LogStateMachine::check_revoked_keys(
    const pb::LogCommand& command) const {
  if (get_required_feature_level() != manifest::kRevokedKeyLevel) return std::nullopt;
  const std::optional<LogPosition> position =
      level_3::find_revoked_write(command, *state_.manifest, keys_, versions_, delisted_products_);
  if (!position) return std::nullopt;
  if (auto rejection = check_product_owners(command.write())) return rejection;
  return make_rejection(
      pb::APPEND_OUTCOME_KEY_CONFLICT,
      fmt::format("a revoked API key saved this write with this Idempotency-Key, at "
                  "log_position={}; use another Idempotency-Key to apply it again",
                  *position));
}

pb::AppendResponse LogStateMachine::apply_new_request(pb::LogCommand& command, TimeMs time_ms) {
  const pb::AppendIdentity& identity = command.identity();
  const bool has_key = !identity.key_hash().empty();
  if (has_key) {
    if (auto rejection = check_revoked_keys(command)) return *rejection;
  }
  if (has_key && command.write().has_upload_images() && keys_.get_size() >= max_key_count_) {
    return make_rejection(pb::APPEND_OUTCOME_UPLOAD_LIMIT,
                          fmt::format("more than {} idempotency keys in 24 hours", max_key_count_));
  }
  pb::Write& write = *command.mutable_write();
  if (write.has_scan_page()) return apply_scan_page(std::move(write), time_ms);
  if (auto rejection = check_attributes(state_, write)) return *rejection;
  if (const Status status = record::check_kept_images(write.upload_images()); !status.ok())
    return make_rejection(pb::APPEND_OUTCOME_INVALID, get_message(status));
  pb::AppendResponse response;
  if (write.has_erase()) {
    response = apply_erasure(write.erase(), time_ms);
  } else if (!write.versions().empty()) {
    response = apply_versioned_write(std::move(write), time_ms);
  } else if (record::find_attribute_changes(write) != nullptr && !write.has_import_origin()) {
    response = apply_attribute_changes(std::move(write), time_ms);
  } else {
    response = apply_write(std::move(write), time_ms);
  }
  if (has_key && response.outcome() == pb::APPEND_OUTCOME_ACCEPTED) {
    keys_.add_key(identity, response, time_ms, get_required_feature_level());
  }
  return response;
}

pb::AppendResponse LogStateMachine::apply_versioned_write(pb::Write write, TimeMs time_ms) {
  const Result<std::vector<std::uint32_t>> stale_indexes =
      versions_.find_stale_items(write, find_snapshot_version(*state_.manifest));
  if (const Status& status = stale_indexes.status(); !status.ok()) {
    return make_rejection(absl::IsResourceExhausted(status) ? pb::APPEND_OUTCOME_NO_SPACE
                                                            : pb::APPEND_OUTCOME_INVALID,
                          get_message(status));
  }
  if (std::ssize(*stale_indexes) == write.versions_size())
    return make_stale_acceptance(state_.position);
  record::remove_stale_items(*stale_indexes, write);
  const std::vector<std::uint32_t> superseded = versions_.find_superseded_parts(write);
  record::remove_superseded_parts(superseded, write);
  // Such an item is stale if the import commits, and must apply if it does not.
  if ((staged_versions_ && checks_import_conflicts() &&
       staged_versions_->has_higher_version(write)) ||
      std::ranges::min(write.versions()) <=
          find_snapshot_version(state_.manifest->import_preparation())) {
    return make_import_version_rejection();
  }
  if (write.has_upload_images()) {
    *entry_edit_.mutable_newer_attributes() = attribute_versions_.list_newer_values(
        write.upload_images().product_ids(0), write.versions(0));
    if (!entry_edit_.newer_attributes().empty())
      entry_edit_.set_product_id(write.upload_images().product_ids(0));
    record::keep_newer_attributes(entry_edit_.newer_attributes(), write);
  }
  const bool may_scan = write.has_delete_merchants() && scans_merchants();
  if (!may_scan) {
    if (auto rejection = check_product_owners(write)) return *rejection;
    Result<record::KeptProductLists> kept = level_3::find_kept_products(versions_, write);
    if (!kept.ok())
      return make_rejection(pb::APPEND_OUTCOME_VERSION_CONFLICT, get_message(kept.status()));
    *entry_edit_.mutable_kept_products() = *kept;
    *write.mutable_kept_products() = *std::move(kept);
  }
  entry_edit_.mutable_stale_indexes()->Assign(stale_indexes->begin(), stale_indexes->end());
  entry_edit_.mutable_superseded_indexes()->Assign(superseded.begin(), superseded.end());
  pb::AppendResponse response = may_scan ? apply_merchant_deletion(std::move(write), time_ms)
                                         : apply_write(std::move(write), time_ms);
  *response.mutable_stale_indexes() = entry_edit_.stale_indexes();
  return response;
}

std::optional<std::uint64_t> LogStateMachine::find_attribute_version(const pb::Write& write,
                                                                     std::uint64_t id) const {
  // A replacement or deletion of a product writes its attributes too.
  if (write.has_change_product_attributes())
    return std::max(attribute_versions_.find_version(id), versions_.find_product_version(id));
  const pb::AttributeChange* stored = state_.merchant_values->find_merchant(id);
  if (stored == nullptr || !stored->has_version()) return std::nullopt;
  return stored->version();
}

pb::AppendResponse LogStateMachine::apply_attribute_changes(pb::Write write, TimeMs time_ms) {
  const pb::AttributeChanges& changes = *record::find_attribute_changes(write);
  const std::vector<std::uint32_t> stale_indexes =
      find_stale_changes(changes, [&](std::uint64_t id) {
        return std::max(find_attribute_version(write, id), find_snapshot_version(*state_.manifest));
      });
  if (std::ssize(stale_indexes) == changes.changes_size())
    return make_stale_acceptance(state_.position);
  if (auto rejection = check_stale_tags(write, stale_indexes)) return *rejection;
  record::remove_stale_items(stale_indexes, write);
  // Such a change is stale if the import commits, and must apply if it does not.
  const auto precedes_import = [&](const pb::AttributeChange& change) {
    if (!change.has_version()) return false;
    if (change.version() <= find_snapshot_version(state_.manifest->import_preparation()))
      return true;
    if (write.has_change_product_attributes())
      return staged_versions_ &&
             change.version() <= staged_versions_->find_product_version(change.id());
    const auto& staged = state_.staged_merchant_values;
    const pb::AttributeChange* imported = staged ? (*staged)->find_merchant(change.id()) : nullptr;
    return imported != nullptr && imported->has_version() &&
           change.version() <= imported->version();
  };
  if (std::ranges::any_of(changes.changes(), precedes_import))
    return make_import_version_rejection();
  entry_edit_.mutable_stale_indexes()->Assign(stale_indexes.begin(), stale_indexes.end());
  pb::AppendResponse response = apply_write(std::move(write), time_ms);
  *response.mutable_stale_indexes() = entry_edit_.stale_indexes();
  return response;
}

pb::AppendResponse LogStateMachine::apply_merchant_deletion(pb::Write write, TimeMs time_ms) {
  const auto deletions = MerchantScans::list_late_deletions(write, versions_);
  if (deletions.empty()) return apply_write(std::move(write), time_ms);
  // No read finds the import's rows yet, and its builds may have passed this position.
  if (state_.manifest->has_pending_import()) {
    return make_rejection(pb::APPEND_OUTCOME_IMPORT_PENDING,
                          "versions: a higher one has saved images of the merchant, which cannot "
                          "be compared while a bulk import is in progress; retry after it, and "
                          "suspend the merchant to hide its images until then");
  }
  MerchantScans::Progress progress = scans_.advance_deletions(deletions, state_.position, time_ms);
  pb::ScanCompletion& completion = *entry_edit_.mutable_scan_completion();
  completion.mutable_image_ids()->Add(progress.missed_image_ids.begin(),
                                      progress.missed_image_ids.end());
  if (progress.is_finished) {
    for (int index = 0; index < write.versions_size(); ++index) {
      if (deletions.contains(write.delete_merchants().ids(index))) completion.add_indexes(index);
    }
    completion.mutable_finished_scan()->set_precedes_import(
        state_.manifest->imported_through_position() == 0);
  }
  pb::AppendResponse response;
  for (pb::Write& part : record::split_scanned_deletion(completion, write))
    response = apply_write(std::move(part), time_ms);
  if (progress.is_finished) return response;
  response = make_rejection(pb::APPEND_OUTCOME_SCAN_REQUIRED, "the deletion needs a scan");
  response.set_last_position(state_.position);
  for (pb::MerchantScan& scan : progress.unfinished_scans) *response.add_scans() = std::move(scan);
  return response;
}

pb::AppendResponse LogStateMachine::apply_scan_page(pb::Write write, TimeMs time_ms) {
  const Result<std::vector<bool>> are_spared = scans_.apply_page(write, versions_, time_ms);
  if (const Status& status = are_spared.status(); !status.ok()) {
    return make_rejection(
        absl::IsAborted(status) ? pb::APPEND_OUTCOME_SCAN_REQUIRED : pb::APPEND_OUTCOME_INVALID,
        get_message(status));
  }
  entry_edit_.set_spared_images(record::encode_spared_images(*are_spared));
  record::remove_spared_images(entry_edit_.spared_images(), write);
  return apply_write(std::move(write), time_ms);
}

// None of its writes has a version or an import_origin, so none is rejected.
pb::AppendResponse LogStateMachine::apply_erasure(const pb::Erasure& erasure, TimeMs time_ms) {
  pb::AppendResponse response;
  for (pb::Write& part : record::split_erasure(erasure))
    response = apply_write(std::move(part), time_ms);
  return response;
}

pb::AppendResponse LogStateMachine::apply_write(pb::Write write, TimeMs time_ms) {
  const bool has_imported_rows = record::is_imported_row_write(write);
  if ((write.has_import_origin() && !has_imported_rows) || write.has_import_versions()) {
    if (auto rejection = remove_overridden_items(write)) return *rejection;
  }
  if (!write.has_update_manifest() && count_positions(write) == 0)
    return make_acceptance(state_.position);
  if (write.has_update_manifest()) {
    if (auto rejection = check_manifest_update(write.update_manifest())) return *rejection;
  } else if (write.change_visibility().requires_no_mode()) {
    for (const pb::VisibilityChange& change : write.change_visibility().changes()) {
      if (!rules_.has_mode(change.merchant_id())) continue;
      return make_rejection(pb::APPEND_OUTCOME_INVALID,
                            fmt::format("merchant_id={} already has a mode", change.merchant_id()));
    }
  } else if (write.has_upload_images()) {
    if (auto rejection = check_kept_images(state_, overrides_, write.upload_images()))
      return *rejection;
    if (auto rejection = check_upload(write.upload_images())) return *rejection;
  }
  if (has_imported_rows && !overrides_.are_rows_current(write)) {
    return make_outdated_rejection(write.import_origin());
  }
  if (write.has_upload_images()) stamp_delisted_images(*write.mutable_upload_images());
  pb::Record record = make_record(
      std::move(write), {state_.position, state_.time_ms, state_.uploaded_image_count}, time_ms);
  if (get_required_feature_level() >= manifest::kRecordTermLevel) record.set_term(entry_term_);
  const Status status = commit_record(std::move(record));
  if (!status.ok()) return make_rejection(pb::APPEND_OUTCOME_INVALID, get_message(status));
  return make_acceptance(state_.position);
}

pb::AppendResponse LogStateMachine::apply_restored_records(pb::RecordList& list) {
  if (is_open_) return make_rejection(pb::APPEND_OUTCOME_INVALID, "the log is already open");
  for (pb::Record& record : *list.mutable_records()) {
    advance_version_time(record.time_ms());
    const Status status = commit_record(std::move(record));
    KESTREL_CHECK(status.ok() || entry_records_->empty(), "inconsistent records in the backup: {}",
                  get_message(status));
    if (!status.ok()) return make_rejection(pb::APPEND_OUTCOME_INVALID, get_message(status));
  }
  return make_acceptance(state_.position);
}

pb::AppendResponse LogStateMachine::add_restored_part(pb::CheckpointPart& part) {
  if (is_open_ || state_.position > 0)
    return make_rejection(pb::APPEND_OUTCOME_INVALID, "the log is not empty");
  // Each leader begins anew.
  if (part.index() == 0) restored_parts_.clear();
  if (part.index() != restored_parts_.size()) {
    return make_rejection(
        pb::APPEND_OUTCOME_INVALID,
        fmt::format("checkpoint part index={} expected={}", part.index(), restored_parts_.size()));
  }
  restored_parts_.push_back(std::make_shared<std::string>(std::move(*part.mutable_data())));
  return make_acceptance(0);
}

pb::AppendResponse LogStateMachine::adopt_checkpoint(const pb::CheckpointAdoption& adoption,
                                                     replica::EntryIndex index) {
  if (is_open_ || state_.position > 0 || restored_parts_.size() != adoption.part_count()) {
    return make_rejection(
        pb::APPEND_OUTCOME_INVALID,
        fmt::format("cannot adopt a checkpoint: position={} part_count={} expected={}",
                    state_.position, restored_parts_.size(), adoption.part_count()));
  }
  const archive::StateBlockReader::Parts parts = std::exchange(restored_parts_, {});
  const auto load_checkpoint = [&](LogStateMachine& machine) -> Status {
    archive::StateBlockReader reader(parts);
    pb::LogSnapshotBlock history;
    history.set_format_version(kSnapshotFormatVersion);
    *history.mutable_restored_history() = adoption.history();
    std::optional<std::string> first_block = history.SerializeAsString();
    RETURN_IF_ERROR(machine.restore_snapshot(index, [&]() -> Result<std::optional<std::string>> {
      if (first_block) return std::exchange(first_block, std::nullopt);
      return reader.read_block();
    }));
    if (machine.state_.position == adoption.history().last_position()) return {};
    return make_error(StatusCode::kDataLoss, "position={} expected={}", machine.state_.position,
                      adoption.history().last_position());
  };
  // A failed load leaves a partial state, so a temporary machine tries it first.
  if (const Status status = load_checkpoint(*std::make_unique<LogStateMachine>()); !status.ok()) {
    return make_rejection(pb::APPEND_OUTCOME_INVALID,
                          fmt::format("inconsistent checkpoint: {}", get_message(status)));
  }
  const Status status = load_checkpoint(*this);
  KESTREL_CHECK(status.ok(), "the checkpoint loaded only once: {}", get_message(status));
  return make_acceptance(state_.position);
}

std::optional<pb::AppendResponse> LogStateMachine::check_upload(
    const pb::ImageUpload& upload) const {
  const int image_count = upload.image_ids_size();
  if (upload.product_ids_size() != image_count || upload.merchant_ids_size() != image_count ||
      upload.vectors().size() != image_count * sizeof(HalfVector) ||
      !upload.delisted_indexes().empty() || upload.has_staged_delistings()) {
    return make_rejection(
        pb::APPEND_OUTCOME_INVALID,
        fmt::format("the upload's arrays do not match image_count={}", image_count));
  }
  for (int index = 0; index < image_count; ++index) {
    if (rules_.has_mode(upload.merchant_ids(index))) continue;
    pb::AppendResponse rejection = make_rejection(
        pb::APPEND_OUTCOME_MERCHANT_WITHOUT_MODE,
        fmt::format("merchant {} has no visibility mode", upload.merchant_ids(index)));
    rejection.set_item_index(index);
    return rejection;
  }
  return check_upload_limit(state_, upload);
}

std::optional<pb::AppendResponse> LogStateMachine::check_manifest_update(
    const pb::ManifestUpdate& update) const {
  if (update.expected_version() != state_.manifest->version()) {
    return make_rejection(pb::APPEND_OUTCOME_MANIFEST_CONFLICT,
                          fmt::format("manifest version conflict: expected={} actual={}",
                                      update.expected_version(), state_.manifest->version()));
  }
  if (update.reserved_position_count() > 0 && !update.may_follow_uploads() &&
      state_.uploaded_image_count > 0) {
    return make_rejection(pb::APPEND_OUTCOME_INVALID,
                          fmt::format("cannot reserve positions: uploaded_image_count={}",
                                      state_.uploaded_image_count));
  }
  return std::nullopt;
}

std::optional<pb::AppendResponse> LogStateMachine::remove_overridden_items(pb::Write& write) {
  if (!write.has_import_origin() || !record::is_valid_imported_write(write)) {
    return make_rejection(pb::APPEND_OUTCOME_INVALID,
                          "an import only adds rules, delistings and versions");
  }
  const pb::ImportOrigin origin = write.import_origin();
  // Builds start once the files are written, and must see every staged delisting.
  const pb::Job* job = manifest::find_job(*state_.manifest, pb::JOB_KIND_IMPORT);
  if (origin.import_id() != 0 && (origin.import_id() != state_.manifest->pending_import().id() ||
                                  job == nullptr || job->import_plan().are_files_written())) {
    return make_rejection(pb::APPEND_OUTCOME_INVALID,
                          fmt::format("import_id={} is not staging", origin.import_id()));
  }
  if (origin.import_id() == 0 && state_.manifest->has_pending_import() &&
      checks_import_conflicts()) {
    return make_rejection(pb::APPEND_OUTCOME_IMPORT_PENDING,
                          "a bulk import is in progress; import further modes, rules, delistings "
                          "or versions after it has committed");
  }
  if (checks_import_conflicts() && !overrides_.are_versions_current(write))
    return make_outdated_rejection(origin);
  if (write.has_import_versions()) {
    const VersionTable& table =
        origin.import_id() != 0 && staged_versions_ ? *staged_versions_ : versions_;
    const Status status = table.check_import(write.import_versions());
    if (status.ok()) return std::nullopt;
    return make_rejection(pb::APPEND_OUTCOME_NO_SPACE, get_message(status));
  }
  if (write.has_change_merchant_attributes()) return std::nullopt;  // See MerchantValues.
  const auto overrides = overrides_.collect_overrides(origin.checked_position());
  if (!overrides) return make_outdated_rejection(origin);
  const DeferredRules& rules = origin.import_id() != 0 && staged_rules_ ? *staged_rules_ : rules_;
  const std::vector<std::uint32_t> indexes =
      record::remove_imported_items(write, [&](const record::ImportedItem& item) {
        return item.kind == record::ImportedItem::kMode ? rules.has_mode(item.owner_id)
                                                        : overrides->contains(item);
      });
  entry_edit_.mutable_overridden_item_indexes()->Assign(indexes.begin(), indexes.end());
  return std::nullopt;
}

void LogStateMachine::stamp_delisted_images(pb::ImageUpload& upload) {
  for (int index = 0; index < upload.product_ids_size(); ++index) {
    const ProductId product_id = upload.product_ids(index);
    if (delisted_products_.contains(product_id)) {
      upload.add_delisted_indexes(index);
    } else if (staged_delisted_products_ && staged_delisted_products_->contains(product_id)) {
      upload.mutable_staged_delistings()->add_indexes(index);
    }
  }
  if (!upload.has_staged_delistings()) return;
  upload.mutable_staged_delistings()->set_import_id(state_.manifest->pending_import().id());
  *entry_edit_.mutable_staged_delistings() = upload.staged_delistings();
}

bool LogStateMachine::checks_import_conflicts() const {
  return get_required_feature_level() >= manifest::kImportConflictLevel;
}

bool LogStateMachine::scans_merchants() const {
  return get_required_feature_level() >= manifest::kMerchantScanLevel;
}

LogPosition LogStateMachine::get_max_saved_position(const pb::Record& record) const {
  if (!scans_merchants()) return 0;
  // The versions of a bulk import belong to its rows, which precede every upload.
  const bool is_staged = record.write().import_origin().import_id() != 0;
  return is_staged ? state_.manifest->pending_import().last_position() : record.last_position();
}

void LogStateMachine::advance_version_time(TimeMs time_ms) {
  const auto advance_table = [&](VersionTable& table) {
    table.advance_time(time_ms);
    const bool orders_removals = get_required_feature_level() >= manifest::kRemovalVersionLevel;
    table.set_allows_overflow(orders_removals);
    if (orders_removals) table.enable_replacement_index();
    if (scans_merchants()) table.enable_positions(state_.position);
  };
  advance_table(versions_);
  attribute_versions_.advance_time(time_ms);
  if (staged_versions_) advance_table(*staged_versions_);
}

Status LogStateMachine::commit_record(pb::Record record) {
  const std::uint64_t pending_import_id = state_.manifest->pending_import().id();
  // A replica that has loaded a snapshot of an earlier level knows none of its overrides.
  const bool keeps_overrides = get_required_feature_level() >= manifest::kImportLevel;
  RETURN_IF_ERROR(state_.apply_record_without_rules(record));
  const pb::Write& write = record.write();
  if (write.has_change_visibility()) {
    log_client::edit_copies(write, rules_, staged_rules_, [&](DeferredRules& rules) {
      // Moving a record does not move its submessages.
      rules.add_changes({entry_records_, &write.change_visibility()}, record.last_position());
    });
  } else if (write.has_delist_products() || write.has_relist_products()) {
    log_client::edit_copies(write, delisted_products_, staged_delisted_products_,
                            [&](ProductSet& products) {
                              products.insert_ids(view_ids(write.delist_products()));
                              products.erase_ids(view_ids(write.relist_products()));
                            });
  }
  log_client::finish_staging(pending_import_id, *state_.manifest, rules_, staged_rules_);
  log_client::finish_staging(pending_import_id, *state_.manifest, delisted_products_,
                             staged_delisted_products_);
  if (keeps_overrides) {
    overrides_.add_record(record, checks_import_conflicts());
  } else {
    overrides_ = OverrideWindow(state_.position);
  }
  log_client::edit_copies(write, versions_, staged_versions_, [&](VersionTable& table) {
    table.add_versions(write, get_max_saved_position(record));
  });
  log_client::finish_staging(pending_import_id, *state_.manifest, versions_, staged_versions_);
  for (const pb::AttributeChange& change : write.change_product_attributes().changes())
    attribute_versions_.add_change(change, versions_.find_product_version(change.id()));
  if (pending_import_id != state_.manifest->pending_import().id()) scans_.clear_scans();
  scans_.add_record(record, versions_);
  if (write.has_erase()) add_erasure(record);
  entry_records_->push_back(std::move(record));
  return {};
}

void LogStateMachine::add_erasure(const pb::Record& record) {
  pb::StoredErasure stored;
  stored.set_position(record.last_position());
  // No write precedes a restored record.
  if (is_open_) stored.set_entry_index(entry_index_);
  *stored.mutable_erasure() = record.write().erase();
  erasures_.add_erasure(std::move(stored));
  for (const ProductId product_id : record.write().erase().product_ids())
    attribute_versions_.erase_values(product_id);
}

replica::Redaction LogStateMachine::get_redaction() const {
  return {erasures_.get_active_position(), std::bind_front(redact_command, erasures_)};
}

void LogStateMachine::publish_changes() {
  // Whoever sees the new manifest must get redacted records.
  if (const LogPosition position = state_.manifest->erasure().rebuilt_position();
      position != erasures_.get_active_position()) {
    erasures_.set_active_position(position);
    index_.set_erasures(erasures_);
  }
  {
    const std::lock_guard lock(mutex_);
    if (computed_state_ || (summary_.staged_rules && !staged_rules_)) {
      retired_summary_ = summary_;
    }
    if (const auto computed = std::exchange(computed_state_, std::nullopt)) {
      retired_summary_.rules = rules_;
      if (staged_rules_) retired_summary_.staged_rules = staged_rules_;
      adopt_computed_rules(*computed, *state_.manifest, rules_, staged_rules_);
    }
    summary_ = {state_,
                rules_,
                is_open_,
                requests_.get_size(),
                keys_.get_size(),
                delisted_products_,
                staged_rules_,
                versions_.get_size(),
                versions_.get_view()};
    summary_.key_charge = keys_.get_charge();
    summary_.attribute_version_bytes = attribute_versions_.get_memory_bytes();
    summary_.oldest_attribute_version_age_ms = attribute_versions_.get_oldest_age_ms();
  }
  if (listener_) listener_(*entry_records_, state_.position);
  entry_records_ = std::make_shared<std::vector<pb::Record>>();
}

StateSummary LogStateMachine::get_summary() const {
  const std::lock_guard lock(mutex_);
  return summary_;
}

LogState LogStateMachine::compute_state() const {
  const std::lock_guard compute_lock(compute_mutex_);
  const StateSummary summary = get_summary();
  LogState state = compute_rules(summary);
  StateSummary retired_summary;  // Freed after the lock is released.
  const std::lock_guard lock(mutex_);
  std::swap(retired_summary, retired_summary_);
  adopt_computed_rules(state, *summary_.state.manifest, summary_.rules, summary_.staged_rules);
  computed_state_ = state;
  return state;
}

std::vector<SnapshotPart> LogStateMachine::capture_record_state() const {
  std::vector<SnapshotPart> parts;
  parts.emplace_back([summary = get_summary()](const SnapshotSink& sink) {
    const LogState state = compute_rules(summary);
    std::uint64_t cursor = 0;
    do {
      pb::LogSnapshotBlock block;
      *block.mutable_state_page() = state.export_page(cursor);
      cursor = block.state_page().next_cursor();
      RETURN_IF_ERROR(sink(std::move(block)));
    } while (cursor != 0);
    return Status();
  });
  parts.push_back(delisted_products_.capture_snapshot());
  if (staged_delisted_products_) {
    parts.push_back(staged_delisted_products_->capture_snapshot(/*is_staged=*/true));
  }
  if (get_required_feature_level() >= manifest::kImportLevel) {
    parts.push_back(overrides_.capture_snapshot());
  }
  parts.push_back(capture_erasures(erasures_));
  parts.push_back(attribute_versions_.capture_snapshot());
  parts.push_back(versions_.capture_snapshot());
  if (staged_versions_) parts.push_back(staged_versions_->capture_snapshot(/*is_staged=*/true));
  return parts;
}

CapturedCheckpoint LogStateMachine::capture_checkpoint() const {
  return {state_, make_snapshot_writer(capture_record_state(), erasures_,
                                       /*is_open=*/false, state_.position)};
}

replica::SnapshotWriter LogStateMachine::capture_snapshot() {
  std::vector<SnapshotPart> parts = capture_record_state();
  parts.push_back(index_.capture_snapshot());
  parts.push_back(requests_.capture_snapshot());
  parts.push_back(keys_.capture_snapshot());
  parts.push_back(scans_.capture_snapshot());
  parts.push_back(make_snapshot_part(restored_parts_, 1, [](const std::string& data, auto& block) {
    block.add_restored_parts(data);
  }));
  return make_snapshot_writer(std::move(parts), erasures_, is_open_);
}

Status LogStateMachine::restore_snapshot(replica::EntryIndex index,
                                         const replica::BlockSource& source) {
  state_ = {};
  requests_ = {};
  keys_ = {};
  scans_.clear_scans();
  erasures_ = {};
  versions_.clear_versions();
  attribute_versions_.clear_versions();
  const VersionTable empty_versions = versions_;
  staged_versions_.reset();
  restored_parts_.clear();
  pb::RecordHistory restored_history;
  std::vector<pb::IndexBlock> index_blocks;
  ProductSetLoader delisted;
  std::optional<ProductSetLoader> staged_delisted;
  std::optional<OverrideWindow> overrides;
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<std::string> bytes, source());
    if (!bytes) break;
    pb::LogSnapshotBlock block;
    if (!block.ParseFromString(*bytes) || block.format_version() != kSnapshotFormatVersion) {
      const bool is_later_version = block.format_version() > kSnapshotFormatVersion;
      return make_error(is_later_version ? StatusCode::kUnimplemented : StatusCode::kDataLoss,
                        "unreadable snapshot: index={} format_version={}", index,
                        block.format_version());
    }
    is_open_ = block.is_open();
    if (block.has_state_page()) state_.import_page(block.state_page());
    if (block.are_delistings_staged() && !staged_delisted) staged_delisted.emplace();
    (block.are_delistings_staged() ? *staged_delisted : delisted).add_block(block);
    if (block.has_recent_overrides()) overrides.emplace(block.recent_overrides());
    for (auto& item : *block.mutable_index_blocks()) index_blocks.push_back(std::move(item));
    if (block.has_restored_history()) restored_history = block.restored_history();
    for (std::string& data : *block.mutable_restored_parts())
      restored_parts_.push_back(std::make_shared<std::string>(std::move(data)));
    for (auto& request : *block.mutable_requests()) requests_.add_request(std::move(request));
    for (pb::StoredErasure& stored : *block.mutable_erasures())
      erasures_.add_erasure(std::move(stored));
    if (block.has_key_generation()) keys_.restore_generation(block.key_generation());
    if (block.has_merchant_scans()) scans_.restore_block(block.merchant_scans());
    if (block.has_attribute_versions())
      attribute_versions_.restore_block(block.attribute_versions());
    if (block.are_versions_staged()) {
      if (!staged_versions_) staged_versions_ = empty_versions;
      staged_versions_->restore_block(block.version_block());
    } else if (block.has_version_block()) {
      versions_.restore_block(block.version_block());
    }
  }
  rules_ = DeferredRules(std::exchange(state_.rules, LogState().rules), state_.position);
  staged_rules_.reset();
  if (const auto staged = std::exchange(state_.staged_rules, std::nullopt)) {
    staged_rules_.emplace(*staged, state_.position);
  }
  delisted_products_ = delisted.finish_set();
  staged_delisted_products_.reset();
  if (staged_delisted) staged_delisted_products_ = staged_delisted->finish_set();
  overrides_ = overrides.value_or(OverrideWindow(state_.position));
  index_.replace_blocks(std::move(index_blocks), state_.uploaded_image_count,
                        std::move(restored_history));
  publish_changes();
  return {};
}

}  // namespace kestrel::log

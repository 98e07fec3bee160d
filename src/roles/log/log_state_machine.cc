#include "roles/log/log_state_machine.h"

#include <utility>

#include "base/vector.h"
#include "cluster/manifest/feature_level.h"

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

}  // namespace

std::optional<pb::AppendResponse> check_upload_limit(const LogState& state,
                                                     const pb::ImageUpload& upload) {
  if (state.uploaded_image_count + upload.image_ids_size() <= state.manifest->upload_limit())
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
  requests_.expire_requests(entry.time_ms, entry.index);
  if (get_required_feature_level() >= manifest::kTimeJumpLevel) keys_.skip_time_jump(entry.time_ms);
  keys_.expire_keys(entry.time_ms);
  const RecordCursor previous{state_.position, state_.time_ms, state_.uploaded_image_count};
  pb::LogCommand command;
  pb::AppendResponse response =
      command.ParseFromString(entry.command)
          ? apply_command(command, entry)
          : make_rejection(pb::APPEND_OUTCOME_INVALID, "malformed command");
  index_.add_entry(entry, previous, *entry_records_);
  publish_changes();
  response.set_log_time_ms(entry.time_ms);
  response.set_entry_index(entry.index);
  return response.SerializeAsString();
}

pb::AppendResponse LogStateMachine::apply_command(pb::LogCommand& command,
                                                  const replica::CommittedEntry& entry) {
  if (command.has_open_log()) {
    is_open_ = true;
    return make_acceptance(state_.position);
  }
  if (command.has_restored_records())
    return apply_restored_records(*command.mutable_restored_records());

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
  const std::optional<AcceptedWrite> accepted = keys_.find_write(identity);
  if (!accepted) return std::nullopt;
  if (accepted->fingerprint == identity.fingerprint())
    return make_acceptance(accepted->last_position);
  return make_rejection(pb::APPEND_OUTCOME_KEY_CONFLICT,
                        "the idempotency key was used with a different request");
}

pb::AppendResponse LogStateMachine::apply_new_request(pb::LogCommand& command, TimeMs time_ms) {
  const pb::AppendIdentity& identity = command.identity();
  const bool has_key = !identity.key_hash().empty();
  if (has_key && command.write().has_upload_images() && keys_.get_size() >= max_key_count_) {
    return make_rejection(pb::APPEND_OUTCOME_UPLOAD_LIMIT,
                          fmt::format("more than {} idempotency keys in 24 hours", max_key_count_));
  }
  pb::AppendResponse response = apply_write(std::move(*command.mutable_write()), time_ms);
  if (has_key && response.outcome() == pb::APPEND_OUTCOME_ACCEPTED) {
    keys_.add_key(identity, response.last_position(), time_ms, get_required_feature_level());
  }
  return response;
}

pb::AppendResponse LogStateMachine::apply_write(pb::Write write, TimeMs time_ms) {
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
    pb::ImageUpload& upload = *write.mutable_upload_images();
    if (auto rejection = check_upload(upload)) return *rejection;
    for (int index = 0; index < upload.product_ids_size(); ++index) {
      if (delisted_products_.contains(upload.product_ids(index)))
        upload.add_delisted_indexes(index);
    }
  }
  const Status status = commit_record(make_record(
      std::move(write), {state_.position, state_.time_ms, state_.uploaded_image_count}, time_ms));
  if (!status.ok()) return make_rejection(pb::APPEND_OUTCOME_INVALID, get_message(status));
  return make_acceptance(state_.position);
}

pb::AppendResponse LogStateMachine::apply_restored_records(pb::RecordList& list) {
  if (is_open_) return make_rejection(pb::APPEND_OUTCOME_INVALID, "the log is already open");
  for (pb::Record& record : *list.mutable_records()) {
    const Status status = commit_record(std::move(record));
    KESTREL_CHECK(status.ok() || entry_records_->empty(), "inconsistent records in the backup: {}",
                  get_message(status));
    if (!status.ok()) return make_rejection(pb::APPEND_OUTCOME_INVALID, get_message(status));
  }
  return make_acceptance(state_.position);
}

std::optional<pb::AppendResponse> LogStateMachine::check_upload(
    const pb::ImageUpload& upload) const {
  const int image_count = upload.image_ids_size();
  if (upload.product_ids_size() != image_count || upload.merchant_ids_size() != image_count ||
      upload.vectors().size() != image_count * sizeof(HalfVector) ||
      !upload.delisted_indexes().empty()) {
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

Status LogStateMachine::commit_record(pb::Record record) {
  RETURN_IF_ERROR(state_.apply_record_without_rules(record));
  if (record.write().has_change_visibility()) {
    // Moving a record does not move its submessages.
    rules_.add_changes({entry_records_, &record.write().change_visibility()},
                       record.last_position());
  }
  delisted_products_.insert_ids(view_ids(record.write().delist_products()));
  delisted_products_.erase_ids(view_ids(record.write().relist_products()));
  entry_records_->push_back(std::move(record));
  return {};
}

void LogStateMachine::publish_changes() {
  {
    const std::lock_guard lock(mutex_);
    if (const auto computed = std::exchange(computed_state_, std::nullopt)) {
      retired_rules_ = rules_;
      rules_.set_applied_rules(computed->rules, computed->position);
    }
    summary_ = {
        state_, rules_, is_open_, requests_.get_size(), keys_.get_size(), delisted_products_};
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
  LogState state = summary.state;
  state.rules = summary.rules.compute_rules();
  DeferredRules retired_rules;  // Freed after the lock is released.
  const std::lock_guard lock(mutex_);
  std::swap(retired_rules, retired_rules_);
  summary_.rules.set_applied_rules(state.rules, state.position);
  computed_state_ = state;
  return state;
}

replica::SnapshotWriter LogStateMachine::capture_snapshot() {
  std::vector<SnapshotPart> parts;
  parts.emplace_back([captured = state_, rules = rules_](const SnapshotSink& sink) {
    LogState state = captured;
    state.rules = rules.compute_rules();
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
  parts.push_back(index_.capture_snapshot());
  parts.push_back(requests_.capture_snapshot());
  parts.push_back(keys_.capture_snapshot());
  return [parts = std::move(parts), is_open = is_open_](const replica::BlockSink& sink) {
    for (const SnapshotPart& write_part : parts) {
      RETURN_IF_ERROR(write_part([&](pb::LogSnapshotBlock block) {
        block.set_format_version(kSnapshotFormatVersion);
        block.set_is_open(is_open);
        return sink(block.SerializeAsString());
      }));
    }
    return Status();
  };
}

Status LogStateMachine::restore_snapshot(replica::EntryIndex index,
                                         const replica::BlockSource& source) {
  state_ = {};
  delisted_products_ = {};
  requests_ = {};
  keys_ = {};
  std::vector<pb::IndexBlock> index_blocks;
  std::vector<ProductId> product_ids;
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
    std::ranges::copy(block.delisted_product_ids(), std::back_inserter(product_ids));
    // Blocks need not be sorted, so an insertion can rewrite the whole set and must be large.
    if (product_ids.size() > delisted_products_.get_size() / 8) {
      delisted_products_.insert_ids(std::exchange(product_ids, {}));
    }
    for (auto& item : *block.mutable_index_blocks()) index_blocks.push_back(std::move(item));
    for (auto& request : *block.mutable_requests()) requests_.add_request(std::move(request));
    if (block.has_key_generation()) keys_.restore_generation(block.key_generation());
  }
  rules_ = DeferredRules(std::exchange(state_.rules, LogState().rules), state_.position);
  delisted_products_.insert_ids(product_ids);
  index_.replace_blocks(std::move(index_blocks));
  publish_changes();
  return {};
}

}  // namespace kestrel::log

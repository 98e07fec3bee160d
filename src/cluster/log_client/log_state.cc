#include "cluster/log_client/log_state.h"

#include "cluster/log_client/staged_copy.h"
#include "cluster/manifest/update.h"

namespace kestrel::log_client {
namespace {

// The two highest bits of a cursor name a part of the state. The others are that part's cursor.
constexpr std::uint64_t kPartMask = std::uint64_t{3} << 62;
constexpr std::uint64_t kRulePart = 0;
constexpr std::uint64_t kValuePart = std::uint64_t{1} << 62;
constexpr std::uint64_t kStagedRulePart = std::uint64_t{2} << 62;
constexpr std::uint64_t kStagedValuePart = std::uint64_t{3} << 62;

// Returns the first cursor after those of `part`, or 0.
std::uint64_t find_next_part(const LogState& state, std::uint64_t part) {
  if (part < kValuePart && state.merchant_values->get_entries().get_size() > 0) return kValuePart;
  if (part < kStagedRulePart && state.staged_rules) return kStagedRulePart;
  return part < kStagedValuePart && state.staged_merchant_values ? kStagedValuePart : 0;
}

// Returns the part's next cursor.
std::uint64_t export_part(const LogState& state, std::uint64_t part, std::uint64_t cursor,
                          pb::StatePage& page) {
  if (part == kRulePart) return state.rules->export_page(cursor, *page.mutable_rules());
  if (part == kValuePart)
    return state.merchant_values->export_page(cursor, *page.mutable_merchant_attributes());
  if (part == kStagedRulePart && state.staged_rules)
    return (*state.staged_rules)->export_page(cursor, *page.mutable_staged_rules());
  if (part != kStagedValuePart || !state.staged_merchant_values) return 0;
  return (*state.staged_merchant_values)
      ->export_page(cursor, *page.mutable_staged_merchant_attributes());
}

// An unset value, unlike an absent one, also overrides a later import.
pb::AttributeChanges unset_merchant_values(const attributes::Schema& schema,
                                           const pb::Erasure& erasure) {
  pb::AttributeChanges changes;
  pb::AttributeChange change;
  for (attributes::AttributeIndex index = 0; index < schema.get_size(); ++index) {
    if (schema.get_attribute(index).target() == pb::ATTRIBUTE_TARGET_MERCHANT)
      change.add_values()->set_attribute(index);
  }
  if (change.values().empty()) return changes;
  for (const MerchantId merchant_id : erasure.merchant_ids()) {
    change.set_id(merchant_id);
    *changes.add_changes() = change;
  }
  return changes;
}

void add_erasure(LogState& state, const pb::Record& record) {
  auto erasures = std::make_shared<ErasureRequests>(*state.erasures);
  pb::ErasureRequest& request = *erasures->Add();
  request.set_position(record.last_position());
  request.set_time_ms(record.time_ms());
  state.erasures = std::move(erasures);
  const pb::AttributeChanges changes = unset_merchant_values(*state.schema, record.write().erase());
  if (!state.merchant_values || changes.changes().empty()) return;
  edit_copies(record.write(), state.merchant_values, state.staged_merchant_values,
              [&](auto& copy) { copy = copy->apply_changes(changes); });
}

template <typename ApplyUpdate>
Status advance_state(LogState& state, const pb::Record& record, ApplyUpdate apply_update) {
  if (record.first_position() != state.position + 1) {
    return make_error(StatusCode::kDataLoss, "record with first_position={} follows position={}",
                      record.first_position(), state.position);
  }
  const pb::Write& write = record.write();
  Result<attributes::SharedSchema> schema = attributes::extend_schema(state.schema, write);
  if (!schema.ok()) return absl::DataLossError(schema.status().message());
  if (write.has_update_manifest()) {
    const std::uint64_t pending_import_id = state.manifest->pending_import().id();
    Result<manifest::SharedManifest> next = apply_update(write.update_manifest());
    if (!next.ok()) return absl::DataLossError(next.status().message());
    state.manifest = *std::move(next);
    finish_staging(pending_import_id, *state.manifest, state.merchant_values,
                   state.staged_merchant_values);
  } else if (state.merchant_values && write.has_change_merchant_attributes()) {
    edit_copies(write, state.merchant_values, state.staged_merchant_values, [&](auto& copy) {
      copy = copy->apply_changes(write.change_merchant_attributes(), write.has_import_origin());
    });
  } else if (write.has_erase()) {
    add_erasure(state, record);
  }
  state.schema = *std::move(schema);
  state.position = record.last_position();
  state.time_ms = record.time_ms();
  state.term = record.term();
  state.uploaded_image_count = record.uploaded_image_count();
  return {};
}

}  // namespace

Status LogState::apply_record(const pb::Record& record) {
  const std::uint64_t pending_import_id = manifest->pending_import().id();
  RETURN_IF_ERROR(advance_state(*this, record, [&](const pb::ManifestUpdate& update) {
    return manifest::replay_update(manifest, update, record.first_position());
  }));
  const pb::Write& write = record.write();
  if (rules && write.has_change_visibility()) {
    edit_copies(write, rules, staged_rules,
                [&](auto& copy) { copy = copy->apply_changes(write.change_visibility()); });
  }
  finish_staging(pending_import_id, *manifest, rules, staged_rules);
  return {};
}

Status LogState::apply_record_without_rules(const pb::Record& record) {
  return advance_state(*this, record, [&](const pb::ManifestUpdate& update) {
    return manifest::apply_update(manifest, update, record.first_position());
  });
}

pb::StatePage LogState::export_page(std::uint64_t cursor) const {
  pb::StatePage page;
  page.set_position(position);
  page.set_time_ms(time_ms);
  page.set_term(term);
  page.set_uploaded_image_count(uploaded_image_count);
  if (cursor == 0) *page.mutable_manifest() = *manifest;
  if (cursor == 0 && schema->get_size() > 0) *page.mutable_schema() = schema->get_message();
  if (cursor == 0) *page.mutable_erasures() = *erasures;
  const std::uint64_t part = cursor & kPartMask;
  cursor = export_part(*this, part, cursor - part, page);
  page.set_next_cursor(cursor == 0 ? find_next_part(*this, part) : part + cursor);
  return page;
}

void LogState::import_page(const pb::StatePage& page) {
  position = page.position();
  time_ms = page.time_ms();
  term = page.term();
  uploaded_image_count = page.uploaded_image_count();
  if (page.has_manifest()) manifest = std::make_shared<pb::Manifest>(page.manifest());
  rules = rules->apply_changes(page.rules());
  if (page.has_staged_rules()) {
    staged_rules = staged_rules.value_or(LogState().rules)->apply_changes(page.staged_rules());
  }
  if (!page.erasures().empty()) erasures = std::make_shared<ErasureRequests>(page.erasures());
  if (page.has_schema()) schema = std::make_shared<attributes::Schema>(page.schema());
  if (page.has_merchant_attributes())
    merchant_values = merchant_values->apply_changes(page.merchant_attributes());
  if (page.has_staged_merchant_attributes()) {
    staged_merchant_values = staged_merchant_values.value_or(LogState().merchant_values)
                                 ->apply_changes(page.staged_merchant_attributes());
  }
}

}  // namespace kestrel::log_client

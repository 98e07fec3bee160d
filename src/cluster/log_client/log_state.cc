#include "cluster/log_client/log_state.h"

#include "cluster/log_client/staged_copy.h"
#include "cluster/manifest/update.h"

namespace kestrel::log_client {
namespace {

// Set in the cursors of the staged rules' pages, which follow the others.
constexpr std::uint64_t kStagedCursorBit = std::uint64_t{1} << 63;

template <typename ApplyUpdate>
Status advance_state(LogState& state, const pb::Record& record, ApplyUpdate apply_update) {
  if (record.first_position() != state.position + 1) {
    return make_error(StatusCode::kDataLoss, "record with first_position={} follows position={}",
                      record.first_position(), state.position);
  }
  if (record.write().has_update_manifest()) {
    Result<manifest::SharedManifest> next = apply_update(record.write().update_manifest());
    if (!next.ok()) return absl::DataLossError(next.status().message());
    state.manifest = *std::move(next);
  }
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
  if (staged_rules && cursor >= kStagedCursorBit) {
    cursor = (*staged_rules)->export_page(cursor - kStagedCursorBit, *page.mutable_staged_rules());
    page.set_next_cursor(cursor == 0 ? 0 : kStagedCursorBit + cursor);
  } else {
    cursor = rules->export_page(cursor, *page.mutable_rules());
    page.set_next_cursor(cursor == 0 && staged_rules ? kStagedCursorBit : cursor);
  }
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
}

}  // namespace kestrel::log_client

#include "cluster/log_client/log_state.h"

#include "cluster/manifest/update.h"

namespace kestrel::log_client {

Status LogState::apply_record(const pb::Record& record) {
  RETURN_IF_ERROR(apply_record_without_rules(record));
  const pb::Write& write = record.write();
  if (write.has_change_visibility()) rules = rules->apply_changes(write.change_visibility());
  return {};
}

Status LogState::apply_record_without_rules(const pb::Record& record) {
  if (record.first_position() != position + 1) {
    return make_error(StatusCode::kDataLoss, "record with first_position={} follows position={}",
                      record.first_position(), position);
  }
  const pb::Write& write = record.write();
  if (write.has_update_manifest()) {
    auto next = manifest::apply_update(*manifest, write.update_manifest(), record.first_position());
    if (!next.ok()) return absl::DataLossError(next.status().message());
    manifest = std::make_shared<pb::Manifest>(*std::move(next));
  }
  position = record.last_position();
  time_ms = record.time_ms();
  uploaded_image_count = record.uploaded_image_count();
  return {};
}

pb::StatePage LogState::export_page(std::uint64_t cursor) const {
  pb::StatePage page;
  page.set_position(position);
  page.set_time_ms(time_ms);
  page.set_uploaded_image_count(uploaded_image_count);
  if (cursor == 0) *page.mutable_manifest() = *manifest;
  page.set_next_cursor(rules->export_page(cursor, *page.mutable_rules()));
  return page;
}

void LogState::import_page(const pb::StatePage& page) {
  position = page.position();
  time_ms = page.time_ms();
  uploaded_image_count = page.uploaded_image_count();
  if (page.has_manifest()) manifest = std::make_shared<pb::Manifest>(page.manifest());
  rules = rules->apply_changes(page.rules());
}

}  // namespace kestrel::log_client

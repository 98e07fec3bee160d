#include "roles/log/state/command_redaction.h"

#include "cluster/archive/checkpoint.h"
#include "cluster/record/redaction.h"
#include "roles/log/state/attribute_versions.h"

namespace kestrel::log {
namespace {

using ErasedKind = record::ErasureSet::Kind;

void redact_state_page(const record::ErasureSet& erasures, pb::StatePage& page) {
  const record::LogPoint point{.position = page.position()};
  if (page.has_rules()) record::redact_rules(erasures, point, *page.mutable_rules());
  if (page.has_staged_rules()) record::redact_rules(erasures, point, *page.mutable_staged_rules());
  if (page.has_merchant_attributes()) {
    record::redact_attribute_changes(erasures, point, ErasedKind::kMerchant,
                                     *page.mutable_merchant_attributes());
  }
  if (page.has_staged_merchant_attributes()) {
    record::redact_attribute_changes(erasures, point, ErasedKind::kMerchant,
                                     *page.mutable_staged_merchant_attributes());
  }
}

// The state in a checkpoint precedes the erasures after its position.
Status redact_checkpoint_part(const record::ErasureSet& erasures, pb::CheckpointPart& part) {
  archive::StateBlockReader reader({std::make_shared<std::string>(part.data())});
  part.clear_data();
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<std::string> bytes, reader.read_block());
    if (!bytes) return {};
    pb::LogSnapshotBlock block;
    if (!block.ParseFromString(*bytes)) return absl::DataLossError("malformed checkpoint block");
    redact_snapshot_block(erasures, block);
    if (block.has_state_page()) redact_state_page(erasures, *block.mutable_state_page());
    if (block.has_attribute_versions()) {
      const record::LogPoint point{.position = block.checkpoint_position()};
      redact_attribute_versions(*block.mutable_attribute_versions(),
                                [&](ProductId id, std::size_t) {
                                  return erasures.is_erased(ErasedKind::kProduct, id, point);
                                });
    }
    archive::append_state_block(block.SerializeAsString(), part);
  }
}

}  // namespace

Status redact_command(const record::ErasureSet& erasures, replica::EntryIndex index,
                      std::string& command) {
  pb::LogCommand parsed;
  if (!parsed.ParseFromString(command)) return {};  // It is no write of any release.
  bool has_erased_data = parsed.has_restored_part();
  if (parsed.has_write()) {
    has_erased_data =
        record::redact_write(erasures, {.entry_index = index}, *parsed.mutable_write());
  } else if (parsed.has_restored_records()) {
    // Record.is_redacted would change the size.
    for (pb::Record& record : *parsed.mutable_restored_records()->mutable_records()) {
      has_erased_data |=
          record.has_write() && record::redact_write(erasures, {.position = record.last_position()},
                                                     *record.mutable_write());
    }
  } else if (parsed.has_restored_part()) {
    RETURN_IF_ERROR(redact_checkpoint_part(erasures, *parsed.mutable_restored_part()));
  }
  if (!has_erased_data) return {};
  std::string redacted = parsed.SerializeAsString();
  if (redacted.size() != command.size()) {
    return make_error(StatusCode::kDataLoss, "entry index={} would have size={}, expected {}",
                      index, redacted.size(), command.size());
  }
  command = std::move(redacted);
  return {};
}

void redact_snapshot_block(const record::ErasureSet& erasures, pb::LogSnapshotBlock& block) {
  if (erasures.get_active_position() == 0) return;
  if (block.has_recent_overrides()) {
    for (pb::Record& record : *block.mutable_recent_overrides()->mutable_records())
      record::redact_write(erasures, {.position = record.last_position()}, *record.mutable_write());
  }
  for (pb::IndexBlock& index_block : *block.mutable_index_blocks()) {
    for (pb::EntryEdit& edit : *index_block.mutable_entry_edits()) {
      const record::LogPoint point{.entry_index =
                                       index_block.first_entry_index() + edit.entry_offset()};
      if (!edit.newer_attributes().empty() &&
          erasures.is_erased(ErasedKind::kProduct, edit.product_id(), point)) {
        std::ranges::for_each(*edit.mutable_newer_attributes(), record::redact_value);
      }
    }
  }
}

}  // namespace kestrel::log

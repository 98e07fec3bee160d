#include "tools/backup/erased_records.h"

#include "cluster/record/redaction.h"

namespace kestrel::backup {
namespace {

// The restore itself reports the gaps that concern it.
Status skip_missing_records(archive::ChunkRange, const Status&) { return {}; }

Result<record::ErasureSet> read_later_erasures(const StoredRecords& records) {
  ASSIGN_OR_RETURN(const auto whole, records.open_whole_history());
  record::ErasureSet erasures;
  const auto add_erasure = [&](const pb::Record& record) {
    if (!record.write().has_erase()) return Status();
    pb::StoredErasure stored;
    stored.set_position(record.last_position());
    *stored.mutable_erasure() = record.write().erase();
    erasures.add_erasure(std::move(stored));
    erasures.set_active_position(record.last_position());
    return Status();
  };
  RETURN_IF_ERROR(whole->visit_records({whole->get_position(), records.get_position()}, add_erasure,
                                       skip_missing_records));
  return erasures;
}

}  // namespace

Status check_records_not_erased(const StoredRecords& records, LogPosition after_position) {
  if (records.get_position() >= records.get_head_position()) return {};
  // Read only for a redacted record, because the later history can be long.
  std::optional<record::ErasureSet> later_erasures;
  const auto check_record = [&](pb::Record record) -> Status {
    if (!record.is_redacted()) return {};
    if (!later_erasures) {
      ASSIGN_OR_RETURN(later_erasures, read_later_erasures(records));
    }
    if (!record::redact_record(*later_erasures, record)) return {};
    return make_error(StatusCode::kOutOfRange,
                      "a later erasure has removed data of the write at position={}; the positions "
                      "from {} on can be restored, and with a backup those up to {}",
                      record.first_position(), later_erasures->get_active_position(),
                      record.first_position() - 1);
  };
  return records.visit_records({records.get_position(), after_position}, check_record,
                               skip_missing_records);
}

}  // namespace kestrel::backup

#pragma once

#include "tools/backup/stored_records.h"

namespace kestrel::backup {

// Returns kOutOfRange if an erasure after the end of the history of `records` has redacted one of
// those after `after_position`, so that a restore would lack its data.
Status check_records_not_erased(const StoredRecords& records, LogPosition after_position);

}  // namespace kestrel::backup

// The parts of an import that are ordinary writes to the log.
#pragma once

#include "cluster/log_client/log_client.h"
#include "tools/import/row_ranking.h"

namespace kestrel::bulk_import {

// Appends an imported write. Waits while the log has no capacity. Returns kOutOfRange for
// APPEND_OUTCOME_IMPORT_OUTDATED, and kFailedPrecondition for another rejection.
Status append_write(log_client::LogClient& client, const pb::Write& write);

struct UploadCounts {
  std::uint64_t uploaded_count = 0;
  std::uint64_t saved_count = 0;       // By another run with the same rows, within 24 hours.
  std::uint64_t overridden_count = 0;  // See record::RowOverrides.
  std::uint64_t deleted_count = 0;     // Of those, see UploadFilter::needs_deletion.
};

// Uploads the share of the rows that `options` selects, except saved and overridden ones. They get
// the current time. Waits while the hot tier is full. `start` is the log's state when the command
// started.
Result<UploadCounts> upload_rows(log_client::LogClient& client, const ImportContext& context,
                                 const InputScan& scan, const DistinctRows& rows,
                                 const ImportOptions& options, const pb::ManifestResponse& start);

}  // namespace kestrel::bulk_import

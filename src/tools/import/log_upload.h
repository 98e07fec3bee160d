// The parts of an import that are ordinary writes to the log.
#pragma once

#include <absl/container/flat_hash_set.h>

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

struct UploadRun {
  LogPosition start_position = 0;  // See pb::ImportOrigin.
  TimeMs min_saved_time_ms = 0;    // An earlier run's upload of a row counts from this time on.
  const absl::flat_hash_set<ProductId>* product_ids = nullptr;  // Selects rows. Null means all.
};

// Uploads the share of the rows that `options` selects, except saved and overridden ones. They get
// the current time. Waits while the hot tier is full.
Result<UploadCounts> upload_rows(log_client::LogClient& client, const ImportContext& context,
                                 const InputScan& scan, const DistinctRows& rows,
                                 const ImportOptions& options, const UploadRun& run);

}  // namespace kestrel::bulk_import

// The parts of an import that are ordinary writes to the log.
#pragma once

#include "cluster/log_client/log_client.h"
#include "tools/import/row_ranking.h"

namespace kestrel::bulk_import {

// Waits while the log has no capacity. Returns kOutOfRange for APPEND_OUTCOME_IMPORT_OUTDATED, and
// kFailedPrecondition for another rejection.
Status append_write(log_client::LogClient& client, const pb::Write& write,
                    const std::string& idempotency_key);

// Uploads the share of the rows that `options` selects. They get the current time. Waits while the
// hot tier is full. Each write has an idempotency key, so a repeated run within 24 hours skips what
// was saved.
Status upload_rows(log_client::LogClient& client, const ImportContext& context,
                   const InputScan& scan, const DistinctRows& rows, const ImportOptions& options);

}  // namespace kestrel::bulk_import

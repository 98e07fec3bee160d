// The parts of an import that are ordinary writes to the log.
#pragma once

#include "cluster/log_client/log_client.h"
#include "tools/import/row_ranking.h"

namespace kestrel::bulk_import {

// Delists the source's delisted products, and appends its rules for the merchants that have no
// mode. It never changes a mode. Returns kFailedPrecondition if one of the rows' merchants still
// has none.
Status apply_catalog_state(log_client::LogClient& client, const RowSource& source,
                           const InputScan& scan);

// Uploads the share of the rows that `options` selects. They get the current time. Waits while the
// hot tier is full. Each write has an idempotency key, so a repeated run within 24 hours skips what
// was saved.
Status upload_rows(log_client::LogClient& client, const ImportContext& context,
                   const InputScan& scan, const DistinctRows& rows, const ImportOptions& options);

}  // namespace kestrel::bulk_import

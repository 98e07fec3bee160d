// The parts of an import that are ordinary writes to the log.
#pragma once

#include "cluster/log_client/log_client.h"
#include "tools/import/import_options.h"
#include "tools/import/row_source.h"

namespace kestrel::bulk_import {

// Appends the source's rules for the merchants that have no mode.
Status append_merchant_rules(log_client::LogClient& client, const RowSource& source);

// Uploads this shard's rows, which get the current time. Waits while the hot tier is full. Each
// batch has an idempotency key, so a repeated run within 24 hours skips what was saved.
Status upload_rows(log_client::LogClient& client, const RowSource& source,
                   const ImportOptions& options);

}  // namespace kestrel::bulk_import

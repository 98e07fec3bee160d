// Performs the scans that the log requires for a late deletion of merchants: reads their images
// from the search nodes, and sends them to the log in pages. See roles/log/state/merchant_scans.h.
#pragma once

#include "roles/gateway/call.h"

namespace kestrel::gateway {

struct ScanResult {
  // Both are OK if the deletion can be sent again, which then applies or requires further scans.
  Status read_status;
  Status append_status;
  std::size_t page_count = 0;  // That the log has accepted. The next attempt continues after them.
};

// Calls `done` on the call's loop, and never inside this call. A partial result is an error.
void start_scan_read(const Call& call, const pb::ListOperation& list, LogPosition min_position,
                     Deadline deadline, std::function<void(const Result<query::ReadResult>&)> done);

// `rejection` has APPEND_OUTCOME_SCAN_REQUIRED. Appends with the deadline and the authorization of
// `options`. Calls `done` on the call's loop, and sends no response.
void scan_merchants(const Call& call, const pb::AppendResponse& rejection,
                    const log_client::AppendOptions& options,
                    std::function<void(const ScanResult&)> done);

}  // namespace kestrel::gateway

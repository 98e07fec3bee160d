// Keeps room for removals in the log's table of idempotency keys. Only the leader checks this,
// before it proposes a write.
#pragma once

#include "roles/log/state/log_state_machine.h"

namespace kestrel::log {

// Returns the rejection, if any.
std::optional<pb::AppendResponse> check_table_capacity(const StateSummary& summary,
                                                       const pb::AppendRequest& request);

}  // namespace kestrel::log

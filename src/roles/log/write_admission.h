// The leader's checks of a write before it enters the log. Unlike those of the state machine, they
// may differ between releases.
#pragma once

#include "roles/log/log_state_machine.h"

namespace kestrel::log {

// Returns the rejection, if any.
std::optional<pb::AppendResponse> check_admission(const StateSummary& summary,
                                                  const pb::Write& write, bool is_disk_low);

}  // namespace kestrel::log

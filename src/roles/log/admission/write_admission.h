// The leader's checks of a write before it enters the log. Unlike those of the state machine, they
// may differ between releases.
#pragma once

#include <absl/functional/function_ref.h>

#include "roles/log/state/log_state_machine.h"

namespace kestrel::log {

// Returns the rejection, if any. get_supported_level() runs only if `write` raises the manifest's
// feature level.
std::optional<pb::AppendResponse> check_admission(
    const StateSummary& summary, const pb::Write& write, bool is_disk_low,
    absl::FunctionRef<std::uint32_t()> get_supported_level);

}  // namespace kestrel::log

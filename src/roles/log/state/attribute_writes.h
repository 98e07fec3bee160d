// How the log judges the attributes of a write. Pure functions, whose results are stored.
#pragma once

#include <absl/functional/function_ref.h>

#include "cluster/log_client/log_state.h"

namespace kestrel::log {

// Returns the rejection, if any, of a write whose declarations, tags or values do not fit `state`.
std::optional<pb::AppendResponse> check_attributes(const log_client::LogState& state,
                                                   const pb::Write& write);

// Returns the ascending indexes of the changes whose version is not above the stored one, or above
// that of an earlier change, and of those with is_stale.
std::vector<std::uint32_t> find_stale_changes(
    const pb::AttributeChanges& changes,
    absl::FunctionRef<std::optional<std::uint64_t>(std::uint64_t id)> find_stored_version);

// Returns a rejection if a new tag may belong only to stale changes, and must not join the schema.
std::optional<pb::AppendResponse> check_stale_tags(const pb::Write& write,
                                                   std::span<const std::uint32_t> stale_indexes);

}  // namespace kestrel::log

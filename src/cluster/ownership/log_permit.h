// The operator's permission to create the cluster's log.
//
// Empty log replicas cannot tell a first start from one with unmounted volumes, so they wait for a
// permit in the store. The first log deletes it. A permit expires, because a copy of the store from
// before that start still holds it. Thread-safe.
#pragma once

#include "cluster/ownership/owned_store.h"

namespace kestrel::ownership {

inline constexpr std::chrono::hours kLogPermitLifetime{24};

// Claims the store, and writes or renews the permit. Returns kFailedPrecondition if the store has
// another owner or has held a log.
Status issue_log_permit(OwnedStore& store, TimeMs now_ms = get_wall_time_ms());

// Returns false if the store has held this cluster's log. Returns an error that names the remedy
// if it has not, and holds no valid permit.
Result<bool> may_create_log(OwnedStore& store, TimeMs now_ms = get_wall_time_ms());

}  // namespace kestrel::ownership

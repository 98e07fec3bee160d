#pragma once

#include "cluster/log_client/log_client.h"

namespace kestrel::log_client {

// Returns kFailedPrecondition if the leader reports for 5 s that the object store is an outdated
// copy. Its report lags by up to 2 s, so it makes its own check before a manifest names new
// objects. `deadline` limits the wait for a leader.
Status check_store_not_outdated(LogClient& client, Deadline deadline);

}  // namespace kestrel::log_client

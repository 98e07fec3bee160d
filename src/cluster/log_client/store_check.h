#pragma once

#include "cluster/log_client/log_client.h"

namespace kestrel::log_client {

// Returns kFailedPrecondition if the leader reports that the object store is an outdated copy,
// which it notices within 2 s. The leader makes its own check before a manifest names new objects.
Status check_store_not_outdated(LogClient& client, Deadline deadline);

}  // namespace kestrel::log_client

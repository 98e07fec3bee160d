// A first import reads the whole log after its commit, to supersede clients' lower versions. This
// pin keeps those records from expiring, also between a killed command and its repetition.
#pragma once

#include "cluster/log_client/log_client.h"

namespace kestrel::bulk_import {

// Adds the pin, or postpones its expiry. It keeps no builds.
void add_versions_pin(TimeMs log_time_ms, pb::Manifest& manifest);
void remove_versions_pin(pb::Manifest& manifest);

// Updates the manifest unless the pin in `state` is recent. Adds a missing pin only before the
// commit, because afterwards a finished command may have removed it.
Status renew_versions_pin(log_client::LogClient& client, const pb::ManifestResponse& state);

}  // namespace kestrel::bulk_import

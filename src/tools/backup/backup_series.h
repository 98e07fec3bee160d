// Several backups of one cluster in one location, which share their objects.
//
// Each has a descriptor under its position, which no other run has, because each writes a pin. Runs
// may overlap: chunks are never deleted, and a build only once the cluster no longer needs it.
#pragma once

#include <functional>

#include "cluster/proto/log_storage.pb.h"
#include "io/store/object_store.h"

namespace kestrel::backup {

inline constexpr const char* kSeriesKeyPrefix = "log/backups/";

std::string format_series_key(LogPosition position);
// Ascending.
Result<std::vector<LogPosition>> list_series_positions(store::ObjectStore& location);

// Returns the IDs of the builds that the cluster needs at some time during the call, and the
// highest one that it has allocated.
using BuildNeedsReader = std::function<Result<pb::CheckpointNeeds>()>;

// Deletes all but the newest `keep_count` backups, and the builds that neither those nor a running
// backup can need.
Status delete_old_backups(store::ObjectStore& location, std::size_t keep_count,
                          const BuildNeedsReader& read_needs);

}  // namespace kestrel::backup

// Several backups of one cluster in one location, which share their objects.
//
// Each has a descriptor under its position, which no other run has, because each writes a pin. Runs
// may overlap: an object is deleted only once no run can begin to need it, because the cluster has
// replaced that build, expired those records or erased data since.
#pragma once

#include <functional>

#include "cluster/proto/log_storage.pb.h"
#include "io/store/object_store.h"

namespace kestrel::backup {

inline constexpr const char* kSeriesKeyPrefix = "log/backups/";

std::string format_series_key(LogPosition position);
// Ascending.
Result<std::vector<LogPosition>> list_series_positions(store::ObjectStore& location);

// Returns the IDs of the builds that the cluster needs at some time during the call, the
// highest one that it has allocated, and its expired position.
using BuildNeedsReader = std::function<Result<pb::CheckpointNeeds>()>;

// Deletes all but the newest `keep_count` backups, and the objects that neither those nor a running
// backup can need. No running backup has a lower BackupDescriptor.erased_position than the given.
Status delete_old_backups(store::ObjectStore& location, std::size_t keep_count,
                          const BuildNeedsReader& read_needs, LogPosition erased_position = 0);

}  // namespace kestrel::backup

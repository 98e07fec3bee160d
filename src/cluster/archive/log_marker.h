// Binds an object store to one log. The owner marker cannot tell two logs of one cluster apart.
#pragma once

#include "io/store/object_store.h"

namespace kestrel::archive {

inline constexpr const char* kLogMarkerKey = "log/id";

// Returns false if the store is that of another log. If the log `is_open`, also returns false for a
// store that awaits a new log, such as a copy from before the first start, and otherwise writes a
// missing or corrupt marker.
// A store that a release before 0.4.0 claimed has no marker, and matches only an upgraded log.
Result<bool> match_log_marker(store::ObjectStore& store, std::int64_t log_id, bool is_open,
                              bool is_upgraded_log = false);

}  // namespace kestrel::archive

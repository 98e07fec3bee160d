// Chooses an export's log position, and writes the rules, delisted products and versions at it.
#pragma once

#include "base/file.h"
#include "cluster/proto/export.pb.h"
#include "tools/backup/manifest_pin.h"

namespace kestrel::catalog_export {

// Creates `pin`, and returns a plan without state_files. Replaces the files at the paths.
Result<pb::ExportPlan> export_state(log_client::LogClient& client, backup::ManifestPin& pin,
                                    const Path& rules_path, const Path& delisted_path,
                                    const Path& versions_path);

}  // namespace kestrel::catalog_export

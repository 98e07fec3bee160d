// Chooses an export's log position, and writes the state of the catalog at it, apart from images.
#pragma once

#include "base/file.h"
#include "cluster/proto/export.pb.h"
#include "tools/backup/manifest_pin.h"

namespace kestrel::catalog_export {

struct StatePaths {
  Path rules;
  Path delistings;
  Path versions;
  Path merchant_attributes;
};

// Creates `pin`, and returns a plan without state_files. Replaces the files at the paths.
Result<pb::ExportPlan> export_state(log_client::LogClient& client, backup::ManifestPin& pin,
                                    const StatePaths& paths);

}  // namespace kestrel::catalog_export

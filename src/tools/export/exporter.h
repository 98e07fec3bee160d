// `kestrel export`. docs/export.md describes it.
#pragma once

#include "cluster/config/node_context.h"
#include "tools/export/image_export.h"

namespace kestrel::catalog_export {

// Writes one shard. Its files get their final names only when all are durable, the descriptor last.
Result<import_file::ExportDescriptor> export_catalog(const config::ClusterContext& cluster,
                                                     const ExportOptions& options);

}  // namespace kestrel::catalog_export

// A stage of `kestrel import --append`: compares the rows with the cluster, and marks those that
// are skipped or delisted. Builders apply the writes that follow it.
#pragma once

#include "cluster/log_client/log_client.h"
#include "tools/import/input_scan.h"

namespace kestrel::bulk_import {

struct RowMark {
  enum Kind : std::uint64_t { kExisting, kRemoved, kDelisted };  // See pb::AppendCounts.

  ImageId image_id;
  RowLocation location;
  Kind kind;
};

// Returns the marks, in the buckets of InputScan::image_keys. Considers the writes after
// `base_position`.
Result<BucketedObjects> mark_rows(log_client::LogClient& client,
                                  const rpc::Credentials& credentials, const ImportContext& context,
                                  const InputScan& scan, LogPosition base_position);

// Call it after the commit. The staged delistings apply to the appended rows and to later uploads,
// but not to the segments that the import has left as they are. This sends them again.
Status delist_stored_images(log_client::LogClient& client, const CatalogState& state);

}  // namespace kestrel::bulk_import

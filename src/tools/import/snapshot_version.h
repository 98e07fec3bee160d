// `kestrel import --snapshot-version`. See pb::Manifest.snapshot_version.
#pragma once

#include <map>
#include <tuple>

#include "cluster/log_client/log_client.h"

namespace kestrel::bulk_import {

// Finds the items whose last write has a lower version than a snapshot. Such a write overrides the
// imported state, and the snapshot's version would make the write stale that corrects it. Not
// thread-safe.
class SnapshotConflicts {
 public:
  explicit SnapshotConflicts(std::uint64_t snapshot_version)
      : snapshot_version_(snapshot_version) {}

  // Takes the writes in the log's order.
  void add_write(const pb::Write& write);
  // Returns kInvalidArgument, which names an item, if there is a conflict.
  Status check_conflicts() const;

 private:
  // The API's name of the ID, the ID, and a pb::VersionKind or a negative code of an attribute.
  using Item = std::tuple<std::string_view, std::uint64_t, int>;

  void add_version(const Item& item, std::uint64_t version);

  const std::uint64_t snapshot_version_;
  std::map<Item, std::uint64_t> older_versions_;
};

// Checks that the cluster has no other snapshot version, and the committed writes after
// `after_position` for SnapshotConflicts.
Status check_snapshot_version(log_client::LogClient& client, std::uint64_t snapshot_version,
                              LogPosition after_position);

// For an import whose state applies at once. Checks the writes before and after it sets the
// cluster's snapshot version.
Status store_snapshot_version(log_client::LogClient& client, std::uint64_t snapshot_version,
                              LogPosition after_position);

}  // namespace kestrel::bulk_import

// What keeps an erasure from being done, by the manifest and the heartbeats. Pure functions.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/types.h"
#include "cluster/proto/log.pb.h"

namespace kestrel::summary {

// The nodes are ClusterHealth::nodes, so they include the silent ones. Borrows its arguments.
struct ErasureView {
  const pb::Manifest& manifest;
  const pb::ClusterStatus& cluster;
  std::span<const pb::NodeStatus> nodes;
};

// Each describes what may hold the data of the erasure at `position`, one step of it after another.
// Segments, jobs, imports and pins. The rebuilds may not have been requested yet.
std::vector<std::string> list_unrebuilt_parts(const pb::Manifest& manifest, LogPosition position);
// Nodes with files.
std::vector<std::string> list_unpurged_nodes(const ErasureView& view, LogPosition position);
// The object store, and the backups that are being written.
std::vector<std::string> list_unpurged_objects(const ErasureView& view, LogPosition position);

// The field `remaining` of the API. Empty if, and only if, the erasure is done.
std::vector<std::string> list_remaining_copies(const ErasureView& view, LogPosition position);

}  // namespace kestrel::summary

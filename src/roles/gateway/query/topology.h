#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/tier.h"
#include "cluster/proto/manifest.pb.h"
#include "cluster/routing/router.h"

namespace kestrel::query {

// One manifest version, indexed for read planning. Immutable and thread-safe.
struct Topology {
  struct Node {
    std::string name;
    std::string address;
    std::string zone;  // Empty if the node is its own.
    std::vector<SegmentId> segment_ids;
  };
  struct Partition {
    std::vector<SegmentId> segment_ids;
    std::vector<std::size_t> node_indexes;
  };
  struct Layout {
    std::shared_ptr<const routing::Router> router;
    absl::flat_hash_map<PartitionId, Partition> partitions;  // Has every leaf of `router`.
    std::uint64_t row_count = 0;  // Of the segments, so without recent uploads.
  };

  // Reuses the routers of `previous` (nullable) whose trees are unchanged. Returns
  // kInvalidArgument for a malformed manifest, which includes version 0.
  static Result<std::shared_ptr<const Topology>> create(
      std::shared_ptr<const pb::Manifest> manifest, const Topology* previous = nullptr);

  const pb::TierLayout& get_manifest_layout(Tier tier) const {
    return tier == kHot ? manifest.hot() : manifest.cold();
  }

  const std::shared_ptr<const pb::Manifest> shared_manifest;
  const pb::Manifest& manifest = *shared_manifest;
  std::vector<Node> nodes;
  PerTier<Layout> layouts;
  // The largest of the watermark, the import's commit and the segments' reflected positions.
  LogPosition min_read_position = 0;
};

}  // namespace kestrel::query

#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "cluster/proto/manifest.pb.h"
#include "roles/search_node/node_options.h"

namespace kestrel::search_node {

// A segment that the manifest requires one node to hold.
struct SegmentAssignment {
  pb::Segment segment;
  PartitionId partition_id = 0;
  // False while the segment is staged or the node is a pending replica.
  bool is_live = false;
  // A job has staged segments that will replace this live hot one.
  bool is_superseded = false;
  // The controller has chosen this replica to make room for them.
  bool is_unloaded = false;
  // A tree in which partition_id is a leaf.
  std::shared_ptr<const pb::RoutingTree> routing;
};

// Returns each segment once.
std::vector<SegmentAssignment> list_assignments(const std::shared_ptr<const pb::Manifest>& manifest,
                                                Tier tier, std::string_view node_name);

}  // namespace kestrel::search_node

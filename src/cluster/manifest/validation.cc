#include "cluster/manifest/validation.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>
#include <vector>

#include "cluster/manifest/expiry.h"
#include "cluster/manifest/feature_level.h"
#include "cluster/manifest/layout.h"

namespace kestrel::manifest {
namespace {

template <typename... Args>
Status make_rejection(fmt::format_string<Args...> format, Args&&... args) {
  return make_error(StatusCode::kFailedPrecondition, format, std::forward<Args>(args)...);
}

Status validate_leaves(const pb::TierLayout& layout, bool allows_joins) {
  absl::flat_hash_map<std::uint64_t, const pb::RoutingNode*> nodes;
  for (const auto& node : layout.routing().nodes()) nodes.emplace(node.id(), &node);
  absl::flat_hash_set<std::uint64_t> visited_ids;
  std::vector<PartitionId> leaf_ids;
  for (std::vector<std::uint64_t> stack = {layout.routing().root_id()}; !stack.empty();) {
    const std::uint64_t id = stack.back();
    stack.pop_back();
    if (!visited_ids.insert(id).second) return make_rejection("routing tree repeats id={}", id);
    if (const auto node = nodes.find(id); node != nodes.end()) {
      std::vector child_ids(node->second->child_ids().begin(), node->second->child_ids().end());
      if (allows_joins) {
        std::ranges::sort(child_ids);
        child_ids.erase(std::unique(child_ids.begin(), child_ids.end()), child_ids.end());
      }
      stack.insert(stack.end(), child_ids.begin(), child_ids.end());
    } else {
      leaf_ids.push_back(id);
    }
  }
  std::vector<PartitionId> partition_ids;
  for (const auto& partition : layout.partitions()) partition_ids.push_back(partition.id());
  std::ranges::sort(leaf_ids);
  std::ranges::sort(partition_ids);
  if (leaf_ids != partition_ids) {
    return make_rejection("routing leaves differ from partitions: leaf_count={} partition_count={}",
                          leaf_ids.size(), partition_ids.size());
  }
  return {};
}

Status validate_cold_partition(const pb::Partition& partition, LogPosition watermark) {
  LogPosition covered_position = 0;
  for (const auto& segment : partition.segments()) {
    if (segment.after_position() != covered_position ||
        segment.through_position() <= covered_position ||
        segment.reflected_position() < segment.through_position()) {
      return make_rejection(
          "invalid cold segment: id={} range=({}, {}] reflected_position={} previous_end={}",
          segment.id(), segment.after_position(), segment.through_position(),
          segment.reflected_position(), covered_position);
    }
    covered_position = segment.through_position();
  }
  if (covered_position != watermark) {
    return make_rejection("cold partition_id={} ends at position={}, not at watermark={}",
                          partition.id(), covered_position, watermark);
  }
  return {};
}

Status validate_hot_partition(const pb::Partition& partition, const pb::Manifest& manifest) {
  if (partition.segments_size() != 1) {
    return make_rejection("hot partition_id={} has segment_count={}, expected 1", partition.id(),
                          partition.segments_size());
  }
  // Nodes cannot replay imported rows from the log, so the snapshot must include them.
  const pb::Segment& snapshot = partition.segments(0);
  if (snapshot.after_position() > manifest.watermark() ||
      snapshot.through_position() < snapshot.after_position() ||
      snapshot.through_position() < manifest.imported_through_position() ||
      snapshot.reflected_position() != snapshot.through_position()) {
    return make_rejection(
        "invalid hot snapshot: id={} range=({}, {}] reflected_position={} watermark={}",
        snapshot.id(), snapshot.after_position(), snapshot.through_position(),
        snapshot.reflected_position(), manifest.watermark());
  }
  return {};
}

// Nodes cache segments by ID, so an ID must keep its partition, range and contents.
Status validate_segment_ids(const pb::Manifest& current, const pb::Manifest& next) {
  using Identity = std::array<std::uint64_t, 5>;
  const auto get_identity = [&](const pb::Partition& partition, const pb::Segment& segment) {
    // An appending import takes the unused positions from the start of a range.
    const LogPosition after_position =
        current.pending_import().is_append()
            ? std::max(segment.after_position(), current.unused_position_count())
            : segment.after_position();
    return Identity{partition.id(), after_position, segment.through_position(),
                    segment.reflected_position(), segment.index_file().checksum()};
  };
  absl::flat_hash_map<SegmentId, Identity> identities;
  for (const pb::Partition* partition : list_partitions(current)) {
    for (const auto& segment : partition->segments()) {
      identities.emplace(segment.id(), get_identity(*partition, segment));
    }
  }
  absl::flat_hash_set<SegmentId> segment_ids;
  for (const pb::Partition* partition : list_partitions(next)) {
    for (const auto& segment : partition->segments()) {
      const auto known = identities.find(segment.id());
      if (!segment_ids.insert(segment.id()).second ||
          (known != identities.end() && known->second != get_identity(*partition, segment))) {
        return make_rejection("segment_id={} is reused", segment.id());
      }
    }
  }
  return {};
}

}  // namespace

Status validate_transition(const pb::Manifest& current, const pb::Manifest& next,
                           LogPosition record_position) {
  const pb::PendingImport& pending = next.pending_import();
  const LogPosition end_position = pending.id() != 0           ? current.watermark() + 1
                                   : next.has_pending_import() ? pending.first_position()
                                                               : record_position;
  if (next.watermark() < current.watermark() || next.watermark() >= end_position) {
    return make_rejection("watermark={} is outside [{}, {})", next.watermark(), current.watermark(),
                          end_position);
  }
  const bool allows_joins = current.feature_level() >= kJoinLevel;
  RETURN_IF_ERROR(validate_leaves(next.hot(), allows_joins));
  RETURN_IF_ERROR(validate_leaves(next.cold(), allows_joins));
  for (const auto& partition : next.hot().partitions()) {
    RETURN_IF_ERROR(validate_hot_partition(partition, next));
  }
  for (const auto& partition : next.cold().partitions()) {
    RETURN_IF_ERROR(validate_cold_partition(partition, next.watermark()));
  }
  RETURN_IF_ERROR(validate_expiry(current, next));
  return validate_segment_ids(current, next);
}

}  // namespace kestrel::manifest

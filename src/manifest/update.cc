#include "manifest/update.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "manifest/validation.h"

namespace kestrel::manifest {
namespace {

constexpr std::uint64_t kMaxReservedPositionCount = std::uint64_t{1} << 38;

using RoutingNodeIndex = absl::flat_hash_map<std::uint64_t, const pb::RoutingNode*>;

RoutingNodeIndex index_routing_nodes(const pb::Manifest& manifest) {
  RoutingNodeIndex nodes;
  const auto add_layout = [&](const pb::TierLayout& layout) {
    for (const auto& node : layout.routing().nodes()) nodes.emplace(node.id(), &node);
  };
  add_layout(manifest.hot());
  add_layout(manifest.cold());
  for (const auto& job : manifest.jobs()) {
    add_layout(job.staged_hot());
    add_layout(job.staged_cold());
  }
  return nodes;
}

std::vector<pb::RoutingNode*> list_routing_nodes(pb::Manifest& manifest) {
  std::vector<pb::RoutingNode*> nodes;
  const auto add_layout = [&](pb::TierLayout* layout) {
    for (auto& node : *layout->mutable_routing()->mutable_nodes()) nodes.push_back(&node);
  };
  if (manifest.hot().has_routing()) add_layout(manifest.mutable_hot());
  if (manifest.cold().has_routing()) add_layout(manifest.mutable_cold());
  for (auto& job : *manifest.mutable_jobs()) {
    if (job.staged_hot().has_routing()) add_layout(job.mutable_staged_hot());
    if (job.staged_cold().has_routing()) add_layout(job.mutable_staged_cold());
  }
  return nodes;
}

bool are_nodes_equal(const pb::RoutingNode& left, const pb::RoutingNode& right) {
  return left.centroids() == right.centroids() &&
         std::ranges::equal(left.child_ids(), right.child_ids());
}

Status expand_routing_nodes(const pb::Manifest& current, pb::Manifest& next) {
  const RoutingNodeIndex known_nodes = index_routing_nodes(current);
  for (pb::RoutingNode* node : list_routing_nodes(next)) {
    const auto known = known_nodes.find(node->id());
    const bool is_elided = node->child_ids().empty();
    if (known == known_nodes.end()) {
      if (!is_elided) continue;
      return make_error(StatusCode::kFailedPrecondition, "unknown routing node: id={}", node->id());
    }
    if (is_elided) {
      *node = *known->second;
    } else if (!are_nodes_equal(*node, *known->second)) {
      return make_error(StatusCode::kFailedPrecondition, "routing node changed: id={}", node->id());
    }
  }
  return {};
}

Status reserve_positions(const pb::Manifest& current, std::uint64_t position_count,
                         LogPosition first_position, pb::Manifest& next) {
  if (current.has_pending_import() || current.imported_through_position() > 0) {
    return absl::FailedPreconditionError("the cluster already has a bulk import");
  }
  if (position_count > kMaxReservedPositionCount) {
    return make_error(StatusCode::kFailedPrecondition, "reserved_position_count={} exceeds {}",
                      position_count, kMaxReservedPositionCount);
  }
  next.mutable_pending_import()->set_first_position(first_position);
  next.mutable_pending_import()->set_last_position(first_position + position_count - 1);
  return {};
}

}  // namespace

Result<pb::Manifest> apply_update(const pb::Manifest& current, const pb::ManifestUpdate& update,
                                  LogPosition first_position) {
  if (update.expected_version() != current.version()) {
    return make_error(StatusCode::kAborted, "manifest version conflict: expected={} actual={}",
                      update.expected_version(), current.version());
  }
  pb::Manifest next = update.manifest();
  next.set_version(current.version() + 1);
  RETURN_IF_ERROR(expand_routing_nodes(current, next));
  if (update.reserved_position_count() > 0) {
    RETURN_IF_ERROR(
        reserve_positions(current, update.reserved_position_count(), first_position, next));
  } else if (next.has_pending_import() && next.pending_import().SerializeAsString() !=
                                              current.pending_import().SerializeAsString()) {
    return absl::FailedPreconditionError("pending_import changed without a reservation");
  }
  RETURN_IF_ERROR(validate_transition(current, next, first_position));
  return next;
}

pb::ManifestUpdate make_update(const pb::Manifest& current, pb::Manifest next) {
  const RoutingNodeIndex known_nodes = index_routing_nodes(current);
  for (pb::RoutingNode* node : list_routing_nodes(next)) {
    const auto known = known_nodes.find(node->id());
    if (known == known_nodes.end() || !are_nodes_equal(*node, *known->second)) continue;
    node->Clear();
    node->set_id(known->first);
  }
  pb::ManifestUpdate update;
  update.set_expected_version(current.version());
  *update.mutable_manifest() = std::move(next);
  return update;
}

}  // namespace kestrel::manifest

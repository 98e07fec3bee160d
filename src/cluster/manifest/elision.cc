#include "cluster/manifest/elision.h"

#include <absl/container/flat_hash_map.h>

#include "cluster/manifest/layout.h"

namespace kestrel::manifest {
namespace {

using RoutingNodeIndex = absl::flat_hash_map<std::uint64_t, const pb::RoutingNode*>;

RoutingNodeIndex index_routing_nodes(const pb::Manifest& manifest) {
  RoutingNodeIndex nodes;
  for (const pb::RoutingTree* tree : list_routing_trees(manifest)) {
    for (const auto& node : tree->nodes()) nodes.emplace(node.id(), &node);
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

Status make_changed_node_error(const pb::RoutingNode& node) {
  return make_error(StatusCode::kFailedPrecondition, "routing node changed: id={}", node.id());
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
      return make_changed_node_error(*node);
    }
  }
  return {};
}

// Calls visit(part, previous) for each partition and task of `next`. `previous` is its counterpart
// in `current`, or nullptr.
template <typename Visitor>
void visit_parts(const pb::Manifest& current, pb::Manifest& next, const Visitor& visit) {
  const auto visit_layout = [&](const pb::TierLayout& previous, pb::TierLayout* layout) {
    for (pb::Partition& partition : *layout->mutable_partitions()) {
      visit(partition, find_by_id(previous.partitions(), partition.id()));
    }
  };
  if (next.has_hot()) visit_layout(current.hot(), next.mutable_hot());
  if (next.has_cold()) visit_layout(current.cold(), next.mutable_cold());
  for (pb::Job& job : *next.mutable_jobs()) {
    const pb::Job* found = find_by_id(current.jobs(), job.id());
    const pb::Job& previous = found != nullptr ? *found : pb::Job::default_instance();
    if (job.has_staged_hot()) visit_layout(previous.staged_hot(), job.mutable_staged_hot());
    if (job.has_staged_cold()) visit_layout(previous.staged_cold(), job.mutable_staged_cold());
    for (int index = 0; index < job.tasks_size(); ++index) {
      visit(*job.mutable_tasks(index),
            index < previous.tasks_size() ? &previous.tasks(index) : nullptr);
    }
  }
}

}  // namespace

Result<pb::Manifest> expand_unchanged_parts(const pb::Manifest& current,
                                            const pb::ManifestUpdate& update) {
  pb::Manifest next = update.manifest();
  RETURN_IF_ERROR(expand_routing_nodes(current, next));
  bool is_resolved = true;
  visit_parts(current, next, [&](auto& part, const auto* previous) {
    if (!part.is_unchanged()) return;
    is_resolved &= previous != nullptr;
    if (previous != nullptr) part = *previous;
  });
  if (!is_resolved) return absl::FailedPreconditionError("unknown unchanged partition or task");
  if (update.are_nodes_unchanged()) *next.mutable_nodes() = current.nodes();
  return next;
}

Status check_routing_nodes(const pb::Manifest& current, const pb::Manifest& next) {
  const RoutingNodeIndex known_nodes = index_routing_nodes(current);
  for (const pb::RoutingTree* tree : list_routing_trees(next)) {
    for (const pb::RoutingNode& node : tree->nodes()) {
      const auto known = known_nodes.find(node.id());
      if (known == known_nodes.end() || known->second == &node) continue;
      if (!are_nodes_equal(node, *known->second)) return make_changed_node_error(node);
    }
  }
  return {};
}

}  // namespace kestrel::manifest

#pragma once

#include <absl/container/inlined_vector.h>

#include <random>
#include <span>

#include "roles/gateway/query/coverage.h"
#include "roles/gateway/query/node_health.h"
#include "roles/gateway/query/topology.h"

namespace kestrel::query {

struct ReplicaChoice {
  const Topology::Partition* partition;
  const NodeHealth* excluded_node = nullptr;
  // An optional partition gets a node only if another one needs that node. These come last.
  bool is_optional = false;
  double weight = 1;  // What serving the partition adds to a node's benefit.
  // Output: the selected node, or null and the reason.
  NodeHealth* node = nullptr;
  Failure failure = Failure::kUnavailable;
};

struct SelectionOptions {
  Clock::duration suspect_delay;
  NodeRank max_rank = NodeRank::kEjected;
  bool waits_for_position = false;  // Accepts a node that is too far behind.
};

// Selects a replica of the lowest rank for each partition. Among those it runs a greedy weighted
// set cover, which favors nodes that serve many of the partitions, have few outstanding attempts
// and are on the gateway's machine or in its zone. An extra attempt avoids the zone of the first.
// `nodes` is parallel to Topology::nodes.
void select_replicas(std::span<ReplicaChoice> choices, std::span<NodeHealth* const> nodes,
                     const SelectionOptions& options, std::minstd_rand& random,
                     Clock::time_point now);

}  // namespace kestrel::query

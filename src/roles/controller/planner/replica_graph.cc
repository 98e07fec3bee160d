#include "roles/controller/planner/replica_graph.h"

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "cluster/routing/adjacency.h"

namespace kestrel::planner {
namespace {

constexpr std::size_t kNeighborCount = 16;
// The neighbor of rank r has the weight 1 / (r + kRankOffset), and is weighted from both ends.
constexpr double kRankOffset = 6;
constexpr std::size_t kProposalsPerPartition = 1000;
// An exchange may lose this much at first. The tolerance falls to 0 (threshold accepting).
constexpr double kInitialTolerance = 0.15;

bool contains_host(const ReplicaGraph::Hosts& hosts, int host) {
  return std::ranges::find(hosts, host) != hosts.end();
}

}  // namespace

ReplicaGraph::ReplicaGraph(const pb::TierLayout& layout, std::vector<FailureDomains> host_domains,
                           ArrangementWeights weights)
    : layout_(layout),
      host_domains_(std::move(host_domains)),
      weights_(weights),
      hosts_(layout.partitions_size()),
      overlap_counts_(host_domains_.size() * host_domains_.size()) {}

void ReplicaGraph::count_overlap(int partition, int host, int increment) {
  for (const int other : hosts_[partition]) {
    overlap_counts_[host * host_domains_.size() + other] += increment;
    overlap_counts_[other * host_domains_.size() + host] += increment;
  }
}

void ReplicaGraph::add_replica(int partition, int host) {
  count_overlap(partition, host, 1);
  hosts_[partition].push_back(host);
}

void ReplicaGraph::remove_replica(int partition, int host) {
  hosts_[partition].erase(std::ranges::find(hosts_[partition], host));
  count_overlap(partition, host, -1);
}

bool ReplicaGraph::has_replica_on_machine(int partition, int host, int ignored_host) const {
  return std::ranges::any_of(hosts_[partition], [&](int other) {
    return other != ignored_host && host_domains_[other].machine == host_domains_[host].machine;
  });
}

bool ReplicaGraph::has_replica_in_zone(int partition, int host, int ignored_host) const {
  return std::ranges::any_of(hosts_[partition], [&](int other) {
    return other != ignored_host && host_domains_[other].zone == host_domains_[host].zone;
  });
}

int ReplicaGraph::compute_zone_gain(int partition, int source, int target) const {
  return (has_replica_in_zone(partition, source, source) ? 1 : 0) -
         (has_replica_in_zone(partition, target, source) ? 1 : 0);
}

std::size_t ReplicaGraph::count_zones(int partition) const {
  std::set<int> zones;
  for (const int host : hosts_[partition]) zones.insert(host_domains_[host].zone);
  return zones.size();
}

void ReplicaGraph::prioritize_distinct_zones(std::vector<int>& hosts) const {
  std::set<int> zones;
  auto next = hosts.begin();
  for (auto host = hosts.begin(); host != hosts.end(); ++host) {
    if (zones.insert(host_domains_[*host].zone).second) std::rotate(next++, host, host + 1);
  }
}

void ReplicaGraph::find_neighbors() {
  std::vector<PartitionId> partition_ids;
  for (const auto& partition : layout_.partitions()) partition_ids.push_back(partition.id());
  const auto nearest =
      routing::list_nearest_partitions(layout_.routing(), partition_ids, kNeighborCount);
  std::map<std::pair<int, int>, double> weights;
  for (std::size_t partition = 0; partition < nearest.size(); ++partition) {
    for (std::size_t rank = 0; rank < nearest[partition].size(); ++rank) {
      const double weight = weights_.co_access / (rank + kRankOffset);
      weights[{partition, nearest[partition][rank]}] += weight;
      weights[{nearest[partition][rank], partition}] += weight;
    }
  }
  neighbors_.resize(nearest.size());
  for (const auto& [pair, weight] : weights)
    neighbors_[pair.first].push_back({pair.second, weight});
}

double ReplicaGraph::score_replica(int partition, int host) {
  if (neighbors_.empty()) find_neighbors();
  const Hosts& others = hosts_[partition];
  double score = 0;
  for (const Neighbor& neighbor : neighbors_[partition]) {
    const Hosts& hosts = hosts_[neighbor.partition];
    // A second host in common saves no further message.
    if (contains_host(hosts, host) && std::ranges::find_first_of(hosts, others) == hosts.end()) {
      score += neighbor.weight;
    }
  }
  for (const int other : others) {
    score -= weights_.overlap * overlap_counts_[host * host_domains_.size() + other];
  }
  return score;
}

double ReplicaGraph::move_replica(int partition, int source, int target) {
  remove_replica(partition, source);
  const double gain = score_replica(partition, target) - score_replica(partition, source);
  add_replica(partition, target);
  return gain;
}

void ReplicaGraph::optimize_arrangement() {
  std::minstd_rand random(hosts_.size());
  const std::size_t proposal_count = kProposalsPerPartition * hosts_.size();
  for (std::size_t step = 0; step < proposal_count; ++step) {
    const int first = random() % hosts_.size();
    const int second = random() % hosts_.size();
    if (hosts_[first].empty() || hosts_[second].empty() || first == second) continue;
    const int first_host = hosts_[first][random() % hosts_[first].size()];
    const int second_host = hosts_[second][random() % hosts_[second].size()];
    if (first_host == second_host || has_replica_on_machine(first, second_host, first_host) ||
        has_replica_on_machine(second, first_host, second_host) ||
        compute_zone_gain(first, first_host, second_host) < 0 ||
        compute_zone_gain(second, second_host, first_host) < 0) {
      continue;
    }
    double gain = move_replica(first, first_host, second_host);
    gain += move_replica(second, second_host, first_host);
    if (gain > -kInitialTolerance * (proposal_count - step) / proposal_count) continue;
    remove_replica(first, second_host);
    add_replica(first, first_host);
    remove_replica(second, first_host);
    add_replica(second, second_host);
  }
}

}  // namespace kestrel::planner

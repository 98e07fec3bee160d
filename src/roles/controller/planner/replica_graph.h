// Scores the hosts that a replica could have. Not thread-safe.
//
// Two goals compete. Partitions that searches visit together should share a host, which saves a
// message. Two hosts should share few partitions, so that the load of a lost host spreads over
// many. journal/placement.md has the simulation behind the weights.
#pragma once

#include <absl/container/inlined_vector.h>

#include <vector>

#include "cluster/proto/manifest.pb.h"

namespace kestrel::planner {

struct ArrangementWeights {
  double co_access = 1;
  // The cost of a replica for each partition that its host shares with that of another replica.
  double overlap = 0.25;
};

// Hosts with an equal value in either field fail together.
struct FailureDomains {
  int machine = 0;
  int zone = machine;
};

// Partitions are indexes into the layout, and hosts are indexes into `host_domains`.
class ReplicaGraph {
 public:
  using Hosts = absl::InlinedVector<int, 4>;

  // Borrows `layout`.
  ReplicaGraph(const pb::TierLayout& layout, std::vector<FailureDomains> host_domains,
               ArrangementWeights weights = {});

  const Hosts& get_hosts(int partition) const { return hosts_[partition]; }
  void add_replica(int partition, int host);
  void remove_replica(int partition, int host);
  // True if a replica other than that on `ignored_host` is on the machine of `host`.
  bool has_replica_on_machine(int partition, int host, int ignored_host = -1) const;
  // Likewise for its zone.
  bool has_replica_in_zone(int partition, int host, int ignored_host = -1) const;
  // How many more zones the partition spans once its replica on `source` is on `target`: -1 to 1.
  int compute_zone_gain(int partition, int source, int target) const;
  std::size_t count_zones(int partition) const;
  // Moves the first of `hosts` in each zone to the front, and otherwise keeps their order.
  void prioritize_distinct_zones(std::vector<int>& hosts) const;

  // The gain from adding this replica. Higher is better.
  double score_replica(int partition, int host);
  // Exchanges replicas between hosts to raise the total score. Each host keeps its replica count,
  // and no partition loses a zone. Deterministic.
  void optimize_arrangement();

 private:
  struct Neighbor {
    int partition;
    double weight;
  };

  void find_neighbors();
  void count_overlap(int partition, int host, int increment);
  // Returns the change of the total score.
  double move_replica(int partition, int source, int target);

  const pb::TierLayout& layout_;
  const std::vector<FailureDomains> host_domains_;
  const ArrangementWeights weights_;
  std::vector<Hosts> hosts_;
  std::vector<int> overlap_counts_;               // The partitions that each pair of hosts shares.
  std::vector<std::vector<Neighbor>> neighbors_;  // Symmetric. Empty until the first score.
};

}  // namespace kestrel::planner

#include "roles/controller/planner/layout_placer.h"

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cmath>
#include <set>
#include <tuple>

#include "cluster/manifest/append.h"
#include "index/common/row_costs.h"
#include "roles/controller/planner/host_balance.h"
#include "roles/controller/planner/replica_graph.h"

namespace kestrel::planner {
namespace {

using manifest::contains_name;
using manifest::erase_matching;

// Added to each partition's rows, so that small partitions are balanced by count.
constexpr double kPartitionOverheadRows = 1000;
constexpr int kMaxRebalanceLoadsPerNode = 2;
constexpr std::size_t kHostsPerSearchMove = 16;
// A repair gives a node more loads than this only if no other node can take them.
constexpr int kMaxRepairLoadsPerNode = 4;
// Moves count as equal for balance down to this share of the highest saving.
constexpr double kMinSavingShare = 0.75;
// An extra replica is added below the first fill of a node, and given up above the second.
constexpr double kMaxFillForExtraReplica = 0.8;
constexpr double kMaxFillWithExtraReplica = 0.9;
// Every machine gets the whole hot tier, and so answers hot searches by itself, if the tier and the
// cold partitions take at most the first share of each pool. It keeps them up to the second.
constexpr double kMaxFillForFullReplication = 0.625;
constexpr double kMaxFillWithFullReplication = 0.75;
// A smaller tier gains replicas only when it is busy.
constexpr double kMinFullyReplicatedRows = 10'000'000;

struct Host {
  NodeResources* node = nullptr;
  bool is_stalled = false;
  bool is_accepting = false;
  int pending_count = 0;

  const std::string& get_name() const { return node->status->name(); }
};

using Names = google::protobuf::RepeatedPtrField<std::string>;
using Replica = std::pair<PartitionId, std::string_view>;

// The replicas on stalled nodes that have not loaded the staged successor of their partition.
std::set<Replica> list_stalled_replicas(const ClusterView& view, const pb::Manifest& manifest) {
  std::set<Replica> replicas;
  for (const pb::Job& job : manifest.jobs()) {
    if (manifest::stages_layouts(job)) continue;
    const PartitionId source_id = manifest::get_source_partition_id(job);
    for (const pb::Partition* staged : manifest::list_staged_partitions(job)) {
      for (const std::string& name : staged->replicas()) {
        if (!view.is_node_stalled(name) || view.nodes.is_partition_ready(name, *staged)) continue;
        replicas.emplace(source_id != 0 ? source_id : staged->id(), name);
      }
    }
  }
  return replicas;
}

struct Move {
  int partition = 0;
  int source = 0;
  bool is_forced = false;
  int zone_gain = 0;  // With each of the targets.
  double byte_count = 0;
  double saving = 0;  // Of the source.
  std::vector<int> targets;

  // Every move that gains a zone must happen. The largest go first, so that the small ones can even
  // out the hosts, and few further moves are needed.
  std::tuple<bool, int, double> get_priority() const {
    return {is_forced, zone_gain, zone_gain > 0 && !is_forced ? byte_count : 0};
  }
};

// Partitions and hosts are indexes into partitions_ and hosts_. graph_ and balance_ have the
// replicas that hosts serve or load, and will keep.
class LayoutPlacer {
 public:
  LayoutPlacer(const ClusterView& view, Tier tier, pb::TierLayout& layout, bool is_serving,
               std::vector<Footprint> footprints, std::set<PartitionId> swapped_ids,
               std::set<Replica> stalled_replicas, ResourcePools& pools)
      : view_(view),
        partitions_(*layout.mutable_partitions()),
        is_serving_(is_serving),
        base_count_(std::max<std::size_t>(view.settings.partition_replicas, 1)),
        footprints_(std::move(footprints)),
        swapped_ids_(std::move(swapped_ids)),
        stalled_replicas_(std::move(stalled_replicas)),
        graph_(layout, add_hosts(tier, pools)) {
    is_fully_replicated_ = tier == Tier::kHot && should_replicate_fully();
    for (int index = 0; index < partitions_.size(); ++index) {
      const pb::Partition& partition = partitions_[index];
      const double byte_count = footprints_[index].memory_bytes +
                                kPartitionOverheadRows * index::kResidentBytesPerRow[tier];
      // Extra replicas count only once they have a node.
      const double replica_count =
          std::clamp<std::size_t>(partition.replicas_size() + partition.pending_replicas_size() -
                                      !partition.leaving_replica().empty(),
                                  base_count_, get_target_count(index));
      loads_.push_back({byte_count, partition.search_share() / replica_count});
      balance_.expect_bytes(byte_count * replica_count);
      unknown_counts_.push_back(0);
      for (const std::string& name : partition.replicas()) record_replica(index, name, false);
      for (const std::string& name : partition.pending_replicas())
        record_replica(index, name, true);
    }
  }

  void place_partitions() {
    const bool is_new = !is_serving_ && std::ranges::all_of(partitions_, [](const auto& partition) {
      return partition.replicas().empty() && partition.segments().empty();
    });
    for (int index = 0; index < partitions_.size(); ++index) release_spare_replica(index);
    for (int index = 0; index < partitions_.size(); ++index) restore_availability(index);
    // One replica of every partition per pass, so that none takes the space of another's first.
    for (std::size_t count = 1; count <= machine_count_; ++count) {
      for (int index = 0; index < partitions_.size(); ++index) {
        if (count_retained(index) < std::min(count, get_target_count(index))) add_replica(index);
      }
    }
    if (is_new && machine_count_ > base_count_) rearrange_new_layout();
    while (move_replica()) {
    }
    for (int index = 0; index < partitions_.size(); ++index) {
      promote_pending_replicas(partitions_[index]);
      remove_surplus_replicas(index);
    }
  }

 private:
  std::vector<FailureDomains> add_hosts(Tier tier, ResourcePools& pools) {
    std::map<std::string, int> machines;
    std::map<std::string, int> zones;
    std::vector<FailureDomains> host_domains;
    for (auto& [name, node] : pools.get_nodes()) {
      if (node.tier != tier || !node.is_usable) continue;
      const bool is_stalled = view_.is_node_stalled(name);
      host_indexes_[name] = hosts_.size();
      hosts_.push_back({&node, is_stalled, !is_stalled && view_.nodes.is_responsive(name)});
      balance_.add_host(node.memory->capacity_bytes / node.memory->node_counts[tier],
                        node.status->thread_count());
      const std::string& zone = node.status->zone();
      FailureDomains& domains = host_domains.emplace_back();
      domains.machine = machines.emplace(node.status->machine(), machines.size()).first->second;
      // A node without a zone is its own.
      domains.zone = zone.empty() ? -static_cast<int>(hosts_.size())
                                  : zones.emplace(zone, zones.size()).first->second;
      // During a rolling restart that declares zones, this node may yet join any of them.
      may_gain_zones_ &=
          !zone.empty() || view_.nodes.get_zone_change_age_ms() >= view_.get_node_timeout_ms();
    }
    machine_count_ = machines.size();
    return host_domains;
  }

  bool should_replicate_fully() const {
    Footprint total;
    bool has_more_replicas = true;
    for (int index = 0; index < partitions_.size(); ++index) {
      total += footprints_[index];
      has_more_replicas &= std::cmp_greater(partitions_[index].replicas_size(),
                                            base_count_ + partitions_[index].extra_replica_count());
    }
    const double max_fill =
        has_more_replicas ? kMaxFillWithFullReplication : kMaxFillForFullReplication;
    return total.row_count >= kMinFullyReplicatedRows &&
           std::ranges::all_of(hosts_, [&](const Host& host) {
             const ResourcePool& pool = *host.node->memory;
             return total.memory_bytes + pool.used_bytes[Tier::kCold] <=
                    pool.capacity_bytes * max_fill;
           });
  }

  void record_replica(int index, const std::string& name, bool is_pending) {
    if (!is_retained(partitions_[index], name)) return;
    const auto host = host_indexes_.find(name);
    if (host == host_indexes_.end()) {
      ++unknown_counts_[index];
      return;
    }
    graph_.add_replica(index, host->second);
    balance_.add_load(host->second, loads_[index]);
    hosts_[host->second].pending_count += is_pending;
  }

  bool is_retained(const pb::Partition& partition, const std::string& name) const {
    if (name == partition.leaving_replica() || stalled_replicas_.contains({partition.id(), name})) {
      return false;
    }
    if (const auto host = host_indexes_.find(name); host != host_indexes_.end()) {
      if (contains_name(partition.replicas(), name) && is_serving_ &&
          view_.refuses_partition(name, partition)) {
        return false;
      }
      return !hosts_[host->second].is_stalled || view_.nodes.is_partition_ready(name, partition);
    }
    // A node that this controller has not heard from yet keeps its partitions until it times out.
    return view_.nodes.find_status(name) == nullptr && !view_.is_node_dead(name);
  }

  bool is_ready(const pb::Partition& partition, const std::string& name) const {
    return !is_serving_ || view_.nodes.is_partition_ready(name, partition);
  }

  bool has_responsive_node(const Names& names) const {
    return std::ranges::any_of(
        names, [&](const std::string& name) { return view_.nodes.is_responsive(name); });
  }

  // True if searches lack the partition until a node returns, or another one loads it.
  bool is_unavailable(const pb::Partition& partition) const {
    const auto is_lost = [&](const std::string& name) {
      return view_.is_node_dead(name) ||
             (view_.nodes.find_status(name) != nullptr && !view_.nodes.is_responsive(name));
    };
    const auto is_silent = [&](const std::string& name) {
      return view_.is_node_dead(name) || !view_.nodes.is_responsive(name);
    };
    // Replicas that all lack a status may be starting with the cluster.
    return is_serving_ && std::ranges::any_of(partition.replicas(), is_lost) &&
           std::ranges::all_of(partition.replicas(), is_silent);
  }

  std::size_t get_target_count(int index) const {
    if (is_fully_replicated_) return std::max(machine_count_, base_count_);
    return std::clamp(machine_count_, base_count_,
                      base_count_ + partitions_[index].extra_replica_count());
  }

  std::size_t count_retained(int index) const {
    return graph_.get_hosts(index).size() + unknown_counts_[index];
  }

  // True if every replica is ready and stays.
  bool is_settled(int index) const {
    const pb::Partition& partition = partitions_[index];
    return partition.pending_replicas().empty() &&
           std::cmp_equal(graph_.get_hosts(index).size(), partition.replicas_size()) &&
           std::ranges::all_of(partition.replicas(),
                               [&](const std::string& name) { return is_ready(partition, name); });
  }

  // `source` is the host that `host` would replace, or -1.
  bool can_accept(int index, int host, int source = -1) const {
    const pb::Partition& partition = partitions_[index];
    return hosts_[host].is_accepting && !graph_.has_replica_on_machine(index, host, source) &&
           !contains_name(partition.replicas(), hosts_[host].get_name()) &&
           !contains_name(partition.pending_replicas(), hosts_[host].get_name());
  }

  bool has_capacity_for(int index, int host, std::size_t replica_count) const {
    // A new replica also loads the staged successor of its partition.
    return hosts_[host].node->has_capacity_for(
        footprints_[index] * (swapped_ids_.contains(partitions_[index].id()) ? 2 : 1),
        replica_count > base_count_ ? kMaxFillForExtraReplica : 1);
  }

  template <typename Predicate>
  std::vector<int> list_hosts(const Predicate& predicate) const {
    std::vector<int> hosts;
    for (std::size_t host = 0; host < hosts_.size(); ++host) {
      if (predicate(host)) hosts.push_back(host);
    }
    return hosts;
  }

  // Balance comes first. The arrangement decides among the hosts that are equally good for it.
  int select_host(int index, std::vector<int> candidates) {
    const auto get_cost = [&](int host) { return balance_.compute_cost(host, loads_[index]); };
    std::ranges::stable_sort(candidates, {}, get_cost);
    const double min_cost = get_cost(candidates[0]);
    std::erase_if(candidates, [&](int host) {
      return get_cost(host) > min_cost + balance_.compute_margin(host, loads_[index]) / 2;
    });
    return std::ranges::max(candidates, {},
                            [&](int host) { return graph_.score_replica(index, host); });
  }

  void assign_replica(int index, int host) {
    partitions_[index].add_pending_replicas(hosts_[host].get_name());
    record_replica(index, hosts_[host].get_name(), /*is_pending=*/true);
    hosts_[host].node->add_partition(footprints_[index]);
  }

  void mark_leaving(int index, int host) {
    partitions_[index].set_leaving_replica(hosts_[host].get_name());
    graph_.remove_replica(index, host);
    balance_.remove_load(host, loads_[index]);
    hosts_[host].node->mark_leaving(footprints_[index]);
  }

  // The eligible hosts with room for another replica, in new zones if possible. An urgent one may
  // use a part of the reserves.
  std::vector<int> list_replica_hosts(int index, bool is_urgent,
                                      absl::FunctionRef<bool(int)> is_eligible) const {
    for (const bool needs_new_zone : {true, false}) {
      for (const bool uses_reserve : {false, true}) {
        if (uses_reserve && !is_urgent) continue;
        std::vector<int> hosts = list_hosts([&](int host) {
          return (uses_reserve ? hosts_[host].node->has_capacity_for_repair(footprints_[index])
                               : has_capacity_for(index, host, count_retained(index) + 1)) &&
                 can_accept(index, host) && is_eligible(host) &&
                 !(needs_new_zone && graph_.has_replica_in_zone(index, host));
        });
        if (!hosts.empty()) return hosts;
      }
    }
    return {};
  }

  // Does not wait for the replicas to time out. After an outage of the whole tier, the first nodes
  // to return get nothing, because the others will follow.
  void restore_availability(int index) {
    const pb::Partition& partition = partitions_[index];
    if (!is_unavailable(partition) || has_responsive_node(partition.pending_replicas())) return;
    std::vector<int> candidates = list_replica_hosts(index, /*is_urgent=*/true, [&](int host) {
      return std::ranges::any_of(partition.replicas(), [&](const std::string& name) {
        return view_.nodes.has_outlived(hosts_[host].get_name(), name);
      });
    });
    if (!candidates.empty()) assign_replica(index, select_host(index, std::move(candidates)));
  }

  void add_replica(int index) {
    pb::Partition& partition = partitions_[index];
    const bool is_repair = std::ranges::any_of(
        partition.replicas(), [&](const std::string& name) { return view_.is_node_dead(name); });
    std::vector<int> candidates = list_replica_hosts(
        index, is_repair && count_retained(index) < base_count_, [](int) { return true; });
    // A node refuses what it cannot hold, and reports that. Nothing would report no replica at all.
    if (candidates.empty() && count_retained(index) == 0 && partition.replicas().empty()) {
      candidates = list_hosts([&](int host) { return can_accept(index, host); });
    }
    if (candidates.empty()) {
      if (count_retained(index) < base_count_ && is_serving_) cancel_move(index);
      return;
    }
    const auto is_loading = [&](int host) {
      return hosts_[host].pending_count >= kMaxRepairLoadsPerNode;
    };
    if (is_repair && !std::ranges::all_of(candidates, is_loading)) {
      std::erase_if(candidates, is_loading);
    }
    assign_replica(index, select_host(index, std::move(candidates)));
  }

  void cancel_move(int index) {
    const std::string name = partitions_[index].leaving_replica();
    partitions_[index].clear_leaving_replica();
    if (!name.empty()) record_replica(index, name, /*is_pending=*/false);
  }

  // Frees a full node of an extra replica, or of an imported one that is larger than estimated.
  void release_spare_replica(int index) {
    if (graph_.get_hosts(index).size() <= (is_serving_ ? base_count_ : 1) || !is_settled(index)) {
      return;
    }
    for (const int host : graph_.get_hosts(index)) {
      // The partition would return to that zone with one of the replicas that are not extra.
      if (is_serving_ && !graph_.has_replica_in_zone(index, host, host) &&
          graph_.count_zones(index) <= base_count_) {
        continue;
      }
      if (hosts_[host].node->is_overfull(is_serving_ ? kMaxFillWithExtraReplica : 1)) {
        return mark_leaving(index, host);
      }
    }
  }

  // The partitions of a new layout have equal estimates and are not loaded, so exchanges are free.
  void rearrange_new_layout() {
    graph_.optimize_arrangement();
    for (int index = 0; index < partitions_.size(); ++index) {
      partitions_[index].clear_pending_replicas();
      for (const int host : graph_.get_hosts(index)) {
        partitions_[index].add_pending_replicas(hosts_[host].get_name());
      }
    }
  }

  bool is_move_forced(int index, int source) const {
    return hosts_[source].node->is_overfull() ||
           graph_.has_replica_on_machine(index, source, source);
  }

  // Fills in the targets, which gain the most zones. Only a forced move may lose one.
  void find_targets(Move& move, bool may_relieve) const {
    const int index = move.partition;
    const Load& load = loads_[index];
    // Moving a built partition of an import would repeat its download.
    const bool may_rebalance = is_serving_ || partitions_[index].segments().empty();
    const auto is_useful = [&](int host) {
      if (move.is_forced || (move.zone_gain > 0 && may_gain_zones_)) return true;
      return may_rebalance && balance_.is_move_useful(move.source, host, load) &&
             (may_relieve || balance_.is_move_useful(move.source, host, {load.byte_count}));
    };
    const int max_gain = graph_.has_replica_in_zone(index, move.source, move.source) ? 1 : 0;
    const int min_gain = move.is_forced ? max_gain - 1 : 0;
    for (move.zone_gain = max_gain; move.zone_gain >= min_gain; --move.zone_gain) {
      move.targets = list_hosts([&](int host) {
        return is_useful(host) &&
               graph_.compute_zone_gain(index, move.source, host) == move.zone_gain &&
               has_capacity_for(index, host, count_retained(index)) &&
               can_accept(index, host, move.source);
      });
      if (!move.targets.empty()) return;
    }
  }

  // The moves that are forced, gain a zone or improve the balance, and that some host can take.
  std::vector<Move> list_moves() const {
    // Downloads slow a busy tier, so moves that only balance searches run a few at a time.
    const std::size_t move_count = std::ranges::count_if(
        partitions_, [](const auto& partition) { return !partition.leaving_replica().empty(); });
    const bool is_below_move_limit = move_count * kHostsPerSearchMove < hosts_.size();
    std::vector<Move> moves;
    for (int index = 0; index < partitions_.size(); ++index) {
      for (const int source : graph_.get_hosts(index)) {
        Move move{.partition = index,
                  .source = source,
                  .is_forced = is_move_forced(index, source),
                  .byte_count = loads_[index].byte_count,
                  .saving = balance_.compute_saving(source, loads_[index])};
        find_targets(move, is_below_move_limit && balance_.is_overloaded(source));
        std::erase_if(move.targets, [&](int host) {
          return hosts_[host].pending_count >= kMaxRebalanceLoadsPerNode;
        });
        if (!move.targets.empty() && is_settled(index)) moves.push_back(std::move(move));
      }
    }
    return moves;
  }

  // Of the moves that relieve the most loaded host about equally, starts the one that gives the
  // best arrangement.
  bool move_replica() {
    const std::vector<Move> moves = list_moves();
    if (moves.empty()) return false;
    const Move& first = *std::ranges::max_element(
        moves, {}, [](const Move& move) { return std::pair(move.get_priority(), move.saving); });
    std::tuple<double, int, int> best(-HUGE_VAL, 0, 0);  // Gain, partition and target.
    for (const Move& move : moves) {
      if (move.source != first.source || move.get_priority() != first.get_priority() ||
          move.saving < first.saving * kMinSavingShare) {
        continue;
      }
      graph_.remove_replica(move.partition, move.source);
      const auto get_cost = [&](int host) {
        return balance_.compute_cost(host, loads_[move.partition]);
      };
      // The margin that select_host allows for the arrangement would add up to further moves.
      const int target = move.zone_gain > 0 ? std::ranges::min(move.targets, {}, get_cost)
                                            : select_host(move.partition, move.targets);
      const double gain = graph_.score_replica(move.partition, target) -
                          graph_.score_replica(move.partition, move.source);
      graph_.add_replica(move.partition, move.source);
      best = std::max(best, {gain, move.partition, target});
    }
    const auto [gain, index, target] = best;
    mark_leaving(index, first.source);
    assign_replica(index, target);
    return true;
  }

  void promote_pending_replicas(pb::Partition& partition) {
    // A node loads the partitions that it should already serve first, and at full speed.
    const bool is_unplaced = partition.replicas().empty() || is_unavailable(partition);
    erase_matching(*partition.mutable_pending_replicas(), [&](const std::string& name) {
      if (!is_retained(partition, name)) return true;
      if (!is_unplaced && !is_ready(partition, name)) return false;
      partition.add_replicas(name);
      return true;
    });
  }

  void remove_surplus_replicas(int index) {
    pb::Partition& partition = partitions_[index];
    std::vector<int> ready_hosts;
    std::ranges::copy_if(graph_.get_hosts(index), std::back_inserter(ready_hosts),
                         [&](int host) { return is_ready(partition, hosts_[host].get_name()); });
    if (std::ranges::any_of(ready_hosts, [&](int host) {
          return view_.nodes.has_recently_resumed(hosts_[host].get_name());
        })) {
      return;
    }
    if (ready_hosts.size() >= get_target_count(index)) {
      std::ranges::stable_sort(
          ready_hosts, {}, [&](int host) { return balance_.compute_saving(host, loads_[index]); });
      graph_.prioritize_distinct_zones(ready_hosts);
      ready_hosts.resize(get_target_count(index));
      erase_matching(*partition.mutable_replicas(), [&](const std::string& name) {
        return std::ranges::none_of(ready_hosts,
                                    [&](int host) { return hosts_[host].get_name() == name; });
      });
      partition.clear_pending_replicas();
      partition.clear_leaving_replica();
    } else if (partition.pending_replicas().empty() &&
               ready_hosts.size() >= (is_serving_ ? base_count_ : 1)) {
      // No node has room for the other replicas, and the partition can do without them.
      erase_matching(*partition.mutable_replicas(),
                     [&](const std::string& name) { return !is_retained(partition, name); });
      partition.clear_leaving_replica();
    }
  }

  const ClusterView& view_;
  google::protobuf::RepeatedPtrField<pb::Partition>& partitions_;
  const bool is_serving_;
  const std::size_t base_count_;
  const std::vector<Footprint> footprints_;
  const std::set<PartitionId> swapped_ids_;
  const std::set<Replica> stalled_replicas_;
  std::vector<Load> loads_;                  // Of one replica.
  std::vector<std::size_t> unknown_counts_;  // Retained replicas that are not in hosts_.
  std::vector<Host> hosts_;
  absl::flat_hash_map<std::string, int> host_indexes_;
  std::size_t machine_count_ = 0;
  bool may_gain_zones_ = true;  // Whether a replica moves only to span one more zone.
  bool is_fully_replicated_ = false;
  HostBalance balance_;
  ReplicaGraph graph_;  // Last, because its initializer fills the members above.
};

}  // namespace

void place_layout(const ClusterView& view, pb::Manifest& manifest, Tier tier, pb::Job* import_job,
                  ResourcePools& pools) {
  pb::TierLayout& layout = import_job == nullptr
                               ? manifest::get_mutable_layout(manifest, tier)
                               : manifest::get_mutable_staged_layout(*import_job, tier);
  std::set<PartitionId> swapped_ids;
  for (const pb::Job& job : manifest.jobs()) {
    if (!manifest::list_staged_partitions(job).empty()) {
      swapped_ids.insert(manifest::get_source_partition_id(job));
    }
  }
  LayoutPlacer(view, tier, layout, /*is_serving=*/import_job == nullptr,
               measure_partitions(view, manifest, tier, import_job), std::move(swapped_ids),
               list_stalled_replicas(view, manifest), pools)
      .place_partitions();
}

}  // namespace kestrel::planner

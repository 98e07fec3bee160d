#include "roles/controller/planner/placement.h"

#include <cmath>
#include <map>
#include <set>
#include <tuple>

#include "roles/controller/planner/capacity.h"

namespace kestrel::planner {
namespace {

using manifest::contains_name;
using manifest::erase_matching;

// Added to each partition's rows, so that small partitions are balanced by count.
constexpr double kPartitionOverheadRows = 1000;
// A move must leave the target this fraction of the partition below the source's former load.
constexpr double kMoveHysteresis = 0.25;
constexpr int kMaxRebalanceLoadsPerNode = 2;

struct Host {
  const pb::NodeStatus* status = nullptr;
  double load_rows = 0;
  int pending_count = 0;

  double get_utilization(double added_rows = 0) const {
    return (load_rows + added_rows) / std::max<double>(status->memory_capacity_bytes(), 1);
  }
};

// Places the partitions of one layout.
class LayoutPlacer {
 public:
  // `import_job` is the job that stages `layout`, or nullptr for the committed layout. The replicas
  // of a staged layout change without waiting for loads.
  LayoutPlacer(const ClusterView& view, const pb::Manifest& manifest, Tier tier,
               pb::TierLayout& layout, const pb::Job* import_job)
      : view_(view),
        tier_(tier),
        partitions_(*layout.mutable_partitions()),
        is_serving_(import_job == nullptr) {
    for (const auto* node :
         view.nodes.list_nodes(get_tier_name(tier), view.get_node_timeout_ms())) {
      if (contains_name(manifest.draining_nodes(), node->name())) continue;
      hosts_[node->name()].status = node;
      machines_.insert(node->machine());
      total_memory_bytes_ += node->memory_capacity_bytes();
    }
    for (const pb::Partition& partition : partitions_) {
      const double weight =
          kPartitionOverheadRows +
          (is_serving_ ? view.nodes.get_usage(partition).row_count
                       : manifest::estimate_imported_partition_rows(*import_job, tier));
      weights_.push_back(weight);
      total_rows_ += weight * get_target_count(partition);
      for (Host* host : list_replica_hosts(partition)) {
        host->load_rows += weight;
        host->pending_count += contains_name(partition.pending_replicas(), host->status->name());
      }
    }
  }

  void place_partitions() {
    // One replica of every partition per pass: a node's run continues where the last one ended.
    // Each pass starts part of a run later. Nodes then overlap instead of mirroring each other, so
    // a busy or failed node's load spreads over several others.
    const int run_offset = std::lround(partitions_.size() / std::max<double>(hosts_.size(), 1));
    bool has_added = true;
    for (int first_index = 0; std::exchange(has_added, false); first_index += run_offset) {
      for (int step = 0; step < partitions_.size(); ++step) {
        has_added |= add_replica((first_index + step) % partitions_.size());
      }
    }
    while (move_replica()) {
    }
    for (pb::Partition& partition : partitions_) {
      promote_pending_replicas(partition);
      remove_surplus_replicas(partition);
    }
  }

 private:
  static bool is_assigned(const pb::Partition& partition, const std::string& name) {
    return contains_name(partition.replicas(), name) ||
           contains_name(partition.pending_replicas(), name);
  }

  std::size_t get_target_count(const pb::Partition& partition) const {
    const std::size_t base_count = std::max<std::size_t>(view_.settings.partition_replicas, 1);
    return std::clamp(machines_.size(), base_count, base_count + partition.extra_replica_count());
  }

  // A node that this controller has not heard from yet keeps its partitions until it times out.
  bool is_unknown(const std::string& name) const {
    return view_.nodes.find_status(name) == nullptr && !view_.is_node_dead(name);
  }

  bool is_retained(const pb::Partition& partition, const std::string& name) const {
    if (view_.is_node_stalled(name) && !view_.nodes.is_partition_ready(name, partition))
      return false;
    return name != partition.leaving_replica() && (hosts_.contains(name) || is_unknown(name));
  }

  // The hosts that have the partition, or are loading it, and will keep it.
  std::vector<Host*> list_replica_hosts(const pb::Partition& partition) {
    std::vector<Host*> holders;
    for (const auto* names : {&partition.replicas(), &partition.pending_replicas()}) {
      for (const std::string& name : *names) {
        const auto host = hosts_.find(name);
        if (host != hosts_.end() && is_retained(partition, name)) holders.push_back(&host->second);
      }
    }
    return holders;
  }

  std::size_t count_retained(const pb::Partition& partition) const {
    const auto is_counted = [&](const std::string& name) { return is_retained(partition, name); };
    return std::ranges::count_if(partition.replicas(), is_counted) +
           std::ranges::count_if(partition.pending_replicas(), is_counted);
  }

  // `offset` is -1 or 1. The first and last partitions count as adjacent.
  bool holds_neighbor(const Host& host, int index, int offset) const {
    const pb::Partition& neighbor =
        partitions_[(index + offset + partitions_.size()) % partitions_.size()];
    const std::string& name = host.status->name();
    return is_assigned(neighbor, name) && name != neighbor.leaving_replica();
  }

  int count_neighbors(const Host& host, int index) const {
    return holds_neighbor(host, index, -1) + holds_neighbor(host, index, 1);
  }

  // `replaced` is the holder that `host` would replace, or nullptr.
  bool can_accept(const Host& host, int index, const Host* replaced) {
    const pb::NodeStatus& node = *host.status;
    if (is_assigned(partitions_[index], node.name()) || !view_.nodes.is_responsive(node.name()) ||
        view_.is_node_stalled(node.name())) {
      return false;
    }
    const std::vector<Host*> holders = list_replica_hosts(partitions_[index]);
    for (const Host* holder : holders) {
      if (holder != replaced && holder->status->machine() == node.machine()) return false;
    }
    // An overfull node would lose the partitions that it serves, and a swap needs a second copy.
    const bool is_unplaced = holders.empty() && partitions_[index].replicas().empty();
    return is_unplaced ||
           host.load_rows + 2 * weights_[index] <= get_node_capacity_rows(node, tier_);
  }

  void assign_partition(Host& host, int index) {
    partitions_[index].add_pending_replicas(host.status->name());
    host.load_rows += weights_[index];
    ++host.pending_count;
  }

  bool add_replica(int index) {
    pb::Partition& partition = partitions_[index];
    if (count_retained(partition) >= get_target_count(partition)) return false;
    const auto get_cost = [&](const Host& host) {
      const bool has_share_left =
          host.get_utilization(weights_[index] / 2) <= total_rows_ / total_memory_bytes_;
      const bool extends_run = has_share_left && holds_neighbor(host, index, -1);
      return std::tuple(!extends_run, host.get_utilization(weights_[index]));
    };
    Host* best = nullptr;
    for (auto& [name, host] : hosts_) {
      if (can_accept(host, index, nullptr) && (!best || get_cost(host) < get_cost(*best))) {
        best = &host;
      }
    }
    if (best == nullptr) {
      partition.clear_leaving_replica();
      return false;
    }
    assign_partition(*best, index);
    return true;
  }

  bool is_movable(const pb::Partition& partition) const {
    return partition.pending_replicas().empty() &&
           std::ranges::all_of(partition.replicas(), [&](const std::string& name) {
             return is_retained(partition, name) && is_ready(partition, name);
           });
  }

  // Starts the move between the most and least utilized hosts that best preserves adjacency.
  bool move_replica() {
    std::tuple<double, double, int> best_score;
    Host* best_source = nullptr;
    Host* best_target = nullptr;
    int best_index = 0;
    for (int index = 0; index < partitions_.size(); ++index) {
      if (!is_movable(partitions_[index])) continue;
      const double margin_rows = weights_[index] * (1 + kMoveHysteresis);
      for (Host* source : list_replica_hosts(partitions_[index])) {
        for (auto& [name, target] : hosts_) {
          if (target.pending_count >= kMaxRebalanceLoadsPerNode ||
              target.get_utilization(margin_rows) >= source->get_utilization() ||
              !can_accept(target, index, source)) {
            continue;
          }
          const std::tuple score(source->get_utilization(), -target.get_utilization(),
                                 count_neighbors(target, index) - count_neighbors(*source, index));
          if (best_source != nullptr && score <= best_score) continue;
          std::tie(best_score, best_source, best_target, best_index) =
              std::tuple(score, source, &target, index);
        }
      }
    }
    if (best_source == nullptr) return false;
    partitions_[best_index].set_leaving_replica(best_source->status->name());
    best_source->load_rows -= weights_[best_index];
    assign_partition(*best_target, best_index);
    return true;
  }

  bool is_ready(const pb::Partition& partition, const std::string& name) const {
    return !is_serving_ || view_.nodes.is_partition_ready(name, partition);
  }

  void promote_pending_replicas(pb::Partition& partition) {
    const bool is_unplaced = partition.replicas().empty();
    erase_matching(*partition.mutable_pending_replicas(), [&](const std::string& name) {
      if (!is_retained(partition, name)) return true;
      if (!is_unplaced && !is_ready(partition, name)) return false;
      partition.add_replicas(name);
      return true;
    });
  }

  void remove_surplus_replicas(pb::Partition& partition) {
    std::vector<Host*> ready_hosts = list_replica_hosts(partition);
    std::erase_if(ready_hosts,
                  [&](const Host* host) { return !is_ready(partition, host->status->name()); });
    if (ready_hosts.size() < get_target_count(partition)) return;
    std::ranges::stable_sort(ready_hosts, {}, [](Host* host) { return host->get_utilization(); });
    ready_hosts.resize(get_target_count(partition));
    erase_matching(*partition.mutable_replicas(), [&](const std::string& name) {
      return std::ranges::none_of(ready_hosts,
                                  [&](Host* host) { return host->status->name() == name; });
    });
    partition.clear_pending_replicas();
    partition.clear_leaving_replica();
  }

  const ClusterView& view_;
  const Tier tier_;
  google::protobuf::RepeatedPtrField<pb::Partition>& partitions_;
  const bool is_serving_;
  std::map<std::string, Host> hosts_;  // Neither dead nor draining.
  std::set<std::string> machines_;
  std::vector<double> weights_;  // One per partition.
  double total_rows_ = 0;
  double total_memory_bytes_ = 1;
};

// A staged partition is loaded where the partition that it replaces is served.
void copy_replicas_to_staged(const pb::TierLayout& committed, PartitionId job_partition_id,
                             pb::TierLayout& staged) {
  for (pb::Partition& partition : *staged.mutable_partitions()) {
    const pb::Partition& source = *manifest::find_by_id(
        committed.partitions(), job_partition_id != 0 ? job_partition_id : partition.id());
    *partition.mutable_replicas() = source.replicas();
    *partition.mutable_pending_replicas() = source.pending_replicas();
  }
}

void update_search_nodes(const ClusterView& view, pb::Manifest& manifest) {
  std::map<std::string, pb::SearchNode> nodes;
  for (const pb::SearchNode& node : manifest.nodes()) {
    if (manifest::count_assigned_partitions(manifest, node.name()) > 0) nodes[node.name()] = node;
  }
  for (const Tier tier : kTiers) {
    for (const auto* status :
         view.nodes.list_nodes(get_tier_name(tier), view.get_node_timeout_ms())) {
      nodes[status->name()].set_address(status->address());
    }
  }
  manifest.clear_nodes();
  for (auto& [name, node] : nodes) {
    node.set_name(name);
    *manifest.add_nodes() = std::move(node);
  }
}

}  // namespace

void update_placement(const ClusterView& view, pb::Manifest& manifest) {
  for (const Tier tier : kTiers) {
    pb::TierLayout& committed = manifest::get_mutable_layout(manifest, tier);
    LayoutPlacer(view, manifest, tier, committed, nullptr).place_partitions();
    for (pb::Job& job : *manifest.mutable_jobs()) {
      if (manifest::get_staged_layout(job, tier).partitions().empty()) continue;
      pb::TierLayout& staged = manifest::get_mutable_staged_layout(job, tier);
      if (job.kind() == pb::JOB_KIND_IMPORT) {
        LayoutPlacer(view, manifest, tier, staged, &job).place_partitions();
      } else {
        copy_replicas_to_staged(committed, job.partition_id(), staged);
      }
    }
  }
  update_search_nodes(view, manifest);
}

}  // namespace kestrel::planner

#include "roles/controller/planner/traffic_monitor.h"

#include <algorithm>
#include <cmath>

#include "roles/controller/planner/resource_pools.h"

namespace kestrel::planner {
namespace {

constexpr TimeMs kWindowMs = 30'000;
// A replica is busy above this multiple of the tier's mean rate, and above the minimum rate.
constexpr double kBusyRateRatio = 2;
constexpr double kMinBusySearchesPerSecond = 500;
// In a busy tier, a replica is also busy if fewer than this many make up a node's mean load. With
// few partitions, no placement of two replicas is balanced, least of all after a failure.
// Cold partitions are more numerous and slower to copy, so they gain replicas only when far too
// few.
constexpr PerTier<double> kMinReplicasPerNode = {4, 2};
// The share of a host's cores that its nodes use together.
constexpr double kBusyCpuShare = 1.0 / 3;
// A tier has a surge if, in one short window, a node has this multiple of the mean searches and of
// the mean CPU time, and exceeds the latter by the minimum. See journal/viral-product.md.
constexpr TimeMs kSurgeWindowMs = 5'000;
constexpr double kSkewRatio = 1.5;
constexpr double kMinSkewCoreCount = 0.02;
// In a surge, a replica may always have this share of a node's mean rate, and the minimum rate.
constexpr double kSurgeNodeShare = 0.25;
constexpr double kMinSurgeSearchesPerSecond = 20;
// An extra replica stays while the others would exceed this share of the busy rate without it.
constexpr double kRetentionRateShare = 0.75;
constexpr TimeMs kExtraReplicaRetentionMs = 1'800'000;
// A search share is rewritten if it is off by this fraction of itself or of the mean.
constexpr double kShareTolerance = 0.25;

void update_search_shares(double total_rate, std::map<PartitionId, double>& rates,
                          pb::TierLayout& layout) {
  for (pb::Partition& partition : *layout.mutable_partitions()) {
    const double share = rates[partition.id()] / total_rate;
    const double known_share = partition.search_share();
    if (known_share == 0 ||
        std::abs(share - known_share) >
            kShareTolerance * std::max(known_share, 1.0 / layout.partitions_size())) {
      partition.set_search_share(share);
    }
  }
}

double sum_rates(std::map<PartitionId, double>& rates, const pb::TierLayout& layout) {
  double total_rate = 0;
  for (const auto& partition : layout.partitions()) total_rate += rates[partition.id()];
  return total_rate;
}

struct NodeLoad {
  double search_rate = 0;
  double core_count = 0;
};

bool has_skewed_node(std::span<const NodeLoad> loads) {
  NodeLoad mean;
  for (const NodeLoad& load : loads) {
    mean.search_rate += load.search_rate / loads.size();
    mean.core_count += load.core_count / loads.size();
  }
  return std::ranges::any_of(loads, [&](const NodeLoad& load) {
    return load.search_rate > kSkewRatio * mean.search_rate &&
           load.core_count >
               std::max(kSkewRatio * mean.core_count, mean.core_count + kMinSkewCoreCount);
  });
}

// Converts a partition's rate into its extra replicas.
class ReplicaCounter {
 public:
  ReplicaCounter(const ClusterView& view, Tier tier)
      : node_count(view.nodes.list_nodes(get_tier_name(tier), view.get_node_timeout_ms()).size()),
        base_count(std::max<std::uint64_t>(view.settings.partition_replicas, 1)) {}

  std::uint32_t count_extra_replicas(double partition_rate, double replica_rate) const {
    return std::max(std::min(std::ceil(partition_rate / replica_rate), node_count) - base_count,
                    0.0);
  }
  double get_busy_rate(double total_rate, const pb::TierLayout& layout) const {
    return kBusyRateRatio * total_rate / layout.partitions_size() / base_count;
  }
  double get_surge_rate(double total_rate, const pb::TierLayout& layout) const {
    return std::max({get_busy_rate(total_rate, layout), kSurgeNodeShare * total_rate / node_count,
                     kMinSurgeSearchesPerSecond});
  }

  const double node_count;
  const double base_count;
};

}  // namespace

std::optional<TrafficMonitor::Window> TrafficMonitor::Meter::finish_window(const ClusterView& view,
                                                                           TimeMs min_duration_ms) {
  const TimeMs window_ms = view.nodes.get_observed_time_ms() - start_time_ms;
  if (window_ms < min_duration_ms) return std::nullopt;
  start_time_ms += window_ms;
  Window window;
  const auto previous_cpu_seconds = std::exchange(cpu_seconds, {});
  const auto count_used_cores = [&](const pb::NodeStatus& node) {
    return 1000 * (node.cpu_seconds() - previous_cpu_seconds.at(node.incarnation())) / window_ms;
  };
  std::map<std::string, double> used_core_counts;
  for (const std::string_view role : {"hot", "cold", "gateway"}) {
    for (const auto* node : view.nodes.list_nodes(role, kUnresponsiveTimeoutMs)) {
      cpu_seconds[node->incarnation()] = node->cpu_seconds();
      if (previous_cpu_seconds.contains(node->incarnation()))
        used_core_counts[get_host_key(*node) + node->machine()] += count_used_cores(*node);
    }
  }
  const auto previous_counts = std::exchange(search_counts, {});
  for (const Tier tier : kTiers) {
    std::vector<NodeLoad> loads;
    for (const auto* node : view.nodes.list_nodes(get_tier_name(tier), kUnresponsiveTimeoutMs)) {
      const bool has_previous_counts = previous_cpu_seconds.contains(node->incarnation());
      double node_rate = 0;
      for (const auto& segment : node->segments()) {
        const std::pair key(node->incarnation(), segment.segment_id());
        search_counts[key] = segment.search_count();
        // A segment that was loaded during the window counts from 0.
        const auto previous = previous_counts.find(key);
        const bool is_continued =
            previous != previous_counts.end() && previous->second <= segment.search_count();
        if (!has_previous_counts) continue;
        const double rate =
            1000.0 * (segment.search_count() - (is_continued ? previous->second : 0)) / window_ms;
        window.search_rates[segment.partition_id()] += rate;
        node_rate += rate;
      }
      window.is_busy[tier] |= node_rate > kMinBusySearchesPerSecond &&
                              used_core_counts[get_host_key(*node) + node->machine()] >
                                  kBusyCpuShare * node->thread_count();
      if (has_previous_counts) loads.push_back({node_rate, count_used_cores(*node)});
    }
    window.is_skewed[tier] = has_skewed_node(loads);
  }
  return window;
}

void TrafficMonitor::add_surge_replicas(const ClusterView& view, Tier tier, Window& window,
                                        pb::TierLayout& layout) {
  const ReplicaCounter counter(view, tier);
  const double total_rate = sum_rates(window.search_rates, layout);
  const double surge_rate = counter.get_surge_rate(total_rate, layout);
  bool has_new_replica = false;
  for (pb::Partition& partition : *layout.mutable_partitions()) {
    const std::uint32_t count =
        counter.count_extra_replicas(window.search_rates[partition.id()], surge_rate);
    if (count <= partition.extra_replica_count()) continue;
    partition.set_extra_replica_count(count);
    needed_times_ms_[partition.id()] = view.nodes.get_observed_time_ms();
    has_new_replica = true;
  }
  // The shares place the new replicas on the nodes with the fewest searches.
  if (has_new_replica) update_search_shares(total_rate, window.search_rates, layout);
}

void TrafficMonitor::update_replica_counts(const ClusterView& view, Tier tier, Window& window,
                                           pb::TierLayout& layout) {
  const ReplicaCounter counter(view, tier);
  const double total_rate = sum_rates(window.search_rates, layout);
  if (window.is_busy[tier] && total_rate > 0)
    update_search_shares(total_rate, window.search_rates, layout);
  double busy_rate = counter.get_busy_rate(total_rate, layout);
  if (window.is_busy[tier]) {
    busy_rate = std::min(busy_rate, total_rate / (kMinReplicasPerNode[tier] * counter.node_count));
  }
  busy_rate = std::max(busy_rate, kMinBusySearchesPerSecond);
  const double retention_rate =
      kRetentionRateShare * std::min(busy_rate, counter.get_surge_rate(total_rate, layout));
  const TimeMs now_ms = view.nodes.get_observed_time_ms();
  for (pb::Partition& partition : *layout.mutable_partitions()) {
    const double rate = window.search_rates[partition.id()];
    const std::uint32_t retained_count = counter.count_extra_replicas(rate, retention_rate);
    TimeMs& needed_time_ms = needed_times_ms_.emplace(partition.id(), now_ms).first->second;
    if (retained_count >= partition.extra_replica_count()) {
      needed_time_ms = now_ms;
      partition.set_extra_replica_count(
          std::max(partition.extra_replica_count(), counter.count_extra_replicas(rate, busy_rate)));
    } else if (now_ms >= needed_time_ms + kExtraReplicaRetentionMs) {
      partition.set_extra_replica_count(retained_count);
    }
    if (partition.extra_replica_count() == 0) needed_times_ms_.erase(partition.id());
  }
}

void TrafficMonitor::update_partitions(const ClusterView& view, pb::Manifest& manifest) {
  std::optional<Window> surge_window = surge_meter_.finish_window(view, kSurgeWindowMs);
  std::optional<Window> window = meter_.finish_window(view, kWindowMs);
  for (const Tier tier : kTiers) {
    pb::TierLayout& layout = manifest::get_mutable_layout(manifest, tier);
    if (surge_window && surge_window->is_skewed[tier])
      add_surge_replicas(view, tier, *surge_window, layout);
    if (window) update_replica_counts(view, tier, *window, layout);
  }
  if (!window) return;
  std::erase_if(needed_times_ms_, [&](const auto& entry) {
    return manifest::find_by_id(manifest.hot().partitions(), entry.first) == nullptr &&
           manifest::find_by_id(manifest.cold().partitions(), entry.first) == nullptr;
  });
}

}  // namespace kestrel::planner

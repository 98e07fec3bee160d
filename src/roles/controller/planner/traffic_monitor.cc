#include "roles/controller/planner/traffic_monitor.h"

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

}  // namespace

TrafficMonitor::Window TrafficMonitor::measure_window(const ClusterView& view, TimeMs window_ms) {
  Window window;
  const auto previous_cpu_seconds = std::exchange(cpu_seconds_, {});
  std::map<std::string, double> used_core_counts;
  for (const std::string_view role : {"hot", "cold", "gateway"}) {
    for (const auto* node : view.nodes.list_nodes(role, kUnresponsiveTimeoutMs)) {
      cpu_seconds_[node->incarnation()] = node->cpu_seconds();
      const auto previous = previous_cpu_seconds.find(node->incarnation());
      if (previous == previous_cpu_seconds.end()) continue;
      used_core_counts[get_host_key(*node) + node->machine()] +=
          1000 * (node->cpu_seconds() - previous->second) / window_ms;
    }
  }
  const auto previous_counts = std::exchange(search_counts_, {});
  for (const Tier tier : kTiers) {
    for (const auto* node : view.nodes.list_nodes(get_tier_name(tier), kUnresponsiveTimeoutMs)) {
      double node_rate = 0;
      for (const auto& segment : node->segments()) {
        const std::pair key(node->incarnation(), segment.segment_id());
        search_counts_[key] = segment.search_count();
        // A segment that was loaded during the window counts from 0.
        const auto previous = previous_counts.find(key);
        const bool is_continued =
            previous != previous_counts.end() && previous->second <= segment.search_count();
        if (!previous_cpu_seconds.contains(node->incarnation())) continue;
        const double rate =
            1000.0 * (segment.search_count() - (is_continued ? previous->second : 0)) / window_ms;
        window.search_rates[segment.partition_id()] += rate;
        node_rate += rate;
      }
      window.is_busy[tier] |= node_rate > kMinBusySearchesPerSecond &&
                              used_core_counts[get_host_key(*node) + node->machine()] >
                                  kBusyCpuShare * node->thread_count();
    }
  }
  return window;
}

void TrafficMonitor::update_replica_counts(const ClusterView& view, Tier tier, double total_rate,
                                           Window& window, pb::TierLayout& layout) {
  const std::size_t node_count =
      view.nodes.list_nodes(get_tier_name(tier), view.get_node_timeout_ms()).size();
  const double base_count = std::max<std::uint64_t>(view.settings.partition_replicas, 1);
  double busy_rate = kBusyRateRatio * total_rate / layout.partitions_size() / base_count;
  if (window.is_busy[tier]) {
    busy_rate = std::min(busy_rate, total_rate / (kMinReplicasPerNode[tier] * node_count));
  }
  busy_rate = std::max(busy_rate, kMinBusySearchesPerSecond);
  const TimeMs now_ms = view.nodes.get_observed_time_ms();
  for (pb::Partition& partition : *layout.mutable_partitions()) {
    const auto count_extra_replicas = [&](double replica_rate) -> std::uint32_t {
      const double replica_count = std::ceil(window.search_rates[partition.id()] / replica_rate);
      return std::max(std::min<double>(replica_count, node_count) - base_count, 0.0);
    };
    const std::uint32_t retained_count = count_extra_replicas(busy_rate * kRetentionRateShare);
    TimeMs& needed_time_ms = needed_times_ms_.emplace(partition.id(), now_ms).first->second;
    if (retained_count >= partition.extra_replica_count()) {
      needed_time_ms = now_ms;
      partition.set_extra_replica_count(
          std::max(partition.extra_replica_count(), count_extra_replicas(busy_rate)));
    } else if (now_ms >= needed_time_ms + kExtraReplicaRetentionMs) {
      partition.set_extra_replica_count(retained_count);
    }
    if (partition.extra_replica_count() == 0) needed_times_ms_.erase(partition.id());
  }
}

void TrafficMonitor::update_partitions(const ClusterView& view, pb::Manifest& manifest) {
  const TimeMs window_ms = view.nodes.get_observed_time_ms() - window_start_ms_;
  if (window_ms < kWindowMs) return;
  window_start_ms_ += window_ms;
  Window window = measure_window(view, window_ms);
  for (const Tier tier : kTiers) {
    pb::TierLayout& layout = manifest::get_mutable_layout(manifest, tier);
    double total_rate = 0;
    for (const auto& partition : layout.partitions()) {
      total_rate += window.search_rates[partition.id()];
    }
    if (window.is_busy[tier] && total_rate > 0) {
      update_search_shares(total_rate, window.search_rates, layout);
    }
    update_replica_counts(view, tier, total_rate, window, layout);
  }
  std::erase_if(needed_times_ms_, [&](const auto& entry) {
    return manifest::find_by_id(manifest.hot().partitions(), entry.first) == nullptr &&
           manifest::find_by_id(manifest.cold().partitions(), entry.first) == nullptr;
  });
}

}  // namespace kestrel::planner

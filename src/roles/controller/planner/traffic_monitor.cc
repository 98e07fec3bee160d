#include "roles/controller/planner/traffic_monitor.h"

namespace kestrel::planner {
namespace {

constexpr TimeMs kWindowMs = 30'000;
// A replica is busy above this multiple of the tier's mean rate, and above the minimum rate.
constexpr double kBusyRateRatio = 2;
constexpr double kMinBusySearchesPerSecond = 500;
constexpr int kIdleWindowsBeforeRemoval = 10;

}  // namespace

std::map<PartitionId, double> TrafficMonitor::measure_search_rates(const ClusterView& view,
                                                                   TimeMs window_ms) {
  std::map<PartitionId, double> rates;
  const auto previous_counts = std::exchange(search_counts_, {});
  for (const Tier tier : kTiers) {
    for (const auto* node : view.nodes.list_nodes(get_tier_name(tier), kUnresponsiveTimeoutMs)) {
      for (const auto& segment : node->segments()) {
        const std::pair key(node->incarnation(), segment.segment_id());
        search_counts_[key] = segment.search_count();
        const auto previous = previous_counts.find(key);
        if (previous == previous_counts.end() || previous->second > segment.search_count())
          continue;
        rates[segment.partition_id()] +=
            1000.0 * (segment.search_count() - previous->second) / window_ms;
      }
    }
  }
  return rates;
}

void TrafficMonitor::update_replica_counts(const ClusterView& view, pb::Manifest& manifest) {
  const TimeMs window_ms = view.nodes.get_observed_time_ms() - window_start_ms_;
  if (window_ms < kWindowMs) return;
  window_start_ms_ += window_ms;
  std::map<PartitionId, double> rates = measure_search_rates(view, window_ms);
  auto previous_idle_counts = std::exchange(idle_window_counts_, {});
  const std::uint64_t base_count = std::max<std::uint64_t>(view.settings.partition_replicas, 1);
  for (const Tier tier : kTiers) {
    auto& partitions = *manifest::get_mutable_layout(manifest, tier).mutable_partitions();
    double total_rate = 0;
    for (const auto& partition : partitions) total_rate += rates[partition.id()];
    const double busy_rate = std::max(kBusyRateRatio * total_rate / partitions.size() / base_count,
                                      kMinBusySearchesPerSecond);
    for (auto& partition : partitions) {
      const std::uint32_t extra_count = partition.extra_replica_count();
      const int replica_count = base_count + extra_count;
      const double rate = rates[partition.id()];
      if (rate / replica_count > busy_rate && partition.replicas_size() >= replica_count) {
        partition.set_extra_replica_count(extra_count + 1);
      } else if (extra_count > 0 && rate / (replica_count - 1) < busy_rate * 0.75) {
        const int idle_count = previous_idle_counts[partition.id()] + 1;
        idle_window_counts_[partition.id()] = idle_count;
        if (idle_count >= kIdleWindowsBeforeRemoval) {
          partition.set_extra_replica_count(extra_count - 1);
        }
      }
    }
  }
}

}  // namespace kestrel::planner

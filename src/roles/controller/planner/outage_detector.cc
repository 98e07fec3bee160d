#include "roles/controller/planner/outage_detector.h"

#include <algorithm>
#include <functional>
#include <map>

#include "cluster/manifest/layout.h"
#include "roles/controller/planner/resource_pools.h"

namespace kestrel::planner {
namespace {

// The longest expected gap between the starts of two nodes.
constexpr TimeMs kNextStartTimeoutMs = 120'000;

std::set<std::string> list_expected_names(const pb::Manifest& manifest,
                                          std::span<const std::string> configured_names) {
  std::set<std::string> names(configured_names.begin(), configured_names.end());
  for (const pb::Partition& partition : manifest.hot().partitions()) {
    names.insert(partition.replicas().begin(), partition.replicas().end());
  }
  for (const pb::Member& member : manifest.members()) {
    if (member.is_removed()) {
      names.erase(member.name());
    } else if (member.role() == get_tier_name(Tier::kHot)) {
      names.insert(member.name());
    }
  }
  for (const std::string& name : manifest.draining_nodes()) names.erase(name);
  return names;
}

// True if a zone has expected hot nodes, and none of them is live.
bool is_any_zone_down(const pb::Manifest& manifest, const std::set<std::string>& expected_names,
                      const std::set<std::string>& live_names) {
  std::map<std::string, bool> has_live_node;  // By zone.
  for (const pb::Member& member : manifest.members()) {
    if (!member.zone().empty() && expected_names.contains(member.name()))
      has_live_node[member.zone()] |= live_names.contains(member.name());
  }
  return std::ranges::any_of(has_live_node, [](const auto& zone) { return !zone.second; });
}

// True if a responsive replica has loaded `partition`, and lacks the memory for its uploads.
bool has_stopped_indexing(const ClusterView& view, const pb::Partition& partition) {
  return std::ranges::any_of(partition.replicas(), [&](const std::string& name) {
    const pb::SegmentStatus* status = view.nodes.find_segment(name, partition.segments(0).id());
    return view.nodes.is_responsive(name) && status != nullptr && status->is_out_of_memory() &&
           status->memory_bytes() > 0;
  });
}

bool is_loaded(const ClusterView& view, const pb::Partition& partition) {
  return has_stopped_indexing(view, partition) ||
         std::ranges::any_of(partition.replicas(), [&](const std::string& name) {
           return view.nodes.is_partition_ready(name, partition);
         });
}

// True if a running node has stopped indexing, or holds more than its limit and is about to.
bool is_any_node_full(const ClusterView& view, const pb::Manifest& manifest) {
  const ResourcePools pools(view, manifest);
  const auto exceeds_capacity = [](const auto& entry) {
    const ResourcePool& pool = *entry.second.memory;
    return entry.second.tier == Tier::kHot && entry.second.is_usable &&
           pool.get_used_bytes() - pool.leaving_bytes > pool.capacity_bytes;
  };
  return std::ranges::any_of(pools.get_nodes(), exceeds_capacity) ||
         std::ranges::any_of(manifest.hot().partitions(),
                             std::bind_front(has_stopped_indexing, std::cref(view)));
}

// A pending replica does not count: the repair can wait for the missing node.
bool has_refusing_replica(const ClusterView& view, const pb::Manifest& manifest) {
  const auto is_refused = [&](const pb::Partition& partition) {
    return std::ranges::any_of(partition.replicas(), [&](const std::string& name) {
      return view.refuses_partition(name, partition);
    });
  };
  return std::ranges::any_of(manifest.hot().partitions(), is_refused) ||
         std::ranges::any_of(manifest.jobs(), [&](const pb::Job& job) {
           return std::ranges::any_of(job.staged_hot().partitions(), is_refused);
         });
}

}  // namespace

bool OutageDetector::detect_hot_outage(const ClusterView& view, const pb::Manifest& manifest,
                                       std::span<const std::string> configured_names) {
  const TimeMs now_ms = view.nodes.get_observed_time_ms();
  std::set<std::string> names;
  for (const auto* node :
       view.nodes.list_nodes(get_tier_name(Tier::kHot), view.get_node_timeout_ms())) {
    names.insert(node->name());
  }
  if (!std::ranges::includes(live_names_, names)) start_time_ms_ = now_ms;
  if (names != live_names_) change_time_ms_ = now_ms;
  live_names_ = std::move(names);
  const std::set<std::string> expected_names = list_expected_names(manifest, configured_names);
  // A zone returns after hours, and its loss would hand off a large part of the tier.
  const bool has_expired = now_ms >= change_time_ms_ + kMaxLoadTimeoutMs &&
                           !is_any_zone_down(manifest, expected_names, live_names_);
  if (has_expired || std::ranges::includes(live_names_, expected_names)) {
    start_time_ms_ = -kNextStartTimeoutMs;
    return false;
  }
  if (now_ms < start_time_ms_ + kNextStartTimeoutMs ||
      !std::ranges::all_of(manifest.hot().partitions(),
                           std::bind_front(is_loaded, std::cref(view)))) {
    return true;
  }
  // Only a handoff keeps acknowledged uploads searchable.
  if (is_any_node_full(view, manifest)) return false;
  // Nodes that stop together time out in different steps.
  const std::size_t silent_count = std::ranges::count_if(
      expected_names, [&](const std::string& name) { return !view.nodes.is_responsive(name); });
  return (silent_count > 1 && 4 * silent_count >= expected_names.size()) ||
         !has_refusing_replica(view, manifest);
}

}  // namespace kestrel::planner

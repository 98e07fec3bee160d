#include "roles/controller/planner/outage_detector.h"

#include <algorithm>

#include "cluster/manifest/layout.h"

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

bool is_served(const ClusterView& view, const pb::Partition& partition) {
  return std::ranges::any_of(partition.replicas(), [&](const std::string& name) {
    return view.nodes.is_partition_ready(name, partition);
  });
}

}  // namespace

bool OutageDetector::detect_hot_outage(const ClusterView& view, const pb::Manifest& manifest,
                                       std::span<const std::string> configured_names) {
  const TimeMs now_ms = view.nodes.get_observed_time_ms();
  std::set<std::string> names;
  bool lacks_memory = false;
  for (const auto* node :
       view.nodes.list_nodes(get_tier_name(Tier::kHot), view.get_node_timeout_ms())) {
    names.insert(node->name());
    lacks_memory |= node->is_out_of_memory();
  }
  if (!std::ranges::includes(live_names_, names)) start_time_ms_ = now_ms;
  if (names != live_names_) change_time_ms_ = now_ms;
  live_names_ = std::move(names);
  const std::set<std::string> expected_names = list_expected_names(manifest, configured_names);
  if (now_ms >= change_time_ms_ + kMaxLoadTimeoutMs ||
      std::ranges::includes(live_names_, expected_names)) {
    start_time_ms_ = -kNextStartTimeoutMs;
    return false;
  }
  // Nodes that stop together time out in different steps.
  const std::size_t silent_count = std::ranges::count_if(
      expected_names, [&](const std::string& name) { return !view.nodes.is_responsive(name); });
  return !lacks_memory || (silent_count > 1 && 4 * silent_count >= expected_names.size()) ||
         now_ms < start_time_ms_ + kNextStartTimeoutMs ||
         !std::ranges::all_of(manifest.hot().partitions(),
                              [&](const auto& partition) { return is_served(view, partition); });
}

}  // namespace kestrel::planner

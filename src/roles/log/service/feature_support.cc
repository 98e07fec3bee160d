#include "roles/log/service/feature_support.h"

#include <algorithm>

#include "cluster/manifest/feature_level.h"

namespace kestrel::log {
namespace {

// Every running node has sent a new leader several heartbeats by then.
constexpr std::uint64_t kMinLeaderAgeMs = 2000;
// A node that returns after this long with an earlier release is refused.
constexpr std::uint64_t kMaxSilenceMs = 30'000;

}  // namespace

std::uint32_t find_supported_feature_level(const pb::ClusterStatus& cluster,
                                           const pb::Manifest& manifest) {
  if (manifest.feature_level() >= manifest::kFeatureLevel) return manifest.feature_level();
  // Before the first manifest no node serves clients, so none needs time to report.
  const bool is_cluster_new = manifest.version() == 0;
  const bool may_miss_nodes = !is_cluster_new && cluster.leader_age_ms() < kMinLeaderAgeMs;
  std::uint32_t level = may_miss_nodes ? 0 : manifest::kFeatureLevel;
  for (const pb::LogMember& member : cluster.members()) {
    const bool is_silent = member.feature_level() == 0;
    if (!is_cluster_new || !is_silent) level = std::min(level, member.feature_level());
  }
  for (const pb::NodeStatus& node : cluster.nodes()) {
    if (node.age_ms() <= kMaxSilenceMs) level = std::min(level, node.feature_level());
  }
  const auto find_status = [&](const std::string& name) {
    return std::ranges::find(cluster.nodes(), name, &pb::NodeStatus::name);
  };
  for (const pb::SearchNode& node : manifest.nodes()) {
    const auto status = find_status(node.name());
    level = std::min(level, status != cluster.nodes().end() ? status->feature_level() : 0);
  }
  // A new leader cannot tell how long a node without a heartbeat has been silent.
  for (const pb::Member& member : manifest.members()) {
    const bool is_unknown =
        !member.is_removed() && find_status(member.name()) == cluster.nodes().end();
    if (is_unknown && cluster.leader_age_ms() <= kMaxSilenceMs) level = 0;
  }
  return std::max({level, manifest.feature_level(), kPreviousFeatureLevel});
}

Status check_reader_level(const pb::Manifest& manifest, std::uint32_t reader_level) {
  if (reader_level >= manifest.feature_level()) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "this process must be upgraded to read the log: its feature_level={} is below "
                    "the cluster's feature_level={}",
                    reader_level, manifest.feature_level());
}

}  // namespace kestrel::log

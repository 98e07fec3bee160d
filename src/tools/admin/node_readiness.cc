#include "tools/admin/node_readiness.h"

#include <thread>

#include "cluster/manifest/layout.h"
#include "cluster/summary/cluster_summary.h"

namespace kestrel::admin {
namespace {

constexpr std::chrono::milliseconds kReadinessPollInterval(200);

struct Requirements {
  std::span<const std::uint64_t> replaced_incarnations;
  std::optional<LogPosition> min_position;
  // An older heartbeat may be that of a process that has exited since.
  std::chrono::milliseconds max_heartbeat_age{0};
};

Result<pb::NodeStatus> check_node(const std::string& name, const Requirements& requirements,
                                  const pb::ClusterStatus& cluster, const pb::Manifest& manifest) {
  const auto fail = [&](std::string_view reason) {
    return make_error(StatusCode::kUnavailable, "{} {}", name, reason);
  };
  const auto node = std::ranges::find(cluster.nodes(), name, &pb::NodeStatus::name);
  if (std::ranges::count(cluster.refused_nodes(), name, &pb::NodeStatus::name) > 0) {
    return fail("is refused, because its release is too old for this cluster");
  }
  if (node == cluster.nodes().end() || summary::is_node_silent(*node) ||
      std::chrono::milliseconds(node->age_ms()) >= requirements.max_heartbeat_age) {
    return fail("has sent no new heartbeat");
  }
  if (std::ranges::count(requirements.replaced_incarnations, node->incarnation()) > 0) {
    return fail("still runs the process that is to be replaced");
  }
  const auto unloaded_count = std::ranges::count_if(
      manifest::list_partitions(manifest), [&](const pb::Partition* partition) {
        return manifest::contains_name(partition->replicas(), name) &&
               !summary::count_served_rows(*node, *partition);
      });
  if (unloaded_count > 0) return fail(fmt::format("has {} partitions to load", unloaded_count));
  if (!node->is_ready() || node->applied_position() < requirements.min_position) {
    return fail("is starting or catching up");
  }
  const auto member = std::ranges::find(cluster.members(), name, &pb::LogMember::name);
  const bool is_voter = member != cluster.members().end() && member->is_voter();
  if (node->role() == config::get_role_name(config::Role::kLog) && !is_voter) {
    return fail("does not vote");
  }
  return *node;
}

}  // namespace

Result<std::vector<pb::NodeStatus>> wait_until_serving(
    log_client::LogClient& client, std::span<const std::string> names,
    std::span<const std::uint64_t> replaced_incarnations, Deadline deadline) {
  const Clock::time_point started_at = Clock::now();
  Requirements requirements{replaced_incarnations};
  const auto check_nodes = [&]() -> Result<std::vector<pb::NodeStatus>> {
    ASSIGN_OR_RETURN(const pb::ManifestResponse state, client.get_manifest(deadline));
    if (!requirements.min_position) requirements.min_position = state.commit_position();
    requirements.max_heartbeat_age =
        std::chrono::floor<std::chrono::milliseconds>(Clock::now() - started_at);
    ASSIGN_OR_RETURN(const pb::ClusterStatus cluster, client.get_cluster_status(deadline));
    std::vector<pb::NodeStatus> nodes;
    for (const std::string& name : names) {
      ASSIGN_OR_RETURN(nodes.emplace_back(),
                       check_node(name, requirements, cluster, state.manifest()));
    }
    return nodes;
  };
  for (;; std::this_thread::sleep_for(kReadinessPollInterval)) {
    auto nodes = check_nodes();
    if (!absl::IsUnavailable(nodes.status())) return nodes;
    // Leaves the last check time for its calls, so that the error is about the node.
    if (make_deadline(2 * kReadinessPollInterval) < deadline) continue;
    return make_error(StatusCode::kDeadlineExceeded, "timed out: {}", get_message(nodes.status()));
  }
}

}  // namespace kestrel::admin

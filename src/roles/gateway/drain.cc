#include "roles/gateway/drain.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "cluster/manifest/layout.h"

namespace kestrel::gateway {
namespace {

constexpr auto kDrainPollInterval = std::chrono::milliseconds(50);
// Only a client that sends or reads slowly takes this long.
constexpr auto kRequestFinishTimeout = std::chrono::seconds(20);

std::atomic<bool> has_received_sigterm = false;

}  // namespace

void install_termination_handler() {
  std::signal(SIGTERM, [](int) { has_received_sigterm = true; });
}

bool is_terminating() { return has_received_sigterm; }

bool is_draining(const query::Topology* topology, const std::string& node_name) {
  return is_terminating() ||
         (topology != nullptr &&
          manifest::contains_name(topology->manifest.draining_nodes(), node_name));
}

void serve_until_drained(http::Server& server, const ClusterState& cluster,
                         const config::NodeConfig& node) {
  const std::chrono::duration<double> drain_duration(node.settings.gateway_drain_s);
  std::optional<Clock::time_point> started_at;
  while (!is_terminating() || !started_at || Clock::now() - *started_at < drain_duration) {
    std::this_thread::sleep_for(kDrainPollInterval);
    const bool should_drain = is_draining(cluster.get_topology().get(), node.name);
    if (should_drain == started_at.has_value()) continue;
    spdlog::info("{} draining", should_drain ? "started" : "stopped");
    server.set_keep_alive(!should_drain);
    started_at = should_drain ? std::optional(Clock::now()) : std::nullopt;
  }
  if (!server.finish_requests(make_deadline(kRequestFinishTimeout)))
    spdlog::warn("requests are still unfinished after timeout_s={}", kRequestFinishTimeout.count());
}

}  // namespace kestrel::gateway

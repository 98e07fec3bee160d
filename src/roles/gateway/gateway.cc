#include "roles/gateway/gateway.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "cluster/config/host_sharing.h"
#include "cluster/log_client/follower.h"
#include "cluster/log_client/heartbeat_reporter.h"
#include "cluster/record/decoding.h"
#include "io/http/server.h"
#include "roles/gateway/api_handler.h"
#include "roles/gateway/drain.h"
#include "roles/gateway/endpoints.h"
#include "roles/gateway/id_fetcher.h"
#include "roles/gateway/recall_monitor.h"

namespace kestrel::gateway {
namespace {

constexpr auto kConfirmationInterval = std::chrono::milliseconds(100);
// Short, because a confirmation's age counts from the first attempt.
constexpr auto kConfirmationTimeout = std::chrono::seconds(1);
constexpr auto kMaxListenDelay = std::chrono::seconds(2);
// Parsing the largest body takes a tenth of this.
constexpr std::uint64_t kMemoryMbPerLargeParse = 1000;

Result<http::ServerOptions> make_server_options(const config::NodeContext& context) {
  const config::Settings& settings = context.node.settings;
  http::ServerOptions options{context.node.get_listen_address(),
                              context.cluster.get_certificate_path(context.node.name),
                              context.cluster.get_private_key_path(context.node.name)};
  options.limits.max_connections = settings.gateway_max_connections;
  options.limits.idle_timeout = std::chrono::duration_cast<Clock::duration>(
      std::chrono::duration<double>(settings.gateway_idle_timeout_s));
  // By default, ID filters take up to 40%. The rest is for rules, the manifest and parsing.
  options.limits.connection_memory_bytes = (settings.node_memory_mb << 20) / 4;
  options.limits.buffer_memory_bytes = (settings.node_memory_mb << 20) / 8;
  if (settings.gateway_certificate_file.empty() != settings.gateway_private_key_file.empty()) {
    return absl::InvalidArgumentError(
        "gateway.certificate_file and gateway.private_key_file must be set together");
  }
  if (!settings.gateway_certificate_file.empty()) {
    options.certificate_chain_path = settings.gateway_certificate_file;
    options.private_key_path = settings.gateway_private_key_file;
    options.always_use_tls = true;
  }
  return options;
}

// Takes at least kConfirmationInterval.
void confirm_commit_position(log_client::LogClient& log, ClusterState& cluster) {
  const query::Instant asked_at = read_clocks();
  const auto confirmation =
      log.confirm_commit_with_heartbeat(asked_at.steady + kConfirmationTimeout);
  if (confirmation.ok()) {
    cluster.add_confirmation({confirmation->commit_position(), confirmation->log_time_ms(),
                              asked_at, confirmation->record_time_ms()});
  }
  std::this_thread::sleep_until(asked_at.steady + kConfirmationInterval);
}

void confirm_commit_positions(const std::stop_token& stop_token, log_client::LogClient& log,
                              ClusterState& cluster) {
  bool was_ready = false;
  while (!stop_token.stop_requested()) {
    confirm_commit_position(log, cluster);
    if (const bool is_ready = cluster.is_ready(); is_ready != std::exchange(was_ready, is_ready)) {
      spdlog::log(is_ready ? spdlog::level::info : spdlog::level::warn,
                  "visibility state is {}: applied_position={}",
                  is_ready ? "confirmed" : "unconfirmed", cluster.get_applied_position());
    }
  }
}

}  // namespace

Status run_gateway(const config::NodeContext& context) {
  ASSIGN_OR_RETURN(const http::ServerOptions options, make_server_options(context));
  // Certificate renewal hooks send it, but the server notices changed files by itself.
  std::signal(SIGHUP, SIG_IGN);
  ClusterState cluster((context.node.settings.node_memory_mb << 20) / 16);
  log_client::LogClient log(context);
  AdminQueue admin_queue;
  rpc::EventLoop fetch_loop;
  std::deque<rpc::EventLoop> loops(
      config::choose_gateway_loop_count(context.cluster, context.node));
  std::deque<RequestMetrics> loop_metrics;
  const LogMonitor log_monitor(log, context.cluster, cluster);
  const ReachMonitor reach_monitor(context, log, cluster);
  recall::RecentQueries recent_queries;
  std::counting_semaphore<> parse_permits(
      std::max<std::ptrdiff_t>(1, context.node.settings.node_memory_mb / kMemoryMbPerLargeParse));
  SlowSearchLog slow_searches(context.node.settings.gateway_slow_search_ms);
  const Services services{context,       log,          cluster,        admin_queue,
                          loop_metrics,  log_monitor,  recent_queries, parse_permits,
                          slow_searches, reach_monitor};
  Reports reports{{services, render_status, std::chrono::seconds(3)},
                  {services, render_metrics, std::chrono::seconds(1)},
                  {services, render_keys, std::chrono::seconds(5)}};
  std::deque<ApiHandler> handlers;
  const absl::Cleanup stop_loops = [&] { std::ranges::for_each(loops, &rpc::EventLoop::stop); };
  std::vector<http::LoopHandler> loop_handlers;
  loop_handlers.reserve(loops.size());
  for (rpc::EventLoop& loop : loops) {
    loop_handlers.push_back(
        {&loop, &handlers.emplace_back(services, reports, loop, loop_metrics.emplace_back())});
  }

  const log_client::Follower follower(
      log, {.with_vectors = true,
            .on_bootstrap = [&](const auto& state) { cluster.add_log_state(state); },
            .on_record =
                [&](const pb::Record& record, const auto& state) {
                  cluster.add_log_state(state, record::decode_rows(record).value().rows);
                },
            .schedule = cluster.poll_schedule});
  // A refused connection sends a client to another gateway at once, whereas a search would wait for
  // this gateway's first TLS handshakes with search nodes.
  const Deadline listen_deadline = make_deadline(kMaxListenDelay);
  for (std::size_t index = 0; index < loops.size() && Clock::now() < listen_deadline;) {
    bool is_connected = false;
    loops[index].run_and_wait([&] { is_connected = handlers[index].is_connected(); });
    if (is_connected) {
      ++index;
    } else {
      confirm_commit_position(log, cluster);
    }
  }
  install_termination_handler();
  ASSIGN_OR_RETURN(const auto server, http::Server::start(options, loop_handlers));
  spdlog::info("serving {}://{} on {} threads", server->uses_tls() ? "https" : "http",
               options.address, loops.size());

  const IdFetcher id_fetcher(context, fetch_loop, cluster.id_directory);
  const RecallMonitor recall_monitor(context, log, cluster, recent_queries);
  const log_client::HeartbeatReporter reporter(log, context, [&](pb::NodeStatus& status) {
    reach_monitor.fill_status(status);
    status.set_is_ready(cluster.is_ready() && !status.is_isolated() && !is_terminating());
    status.set_is_draining(is_draining(cluster.get_topology().get(), context.node.name));
    status.set_applied_position(cluster.get_applied_position());
    *status.mutable_recall() = recall_monitor.make_report();
  });
  const std::jthread confirmer(confirm_commit_positions, std::ref(log), std::ref(cluster));
  serve_until_drained(*server, cluster, context.node);
  // Nothing needs saving, and the destructors would wait for calls to other nodes.
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace kestrel::gateway

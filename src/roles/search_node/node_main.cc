#include "roles/search_node/node_main.h"

#include <unistd.h>

#include <optional>

#include "base/buffer_memory.h"
#include "base/resident_memory.h"
#include "cluster/config/access_policy.h"
#include "cluster/config/host_sharing.h"
#include "cluster/config/resource_limits.h"
#include "cluster/log_client/follower.h"
#include "cluster/log_client/heartbeat_reporter.h"
#include "cluster/proto/search_methods.h"
#include "io/rpc/server.h"
#include "roles/search_node/memory_budget.h"
#include "roles/search_node/peer_file_client.h"
#include "roles/search_node/peer_file_server.h"
#include "roles/search_node/search_node.h"

namespace kestrel::search_node {
namespace {

NodeOptions make_node_options(Tier tier, const config::NodeContext& context,
                              log_client::LogClient& client) {
  const config::Settings& settings = context.node.settings;
  return {
      .name = context.node.name,
      .tier = tier,
      .cache_directory = context.node.data_directory / "segments",
      .store = context.store,
      .read_records = std::bind_front(&log_client::LogClient::read_records, &client),
      .peers = std::make_shared<PeerFileClient>(context.node.name, context.credentials),
      .has_store_error = [store = context.store] { return !store->get_current_error().empty(); },
      .has_separate_disk =
          [&context] {
            return config::is_disk_separate_from_cold_nodes(context.cluster, context.node);
          },
      .thread_count = settings.node_threads,
      .cpu_quota = config::read_cgroup_limits().core_count,
      .yields_cpu = config::should_yield_to_hot_node(context.cluster, context.node),
      .queue_limit = settings.search_queue_limit,
      .memory_limit_bytes = settings.node_memory_mb << 20,
      .measure_resident_bytes = measure_resident_bytes,
      .checkpoint_interval = settings.cold_checkpoint_positions,
      .delta_interval = settings.hot_delta_positions};
}

Status run_node(Tier tier, const config::NodeContext& context) {
  log_client::LogClient client(context);
  std::optional<log_client::HeartbeatReporter> reporter;
  NodeOptions options = make_node_options(tier, context, client);
  set_buffer_limit_bytes(compute_buffer_limit_bytes(options.memory_limit_bytes));
  // It runs only after the follower has started, and `reporter` is set before that.
  options.request_heartbeat = [&] { reporter.value().request_heartbeat(); };
  const auto schedule = std::make_shared<log_client::PollSchedule>();
  options.request_position = [&](LogPosition position) { schedule->request_position(position); };
  PeerFileServer peer_file_server(options.cache_directory);
  SearchNode node(std::move(options));

  std::atomic<Deadline> steady_gateway_deadline = Deadline::min();
  rpc::Server server(node.list_loops(), context.credentials);
  server.add_handler(kReadMethod, std::bind_front(&SearchNode::submit_read, &node));
  if (tier == Tier::kHot)
    server.add_handler(kReadVectorMethod, std::bind_front(&SearchNode::read_vector, &node));
  server.add_handler(kCancelReadMethod, [&](const auto& request, const auto& respond) {
    node.cancel_reads(request.read_id());
    respond(pb::CancelReadResponse());
  });
  server.add_handler(kProbeMethod, [&](const pb::ProbeRequest& request, const auto& respond) {
    if (request.is_gateway_steady())
      steady_gateway_deadline = make_deadline(kSteadyGatewayLifetime);
    pb::ProbeResponse response = node.answer_probe();
    response.set_has_steady_gateway(Clock::now() < steady_gateway_deadline.load());
    respond(std::move(response));
  });
  peer_file_server.add_handler(server);
  RETURN_IF_ERROR(server.listen(context.node.get_listen_address()).status());

  reporter.emplace(client, context, std::bind_front(&SearchNode::fill_status, &node));
  const log_client::Follower follower(
      client,
      {.with_vectors = tier == Tier::kHot,
       .on_bootstrap = std::bind_front(&SearchNode::bootstrap, &node),
       .on_record = std::bind_front(&SearchNode::apply_record, &node),
       .on_batch_end = [&](const auto&, bool is_caught_up) { node.finish_batch(is_caught_up); },
       .schedule = schedule,
       .select_partitions = std::bind_front(&SearchNode::select_partitions, &node)});
  while (true) ::pause();
}

}  // namespace

Status run_hot(const config::NodeContext& context) { return run_node(Tier::kHot, context); }
Status run_cold(const config::NodeContext& context) { return run_node(Tier::kCold, context); }

}  // namespace kestrel::search_node

#include "simulation/simulated_gateway.h"

namespace kestrel::simulation {
namespace {

constexpr TimeMs kCallTimeoutMs = 1000;

}  // namespace

SimulatedGateway::SimulatedGateway(SimulatedCluster& cluster, int ordinal, SearchNodes search_nodes)
    : SimulatedNode(cluster, "gateway", ordinal), search_nodes_(std::move(search_nodes)) {
  SimulatedGateway::reset_state();
  cluster.scheduler.repeat_task(
      25, [this] { schedule_task(0, [this] { coordinator_->advance_clock(read_clocks()); }); });
  cluster.scheduler.repeat_task(200, [this] {
    schedule_task(0, [this, request_time_ms = get_time_ms()] { start_read(request_time_ms); });
  });
}

void SimulatedGateway::reset_state() {
  query::Transport& transport = *this;
  coordinator_ =
      std::make_unique<query::ReadCoordinator>(transport, cluster_.scheduler.draw_bits());
}

void SimulatedGateway::handle_record() {
  const log_client::LogState& state = get_state();
  if (state.manifest->version() == 0) return;
  const query::Topology* topology = coordinator_->get_topology();
  if (topology == nullptr || topology->manifest.version() != state.manifest->version()) {
    const auto next_topology = query::Topology::create(state.manifest, topology);
    check_property(next_topology.ok(), "unusable manifest: {}", next_topology.status().ToString());
    coordinator_->set_topology(*next_topology);
  }
  coordinator_->get_history().add_record({state.position, state.time_ms, read_clocks().steady});
}

void SimulatedGateway::handle_tick() {
  if (!is_connected()) return;
  if (coordinator_->get_history().is_empty()) handle_record();
  request_confirmation();
}

template <typename Response>
void SimulatedGateway::call_node(const std::string& name,
                                 std::function<Response(SimulatedSearchNode&)> answer,
                                 rpc::Callback<Response> done) {
  const auto finish = [this, incarnation = status_.incarnation(),
                       pending = std::make_shared<rpc::Callback<Response>>(std::move(done))](
                          TimeMs delay_ms, Result<Response> response) {
    if (incarnation != status_.incarnation()) return;
    schedule_task(delay_ms, [pending, response = std::move(response)] {
      if (*pending) std::exchange(*pending, nullptr)(response);
    });
  };
  finish(kCallTimeoutMs, absl::DeadlineExceededError(""));
  if (cluster_.scheduler.draw_percent(cluster_.log.network.loss_percent)) return;
  SimulatedSearchNode& node = *search_nodes_.at(name);
  node.schedule_task(cluster_.draw_latency_ms(), [this, &node, answer = std::move(answer), finish] {
    Response response = answer(node);
    finish(cluster_.draw_latency_ms(), std::move(response));
  });
}

void SimulatedGateway::send_read(const query::NodeEndpoint& node, query::AttemptId attempt_id,
                                 const pb::ReadRequest& request) {
  call_node<pb::ReadResponse>(
      node.name, [request](SimulatedSearchNode& target) { return target.answer_read(request); },
      [this, attempt_id](const Result<pb::ReadResponse>& response) {
        coordinator_->handle_read_response(attempt_id, response, read_clocks());
      });
}

void SimulatedGateway::send_probe(const query::NodeEndpoint& node) {
  call_node<pb::ProbeResponse>(
      node.name, &SimulatedSearchNode::answer_probe,
      [this, node_id = node.id](const Result<pb::ProbeResponse>& response) {
        coordinator_->handle_probe_response(node_id, response, read_clocks());
      });
}

query::Instant SimulatedGateway::read_clocks() const {
  const TimeMs boot_ms = get_time_ms() + 1'000'000;
  return {Clock::time_point(std::chrono::milliseconds(boot_ms)), boot_ms, read_wall_clock()};
}

void SimulatedGateway::request_confirmation() {
  cluster_.send_to_leaders([this, asked_at = read_clocks()](int index) {
    cluster_.log.confirm_read(index, [this, index, asked_at](const auto& read) {
      const LogPosition position = cluster_.log.get_machine(index).process->get_applied_position();
      schedule_task(cluster_.draw_latency_ms(),
                    [this, confirmation = query::Confirmation{position, read->time_ms, asked_at}] {
                      coordinator_->get_freshness().add_confirmation(confirmation);
                    });
    });
  });
}

void SimulatedGateway::start_read(TimeMs request_time_ms) {
  Scheduler& scheduler = cluster_.scheduler;
  query::ReadSpec spec;
  const bool is_count = scheduler.draw_percent(50);
  if (is_count) {
    spec.request.mutable_count();
  } else {
    spec.request.mutable_list()->set_limit(UINT32_MAX);
  }
  if (scheduler.draw_percent(20)) spec.tiers = query::TierSelection::kHotOnly;
  if (scheduler.draw_percent(20)) spec.min_position = cluster_.history.get_latest_state().position;
  spec.received_at = read_clocks().steady;
  const auto check_answer = [=, this, &scheduler, min_position = spec.min_position](
                                const Result<query::ReadResult>& result) {
    if (!result.ok()) {
      ++scheduler.counters["refused_answers"];
      return;
    }
    check_property(result->coverage.read_position >= min_position,
                   "an answer precedes min_position={}", min_position);
    cluster_.history.check_read(*result, is_count, request_time_ms);
    ++scheduler.counters[result->coverage.is_partial() ? "partial_answers" : "complete_answers"];
    if (result->coverage.is_full()) last_full_read_time_ms_ = request_time_ms;
  };
  coordinator_->start_read(std::move(spec), check_answer, read_clocks());
}

}  // namespace kestrel::simulation

// Drives the production query::ReadCoordinator and checks each of its answers.
#pragma once

#include "roles/gateway/query/read_coordinator.h"
#include "simulation/simulated_search_node.h"

namespace kestrel::simulation {

using SearchNodes = std::map<std::string, SimulatedSearchNode*>;

class SimulatedGateway final : public SimulatedNode, private query::Transport {
 public:
  SimulatedGateway(SimulatedCluster& cluster, int ordinal, SearchNodes search_nodes);

  // When the latest read that was answered with full coverage began.
  TimeMs get_last_full_read_time_ms() const { return last_full_read_time_ms_; }

 private:
  void reset_state() override;
  void handle_record() override;
  void handle_tick() override;
  void send_read(const query::NodeEndpoint& node, query::AttemptId attempt_id,
                 const pb::ReadRequest& request) override;
  void send_probe(const query::NodeEndpoint& node) override;

  query::Instant read_clocks() const;
  void request_confirmation();
  void start_read(TimeMs request_time_ms);
  // Calls `done` once, with the node's answer or with a timeout.
  template <typename Response>
  void call_node(const std::string& name, std::function<Response(SimulatedSearchNode&)> answer,
                 rpc::Callback<Response> done);

  SearchNodes search_nodes_;
  std::unique_ptr<query::ReadCoordinator> coordinator_;
  TimeMs last_full_read_time_ms_ = 0;
};

}  // namespace kestrel::simulation

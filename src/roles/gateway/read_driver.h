#pragma once

#include <map>

#include "cluster/config/node_context.h"
#include "io/rpc/channel.h"
#include "roles/gateway/cluster_state.h"

namespace kestrel::gateway {

// Connects one loop's ReadCoordinator to the clocks and to the loop's own channels, so a read runs
// on one thread from request to response. Use it only on that loop, and destroy it after the loop
// has stopped.
class ReadDriver final : private query::Transport {
 public:
  ReadDriver(rpc::EventLoop& loop, const config::NodeContext& context, const ClusterState& cluster);

  // See query::ReadCoordinator.
  std::optional<query::ReadId> start_read(query::ReadSpec spec, query::ReadCallback callback);
  void cancel_read(query::ReadId read_id);
  // Bypasses the coordinator, because the node's wait for the store says nothing about its health.
  void read_vector(const query::Topology::Node& node, const pb::VectorRequest& request,
                   Deadline deadline, rpc::Callback<pb::VectorResponse> done);
  // Brings the coordinator up to date with the cluster state first.
  query::ReadCoordinator& get_coordinator();

 private:
  void send_read(const query::NodeEndpoint& node, query::AttemptId attempt_id,
                 const pb::ReadRequest& request) override;
  void send_probe(const query::NodeEndpoint& node) override;
  void send_cancel(const query::NodeEndpoint& node, const pb::CancelReadRequest& request) override;
  void restart_connecting(const query::NodeEndpoint& node) override;
  void handle_read_response(query::AttemptId attempt_id, const Result<std::string_view>& payload);
  rpc::Channel& get_channel(const query::NodeEndpoint& node);
  void schedule_wakeup();

  rpc::EventLoop& loop_;
  const rpc::Credentials credentials_;
  const ClusterState& cluster_;
  std::uint64_t cluster_version_ = 0;
  query::ReadCoordinator coordinator_;
  std::vector<std::unique_ptr<rpc::Channel>> channels_;  // Indexed by NodeEndpoint::id.
  std::map<std::pair<std::string, std::string>, rpc::Channel>
      vector_channels_;  // By name and address.
  // Reused, so that parsing allocates nothing.
  Result<pb::ReadResponse> response_ = pb::ReadResponse();
  rpc::Timer timer_;
  Deadline timer_deadline_ = Deadline::max();
};

}  // namespace kestrel::gateway

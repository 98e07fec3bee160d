#include "roles/gateway/read_driver.h"

#include "cluster/config/host_sharing.h"
#include "cluster/proto/search_methods.h"

namespace kestrel::gateway {
namespace {

// Longer than any read, so an abandoned attempt counts against its node until the node answers.
constexpr auto kAttemptTimeout = std::chrono::seconds(30);
constexpr auto kProbeTimeout = std::chrono::seconds(5);
constexpr std::size_t kMaxReusedResponseBytes = 64 << 10;

}  // namespace

ReadDriver::ReadDriver(rpc::EventLoop& loop, const config::NodeContext& context,
                       const ClusterState& cluster)
    : loop_(loop),
      credentials_(context.credentials),
      cluster_(cluster),
      coordinator_(*this, std::random_device()(),
                   config::list_local_names(context.cluster, context.node),
                   context.node.settings.node_zone),
      timer_(loop) {
  loop_.post_task([this] { schedule_wakeup(); });
}

std::optional<query::ReadId> ReadDriver::start_read(query::ReadSpec spec,
                                                    query::ReadCallback callback) {
  spec.id_directory = &cluster_.id_directory;
  if (spec.min_position > 0) cluster_.poll_schedule->request_position(spec.min_position);
  spec.preferred_position = cluster_.answered_reads.get_position();
  const auto read_id =
      get_coordinator().start_read(std::move(spec), std::move(callback), read_clocks());
  schedule_wakeup();
  return read_id;
}

void ReadDriver::cancel_read(query::ReadId read_id) {
  coordinator_.cancel_read(read_id, Clock::now());
  schedule_wakeup();
}

void ReadDriver::read_vector(const query::Topology::Node& node, const pb::VectorRequest& request,
                             Deadline deadline, rpc::Callback<pb::VectorResponse> done) {
  vector_channels_
      .try_emplace({node.name, node.address}, loop_, credentials_, node.address, node.name)
      .first->second.call(kReadVectorMethod, request, deadline, std::move(done));
}

query::ReadCoordinator& ReadDriver::get_coordinator() {
  cluster_.synchronize_coordinator(coordinator_, cluster_version_);
  return coordinator_;
}

void ReadDriver::send_read(const query::NodeEndpoint& node, query::AttemptId attempt_id,
                           const pb::ReadRequest& request) {
  get_channel(node).call_unparsed(kReadMethod, request, make_deadline(kAttemptTimeout),
                                  [this, attempt_id](const Result<std::string_view>& payload) {
                                    handle_read_response(attempt_id, payload);
                                  });
}

void ReadDriver::handle_read_response(query::AttemptId attempt_id,
                                      const Result<std::string_view>& payload) {
  if (payload.ok() && response_->ParseFromArray(payload->data(), payload->size())) {
    get_coordinator().handle_read_response(attempt_id, response_, read_clocks());
  } else {
    const Status error =
        payload.ok() ? absl::InternalError("malformed RPC response") : payload.status();
    get_coordinator().handle_read_response(attempt_id, error, read_clocks());
  }
  if (payload.ok() && payload->size() > kMaxReusedResponseBytes) response_ = pb::ReadResponse();
  schedule_wakeup();
}

void ReadDriver::send_probe(const query::NodeEndpoint& node) {
  const Deadline deadline = make_deadline(kProbeTimeout);
  cluster_.reachability->start_probe(node.name, Clock::now(), deadline);
  get_channel(node).call(
      kProbeMethod, {}, deadline,
      [this, node_id = node.id, name = node.name](const Result<pb::ProbeResponse>& response) {
        cluster_.reachability->finish_probe(name, response.ok(), Clock::now());
        get_coordinator().handle_probe_response(node_id, response, read_clocks());
      });
}

void ReadDriver::send_cancel(const query::NodeEndpoint& node,
                             const pb::CancelReadRequest& request) {
  get_channel(node).call(kCancelReadMethod, request, make_deadline(kProbeTimeout),
                         [](const auto&) {});
}

void ReadDriver::restart_connecting(const query::NodeEndpoint& node) {
  get_channel(node).restart_connecting();
}

rpc::Channel& ReadDriver::get_channel(const query::NodeEndpoint& node) {
  if (node.id >= channels_.size()) channels_.resize(node.id + 1);
  std::unique_ptr<rpc::Channel>& channel = channels_[node.id];
  if (!channel)
    channel = std::make_unique<rpc::Channel>(loop_, credentials_, node.address, node.name);
  return *channel;
}

// The timer also moves to a later time, because a wakeup costs far more than that.
void ReadDriver::schedule_wakeup() {
  if (coordinator_.get_next_wakeup() == timer_deadline_) return;
  timer_deadline_ = coordinator_.get_next_wakeup();
  timer_.schedule(timer_deadline_, [this] {
    timer_deadline_ = Deadline::max();
    get_coordinator().advance_clock(read_clocks());
    schedule_wakeup();
  });
}

}  // namespace kestrel::gateway

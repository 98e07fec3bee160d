#include "roles/log/replica/transport.h"

namespace kestrel::replica {
namespace {

constexpr std::chrono::milliseconds kDeliveryTimeout(1500);
constexpr std::chrono::milliseconds kReconnectDelay(20);
// The delivery timeout allows for queued bytes at this rate.
constexpr std::size_t kMinBytesPerMs = 1000;

}  // namespace

void Transport::send_request(const std::string& address, const wire::DeliverRequest& request) {
  Peer& peer = peers_[{request.message().recipient(), address}];
  if (Clock::now() < peer.reconnect_time) return;
  // After a partition heals, a new connection works long before TCP retransmits on the old one.
  if (!peer.channel || peer.has_timed_out) {
    peer.channel =
        std::make_unique<rpc::Channel>(loop_, credentials_, address, request.message().recipient());
    peer.outstanding_bytes = 0;
    peer.has_timed_out = false;
  }
  const std::size_t request_bytes = request.ByteSizeLong();
  peer.outstanding_bytes += request_bytes;
  const std::chrono::milliseconds transfer_time(peer.outstanding_bytes / kMinBytesPerMs);
  peer.channel->call(kDeliverMethod, request, make_deadline(kDeliveryTimeout + transfer_time),
                     [&peer, request_bytes](const Result<wire::DeliverResponse>& response) {
                       peer.outstanding_bytes -= request_bytes;
                       if (absl::IsDeadlineExceeded(response.status())) peer.has_timed_out = true;
                       if (!response.ok()) peer.reconnect_time = make_deadline(kReconnectDelay);
                     });
}

}  // namespace kestrel::replica

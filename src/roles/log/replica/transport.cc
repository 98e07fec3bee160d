#include "roles/log/replica/transport.h"

namespace kestrel::replica {
namespace {

constexpr std::chrono::milliseconds kDeliveryTimeout(1500);
constexpr std::chrono::milliseconds kReconnectDelay(20);
// The delivery timeout allows for queued bytes at this rate.
constexpr std::size_t kMinBytesPerMs = 1000;

}  // namespace

Transport::Transport(const ReplicaOptions& options, rpc::EventLoop& loop)
    : options_(options), loop_(loop) {
  for (const Member& member : options.initial_members) {
    peers_[member.name] = {member.address, !member.address.empty()};
  }
  for (const auto& [name, address] : options.configured_addresses) peers_[name] = {address, true};
}

void Transport::observe_request(const wire::DeliverRequest& request) {
  Peer& peer = peers_[request.message().sender()];
  peer.address = request.sender_address();
  peer.has_address_override = true;
  peer.is_disk_low = request.is_disk_low();
  peer.reconnect_time = {};
}

void Transport::observe_member(const raft::wire::Member& member) {
  Peer& peer = peers_[member.name()];
  if (!peer.has_address_override) peer.address = member.address();
}

void Transport::send_message(raft::wire::Message message, bool is_disk_low) {
  Peer& peer = peers_[message.recipient()];
  if (peer.address.empty() || Clock::now() < peer.reconnect_time) return;
  // After a partition heals, a new connection works long before TCP retransmits on the old one.
  if (!peer.channel || peer.has_timed_out || peer.channel->get_address() != peer.address) {
    peer.channel = std::make_unique<rpc::Channel>(loop_, options_.credentials, peer.address);
    peer.outstanding_bytes = 0;
    peer.has_timed_out = false;
  }

  wire::DeliverRequest request;
  request.set_cluster_id(options_.cluster_id);
  request.set_sender_address(options_.address);
  request.set_is_disk_low(is_disk_low);
  *request.mutable_message() = std::move(message);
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

std::string Transport::get_address(const std::string& name) const {
  if (name == options_.name) return options_.address;
  const auto peer = peers_.find(name);
  return peer == peers_.end() ? "" : peer->second.address;
}

std::vector<std::string> Transport::get_peer_addresses() const {
  std::vector<std::string> addresses;
  for (const auto& [name, peer] : peers_) {
    if (name != options_.name && !peer.address.empty()) addresses.push_back(peer.address);
  }
  return addresses;
}

bool Transport::is_disk_low(const std::string& name) const {
  const auto peer = peers_.find(name);
  return peer != peers_.end() && peer->second.is_disk_low;
}

}  // namespace kestrel::replica

// Sends consensus messages to peers, at most once each. Use it only on its loop's thread.
#pragma once

#include <map>

#include "io/rpc/channel.h"
#include "roles/log/replica/methods.h"
#include "roles/log/replica/replica.h"

namespace kestrel::replica {

class Transport {
 public:
  // `options` and `loop` must outlive the transport.
  Transport(const ReplicaOptions& options, rpc::EventLoop& loop);

  // Records the address and the disk state that the sender of `request` reports.
  void observe_request(const wire::DeliverRequest& request);
  // The address in the log is used only for a peer that has no configured or reported one.
  void observe_member(const raft::wire::Member& member);
  void send_message(raft::wire::Message message, bool is_disk_low);

  // Empty if unknown.
  std::string get_address(const std::string& name) const;
  std::vector<std::string> get_peer_addresses() const;
  bool is_disk_low(const std::string& name) const;

 private:
  struct Peer {
    std::string address;
    bool has_address_override = false;
    bool is_disk_low = false;
    std::unique_ptr<rpc::Channel> channel;
    std::size_t outstanding_bytes = 0;
    bool has_timed_out = false;
    Deadline reconnect_time;
  };

  const ReplicaOptions& options_;
  rpc::EventLoop& loop_;
  std::map<std::string, Peer> peers_;
};

}  // namespace kestrel::replica

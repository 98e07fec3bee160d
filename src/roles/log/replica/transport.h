// Sends consensus messages to peers, at most once each. Use it only on its loop's thread.
#pragma once

#include <map>

#include "io/rpc/channel.h"
#include "roles/log/replica/methods.h"

namespace kestrel::replica {

class Transport {
 public:
  // `loop` must outlive the transport.
  Transport(rpc::Credentials credentials, rpc::EventLoop& loop)
      : credentials_(std::move(credentials)), loop_(loop) {}

  void send_request(const std::string& address, const wire::DeliverRequest& request);
  // Ends the delay before the next connection to a peer that is known to be running.
  void observe_sender(const std::string& name, const std::string& address) {
    peers_[{name, address}].reconnect_time = {};
  }

 private:
  struct Peer {
    std::unique_ptr<rpc::Channel> channel;
    std::size_t outstanding_bytes = 0;
    bool has_timed_out = false;
    Deadline reconnect_time;
  };

  const rpc::Credentials credentials_;
  rpc::EventLoop& loop_;
  // By name and address.
  std::map<std::pair<std::string, std::string>, Peer> peers_;
};

}  // namespace kestrel::replica

// Internal to the HTTP library.
#pragma once

#include <map>

#include "io/http/certificate_source.h"

namespace kestrel::http {

// Runs TLS handshakes, so that their CPU time does not delay established connections.
//
// Under overload it finishes started handshakes first, then starts the newest, and skips clients
// that have left. In arrival order, every handshake would end just as its client times out.
class HandshakeThread {
 public:
  // Runs on this thread, for a handshake that succeeded.
  using Callback = std::function<void(std::unique_ptr<rpc::Stream> stream)>;

  // Borrows `certificate`. Beyond `max_pending_count`, the oldest pending handshake is dropped.
  HandshakeThread(CertificateSource& certificate, Clock::duration timeout,
                  std::size_t max_pending_count, Callback callback);
  // Drops pending handshakes.
  ~HandshakeThread();

  // Thread-safe.
  void add_handshake(rpc::Descriptor socket);

 private:
  class Handshake;
  using HandshakePointer = std::shared_ptr<Handshake>;

  void wait_for_hello(const HandshakePointer& handshake);
  void start_newest_handshake();
  void remove_handshake(const Handshake& handshake);

  rpc::EventLoop loop_;
  CertificateSource& certificate_;
  const Clock::duration timeout_;
  const std::size_t max_pending_count_;
  const Callback callback_;
  std::uint64_t event_count_ = 0;
  std::map<std::uint64_t, HandshakePointer> pending_handshakes_;    // By arrival of the connection.
  std::map<std::uint64_t, HandshakePointer> startable_handshakes_;  // By arrival of the hello.
  bool is_start_scheduled_ = false;
};

}  // namespace kestrel::http

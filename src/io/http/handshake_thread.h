// Internal to the HTTP library.
#pragma once

#include "io/http/certificate_source.h"
#include "io/http/source_queues.h"

namespace kestrel::http {

// Runs TLS handshakes, so that their CPU time does not delay established connections.
//
// Under overload it finishes started handshakes first, lets source addresses take turns, and skips
// clients that have left. It starts an address's oldest handshake, or its newest once clients time
// out: in arrival order, every handshake would then end just as its client leaves.
class HandshakeThread {
 public:
  // Runs on this thread, for a handshake that succeeded.
  using Callback = std::function<void(std::unique_ptr<rpc::Stream> stream)>;

  // Borrows `certificate`. Only a started handshake has the memory of a TLS session. Beyond either
  // count, the source address with the most such handshakes loses its oldest.
  HandshakeThread(CertificateSource& certificate, Clock::duration timeout,
                  std::size_t max_pending_count, std::size_t max_started_count, Callback callback);
  // Drops pending handshakes.
  ~HandshakeThread();

  // Thread-safe.
  void add_handshake(rpc::Descriptor socket);

 private:
  class Handshake;
  using HandshakePointer = std::shared_ptr<Handshake>;

  void wait_for_hello(const HandshakePointer& handshake);
  void start_next_handshake();
  void remove_handshake(Handshake& handshake);
  void limit_handshakes(const SourceQueues<HandshakePointer>& handshakes, std::size_t max_count);

  rpc::EventLoop loop_;
  CertificateSource& certificate_;
  const Clock::duration timeout_;
  const std::size_t max_pending_count_;
  const std::size_t max_started_count_;
  const Callback callback_;
  std::uint64_t event_count_ = 0;
  SourceQueues<HandshakePointer> pending_handshakes_;  // All, by arrival of the connection.
  // These two are by arrival of the hello.
  SourceQueues<HandshakePointer> startable_handshakes_;
  SourceQueues<HandshakePointer> started_handshakes_;
  Deadline newest_first_until_;
  bool is_start_scheduled_ = false;
};

}  // namespace kestrel::http

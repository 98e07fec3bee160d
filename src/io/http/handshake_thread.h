// Internal to the HTTP library.
#pragma once

#include <map>

#include "io/http/socket.h"

namespace kestrel::http {

// Runs TLS handshakes, so that their CPU time does not delay established connections.
//
// Under overload it finishes started handshakes first, then starts the newest, and skips clients
// that have left. In arrival order, every handshake would end just as its client times out.
class HandshakeThread {
 public:
  // Runs on this thread. `session` is null if the handshake failed.
  using Callback = std::function<void(Socket socket, TlsSession session)>;

  HandshakeThread(SSL_CTX* context, Clock::duration timeout);
  // Drops pending handshakes without their callbacks.
  ~HandshakeThread();

  // Thread-safe. The caller bounds the number of pending handshakes.
  void add_handshake(boost::asio::ip::tcp::socket socket, Callback callback);

 private:
  struct Handshake;
  using HandshakePointer = std::shared_ptr<Handshake>;

  void wait_for_hello(const HandshakePointer& handshake);
  void start_newest_handshake();
  void advance_handshake(const HandshakePointer& handshake);
  void finish_handshake(Handshake& handshake, bool is_established);

  rpc::EventLoop loop_;
  SSL_CTX* const context_;
  const Clock::duration timeout_;
  std::uint64_t hello_count_ = 0;
  std::map<std::uint64_t, HandshakePointer> startable_handshakes_;  // By arrival of the hello.
  bool is_start_scheduled_ = false;
};

}  // namespace kestrel::http

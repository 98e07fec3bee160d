#pragma once

#include <optional>

#include "io/rpc/descriptor.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/host_lookup.h"

namespace kestrel::rpc {

// A listening TCP socket. Any thread may call listen(). After that, use it only on its loop.
// It closes a new connection at once rather than use the reserve of descriptor_limit.h.
class Acceptor {
 public:
  // Receives a non-blocking socket.
  using Handler = std::function<void(Descriptor socket)>;

  explicit Acceptor(EventLoop& loop) : loop_(loop), timer_(loop) {}

  // Binds "host:port" and returns the endpoint, whose port the kernel chooses if `address` has port
  // 0. Blocks while the name servers do not answer.
  Result<Endpoint> listen(const std::string& address);
  // Does nothing after close().
  void start_accepting(Handler handler);
  // New connections wait in the kernel's backlog meanwhile.
  void pause_accepting(Clock::duration duration);
  void close();

 private:
  void watch_socket();
  void accept_connection();

  EventLoop& loop_;
  Descriptor socket_;
  std::optional<Watch> watch_;
  Timer timer_;
  Handler handler_;
};

}  // namespace kestrel::rpc

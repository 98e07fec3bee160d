// An HTTP/1.1 server. A connection has one request in progress, which stays on one event loop.
#pragma once

#include <memory>
#include <vector>

#include "base/file.h"
#include "io/http/message.h"
#include "io/rpc/event_loop.h"

namespace kestrel::http {

struct Limits {
  std::size_t max_header_bytes = 16 << 10;
  std::size_t max_body_bytes = 8 << 20;
  // A larger body needs a key, must pass Handler::check_headers, and counts toward
  // buffer_memory_bytes until its response begins.
  std::size_t small_body_bytes = 8 << 10;
  // For large request bodies and large responses.
  std::size_t buffer_memory_bytes = 512 << 20;
  // The bodies and reserved responses of one class that a loop handles at a time, except for kRead.
  std::size_t window_bytes = 4 << 20;
  // A request that has waited this long for admission gets 429.
  Clock::duration read_queue_timeout = std::chrono::milliseconds(200);
  Clock::duration write_queue_timeout = std::chrono::seconds(2);  // For every other class.
  std::size_t max_connections = 4096;
  // Connections beyond the limit, and pending TLS handshakes, are each limited to max_connections
  // or to this, if it is more.
  std::size_t min_overflow_count = 512;
  // All these counts are lower if the connections would need more memory than this, or more than
  // this share of the process's descriptor limit.
  std::size_t connection_memory_bytes = SIZE_MAX;
  double descriptor_share = 0.5;
  Clock::duration header_timeout = std::chrono::seconds(5);  // Also for the TLS handshake.
  Clock::duration body_timeout = std::chrono::seconds(30);   // Also for writing a response.
  Clock::duration idle_timeout = std::chrono::seconds(650);
};

struct ServerOptions {
  std::string address;  // "host:port"
  // PEM files. They are used if `always_use_tls` is set or the address is not a loopback address,
  // and are loaded again when they change.
  Path certificate_chain_path;
  Path private_key_path;
  bool always_use_tls = false;
  Limits limits;
};

struct LoopHandler {
  rpc::EventLoop* loop;
  Handler* handler;
};

class Server {
 public:
  // Spreads connections evenly over the loops. Loops and handlers must outlive the server.
  static Result<std::unique_ptr<Server>> start(const ServerOptions& options,
                                               const std::vector<LoopHandler>& handlers);
  // Closes every connection. No handler is called after this returns.
  ~Server();

  // While disabled, each response has "Connection: close". Thread-safe.
  void set_keep_alive(bool is_enabled);
  // Stops listening, closes the idle connections, and blocks until the others have received their
  // responses. Returns false at `deadline`. Must not run on a loop's thread.
  bool finish_requests(Deadline deadline);

  std::uint16_t get_port() const;
  bool uses_tls() const;

 private:
  class State;
  Server() = default;

  // Its own thread, because accept() can block while the kernel grows the descriptor table.
  rpc::EventLoop accept_loop_;
  std::shared_ptr<State> state_;
};

}  // namespace kestrel::http

// Internal to the RPC library.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>

#include <memory>
#include <optional>
#include <string>

#include "io/rpc/credentials.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/frame.h"
#include "io/rpc/host_lookup.h"

namespace kestrel::rpc {

using Socket =
    boost::asio::basic_stream_socket<boost::asio::ip::tcp, boost::asio::io_context::executor_type>;

// A TLS connection that carries frames. Used only on its loop's thread. Frames queued during one
// loop iteration or one write share a system call.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using FailureHandler = std::function<void(const std::string& reason)>;

  Connection(EventLoop& loop, Credentials credentials, Socket socket);

  // Exactly one of the next two starts the connection. The handlers never run inside a call to
  // this class, or after close(). A client fails unless its peer may serve `method_name`, and once
  // the peer's certificate is revoked.
  void start_client(const std::string& address, std::string_view method_name, FrameHandler on_frame,
                    FailureHandler on_failure);
  void start_server(FrameHandler on_frame, FailureHandler on_failure);

  // Fails the connection if the peer has left too many bytes unread.
  void send_frame(std::string frame);
  void close();

  EventLoop& get_loop() const { return loop_; }
  // Empty until the handshake ends.
  const Principal& get_peer() const { return peer_; }
  // Returns kUnauthenticated if the peer's certificate is revoked.
  Status check_revocation();
  // Returns kPermissionDenied unless `is_allowed` holds for the peer's role.
  Status check_role(const AccessPolicy::Predicate& is_allowed, std::string_view method_name) const;

 private:
  void handle_addresses(const Result<IpAddresses>& addresses, std::uint16_t port);
  bool is_client() const { return !served_method_name_.empty(); }
  void start_setup_timer();
  void start_handshake();
  void finish_handshake();
  void read_frames();
  void write_frames();
  void report_failure(const std::string& reason);
  void post_failure(std::string reason);
  // Wraps a completion handler so that it runs only after success on an open connection.
  template <typename Continuation>
  auto continue_on_success(Continuation continuation);

  EventLoop& loop_;
  Credentials credentials_;
  boost::asio::ssl::stream<Socket> stream_;
  // Empty on the server's side.
  std::string served_method_name_;
  std::optional<HostLookup> lookup_;
  // The addresses that the client tries, and then the one that it is connected to.
  IpAddresses used_addresses_;
  Principal peer_;
  // The size of the revocation list when it was last found not to contain the peer.
  std::size_t checked_revocation_count_ = 0;
  Timer setup_timer_;
  FrameHandler on_frame_;
  FailureHandler on_failure_;
  FrameDecoder decoder_;
  std::string queued_bytes_;
  std::string writing_bytes_;
  // True until the handshake ends, and while a write is scheduled or running.
  bool is_write_pending_ = true;
  bool is_closed_ = false;
};

}  // namespace kestrel::rpc

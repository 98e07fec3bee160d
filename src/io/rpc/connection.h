// Internal to the RPC library.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>

#include <memory>
#include <string>

#include "io/rpc/credentials.h"
#include "io/rpc/event_loop.h"
#include "io/rpc/frame.h"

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
  // this class, or after close().
  void start_client(const std::string& address, FrameHandler on_frame, FailureHandler on_failure);
  void start_server(FrameHandler on_frame, FailureHandler on_failure);

  // Fails the connection if the peer has left too many bytes unread.
  void send_frame(std::string frame);
  void close();

  EventLoop& get_loop() const { return loop_; }

 private:
  void set_handlers(FrameHandler on_frame, FailureHandler on_failure);
  void start_handshake(boost::asio::ssl::stream_base::handshake_type type);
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
  boost::asio::ip::tcp::resolver resolver_;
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

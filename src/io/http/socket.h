// Internal to the HTTP library.
#pragma once

#include <openssl/ssl.h>
#include <boost/asio/ip/tcp.hpp>

#include <memory>

#include "io/rpc/event_loop.h"

namespace kestrel::http {

using Socket =
    boost::asio::basic_stream_socket<boost::asio::ip::tcp, boost::asio::io_context::executor_type>;

struct TlsSessionDeleter {
  void operator()(SSL* session) const { SSL_free(session); }
};
using TlsSession = std::unique_ptr<SSL, TlsSessionDeleter>;

// Returns a closed socket if `socket` has failed.
template <typename SourceSocket>
Socket move_socket(SourceSocket socket, rpc::EventLoop& loop) {
  Socket moved(loop.get_io_context());
  boost::system::error_code error;
  const auto protocol = socket.local_endpoint(error).protocol();
  if (!error) moved.assign(protocol, socket.native_handle(), error);
  if (!error) socket.release(error);
  return moved;
}

}  // namespace kestrel::http

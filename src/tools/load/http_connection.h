#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/file.h"
#include "io/rpc/event_loop.h"

namespace boost::asio::ssl {
class context;
}

namespace kestrel::load {

struct HttpReply {
  unsigned status_code = 0;
  std::string body;
  // The request was resent after a connection failure, so it may have been executed before.
  bool follows_failed_attempt = false;
};
using ReplyCallback = std::function<void(Result<HttpReply>)>;

struct GatewayAddress {
  std::string authority;  // "host:port".
  std::string host;
  std::uint16_t port = 0;
  std::shared_ptr<boost::asio::ssl::context> tls_context;  // Null for plain HTTP.
};

// Parses http(s)://host:port. HTTPS trusts `ca_file`, or the system's authorities if it is empty.
Result<GatewayAddress> parse_gateway_url(const std::string& url, const Path& ca_file);

// One keep-alive HTTP/1.1 connection. Used only on its loop's thread.
class HttpConnection {
 public:
  static std::shared_ptr<HttpConnection> create(rpc::EventLoop& loop, GatewayAddress address);
  virtual ~HttpConnection() = default;

  // The next two methods require that no operation is pending and that none has failed.
  // Connects and completes the TLS handshake. `callback` receives an empty reply or an error.
  virtual void open_session(ReplyCallback callback) = 0;
  virtual void send_request(std::string serialized_request, ReplyCallback callback) = 0;
  // The callback of the pending operation receives kDeadlineExceeded before this returns.
  virtual void cancel_operation() = 0;
};

}  // namespace kestrel::load

#include "tools/load/http_connection.h"

#include <boost/asio/ssl/context.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include <optional>
#include <regex>
#include <utility>

#include "io/rpc/stream.h"

namespace kestrel::load {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using ErrorCode = boost::system::error_code;

constexpr std::size_t kReadBufferBytes = 8192;

// Returns null for plain HTTP.
rpc::TlsSession create_session(const GatewayAddress& address) {
  if (!address.tls_context) return nullptr;
  rpc::TlsSession session = rpc::create_tls_session(address.tls_context->native_handle());
  // Also accepts an IP address.
  KESTREL_CHECK(SSL_set1_host(session.get(), address.host.c_str()) == 1, "host={}", address.host);
  return session;
}

class StreamConnection final : public HttpConnection,
                               public rpc::Stream::Listener,
                               public std::enable_shared_from_this<StreamConnection> {
 public:
  StreamConnection(rpc::EventLoop& loop, GatewayAddress address)
      : loop_(loop), address_(std::move(address)), stream_(create_session(address_)) {}

  void open_session(ReplyCallback callback) override {
    callback_ = std::move(callback);
    stream_.attach_listener(loop_, weak_from_this());
    lookup_.emplace(address_.host, [&loop = loop_, weak_self = weak_from_this()](
                                       const Result<rpc::IpAddresses>& addresses) {
      loop.post_task([weak_self, addresses] {
        if (const auto self = weak_self.lock()) self->handle_addresses(addresses);
      });
    });
  }

  void send_request(std::string serialized_request, ReplyCallback callback) override {
    callback_ = std::move(callback);
    if (failure_.ok()) {
      parser_.emplace().eager(true);
      return stream_.write_bytes(serialized_request);
    }
    loop_.post_task([self = shared_from_this()] { self->finish_operation(self->failure_); });
  }

  void cancel_operation() override {
    shared_from_this()->fail_connection(StatusCode::kDeadlineExceeded, "timeout");
  }

 private:
  // Only the first result of the lookup is used.
  void handle_addresses(const Result<rpc::IpAddresses>& addresses) {
    if (!lookup_) return;
    lookup_.reset();
    if (!addresses.ok()) return handle_failure(get_message(addresses.status()));
    stream_.start_connecting(*addresses, address_.port);
  }

  void handle_established() override { finish_operation(HttpReply()); }

  std::span<char> get_input_space() override {
    return {static_cast<char*>(input_.prepare(kReadBufferBytes).data()), kReadBufferBytes};
  }

  void handle_input(std::size_t byte_count) override {
    if (!parser_) return handle_failure("a reply arrived without a request");
    input_.commit(byte_count);
    ErrorCode error;
    input_.consume(parser_->put(input_.cdata(), error));
    if (error && error != http::error::need_more) return handle_failure(error.message());
    if (!parser_->is_done()) return;
    HttpReply reply{parser_->get().result_int(), std::move(parser_->get().body())};
    parser_.reset();
    finish_operation(std::move(reply));
  }

  void handle_failure(const std::string& reason) override {
    fail_connection(StatusCode::kUnavailable, reason);
  }

  void finish_operation(Result<HttpReply> reply) {
    if (callback_) std::exchange(callback_, nullptr)(std::move(reply));
  }

  void fail_connection(StatusCode code, const std::string& reason) {
    lookup_.reset();
    stream_.close();
    failure_ = make_error(code, "gateway {}: {}", address_.authority, reason);
    finish_operation(failure_);
  }

  rpc::EventLoop& loop_;
  const GatewayAddress address_;
  rpc::Stream stream_;
  std::optional<rpc::HostLookup> lookup_;
  boost::beast::flat_buffer input_;
  std::optional<http::response_parser<http::string_body>>
      parser_;              // Set while a request is pending.
  ReplyCallback callback_;  // Set while an operation is pending.
  Status failure_;          // An idle connection reports it to the next request.
};

}  // namespace

Result<GatewayAddress> parse_gateway_url(const std::string& url, const Path& ca_file) {
  const std::regex pattern(R"(http(s?)://((?:\[([0-9a-fA-F:.]+)\]|([\w.-]+)):(\d{1,5}))/?)");
  std::smatch match;
  if (!std::regex_match(url, match, pattern) || std::stoi(match[5]) > UINT16_MAX) {
    return make_error(StatusCode::kInvalidArgument, "gateway URL '{}' is not http(s)://HOST:PORT",
                      url);
  }
  GatewayAddress address{.authority = match[2],
                         .host = match.str(3) + match.str(4),
                         .port = static_cast<std::uint16_t>(std::stoi(match[5]))};
  if (match.length(1) == 0) return address;

  address.tls_context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  address.tls_context->set_verify_mode(asio::ssl::verify_peer);
  ErrorCode error;
  if (ca_file.empty()) {
    address.tls_context->set_default_verify_paths(error);
  } else {
    address.tls_context->load_verify_file(ca_file, error);
  }
  if (error) {
    return make_error(StatusCode::kInvalidArgument, "cannot load CA file '{}': {}",
                      ca_file.string(), error.message());
  }
  return address;
}

std::shared_ptr<HttpConnection> HttpConnection::create(rpc::EventLoop& loop,
                                                       GatewayAddress address) {
  return std::make_shared<StreamConnection>(loop, std::move(address));
}

}  // namespace kestrel::load

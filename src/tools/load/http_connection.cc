#include "tools/load/http_connection.h"

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>

#include <optional>
#include <regex>
#include <utility>

namespace kestrel::load {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using ErrorCode = boost::system::error_code;
using Socket = asio::basic_stream_socket<asio::ip::tcp, asio::io_context::executor_type>;
using TlsStream = asio::ssl::stream<Socket>;

constexpr std::size_t kReadBufferBytes = 8192;

template <typename Stream>
class StreamConnection final : public HttpConnection,
                               public std::enable_shared_from_this<StreamConnection<Stream>> {
 public:
  StreamConnection(Stream stream, GatewayAddress address)
      : address_(std::move(address)),
        stream_(std::move(stream)),
        resolver_(stream_.get_executor()) {
    buffer_.reserve(kReadBufferBytes);
  }

  void open_session(ReplyCallback callback) override {
    callback_ = std::move(callback);
    resolver_.async_resolve(address_.host, address_.port, make_handler([this](const auto& hosts) {
                              asio::async_connect(
                                  stream_.lowest_layer(), hosts,
                                  make_handler([this](const auto&) { start_session(); }));
                            }));
  }

  void send_request(std::string serialized_request, ReplyCallback callback) override {
    request_ = std::move(serialized_request);
    callback_ = std::move(callback);
    asio::async_write(stream_, asio::buffer(request_),
                      make_handler([this](std::size_t) { read_reply(); }));
  }

  void cancel_operation() override { fail_operation(StatusCode::kDeadlineExceeded, "timeout"); }

 private:
  // Returns a completion handler that runs `next_step` unless the operation has failed.
  template <typename Step>
  auto make_handler(Step next_step) {
    return [self = this->shared_from_this(), next_step](ErrorCode error, const auto&... results) {
      if (!self->callback_) return;
      if (error) return self->fail_operation(StatusCode::kUnavailable, error.message());
      next_step(results...);
    };
  }

  void start_session() {
    ErrorCode error;  // A broken socket fails the next operation.
    stream_.lowest_layer().set_option(asio::ip::tcp::no_delay(true), error);
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      stream_.set_verify_callback(asio::ssl::host_name_verification(address_.host));
      stream_.async_handshake(TlsStream::client,
                              make_handler([this] { finish_operation(HttpReply()); }));
    } else {
      finish_operation(HttpReply());
    }
  }

  void read_reply() {
    auto& parser = parser_.emplace();
    http::async_read(stream_, buffer_, parser, make_handler([this, &parser](std::size_t) {
                       HttpReply reply{parser.get().result_int(), std::move(parser.get().body())};
                       finish_operation(std::move(reply));
                     }));
  }

  void finish_operation(Result<HttpReply> reply) {
    std::exchange(callback_, nullptr)(std::move(reply));
  }

  void fail_operation(StatusCode code, const std::string& reason) {
    ErrorCode error;
    stream_.lowest_layer().close(error);
    finish_operation(make_error(code, "gateway {}: {}", address_.authority, reason));
  }

  const GatewayAddress address_;
  Stream stream_;
  asio::ip::tcp::resolver resolver_;
  boost::beast::flat_buffer buffer_;
  std::optional<http::response_parser<http::string_body>> parser_;
  std::string request_;
  ReplyCallback callback_;  // Set while a request is pending.
};

}  // namespace

Result<GatewayAddress> parse_gateway_url(const std::string& url, const Path& ca_file) {
  const std::regex pattern(R"(http(s?)://((?:\[([0-9a-fA-F:.]+)\]|([\w.-]+)):(\d{1,5}))/?)");
  std::smatch match;
  if (!std::regex_match(url, match, pattern)) {
    return make_error(StatusCode::kInvalidArgument, "gateway URL '{}' is not http(s)://HOST:PORT",
                      url);
  }
  GatewayAddress address{
      .authority = match[2], .host = match.str(3) + match.str(4), .port = match[5]};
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
  Socket socket(loop.get_io_context());
  if (!address.tls_context) {
    return std::make_shared<StreamConnection<Socket>>(std::move(socket), std::move(address));
  }
  TlsStream stream(std::move(socket), *address.tls_context);
  return std::make_shared<StreamConnection<TlsStream>>(std::move(stream), std::move(address));
}

}  // namespace kestrel::load

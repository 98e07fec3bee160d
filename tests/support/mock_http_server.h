// An HTTP server on a loopback port that serves one request per connection, one at a time.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <functional>
#include <thread>

namespace kestrel {

class MockHttpServer {
 public:
  using Request = boost::beast::http::request<boost::beast::http::string_body>;
  struct Response {
    unsigned status = 200;
    std::string body;
    std::string etag;
  };
  // Runs on the server's thread.
  using Handler = std::function<Response(const Request&)>;

  explicit MockHttpServer(Handler handler) : handler_(std::move(handler)) {
    accept_connection();
    thread_ = std::jthread([this] { context_.run(); });
  }
  ~MockHttpServer() { context_.stop(); }

  std::uint16_t get_port() const { return port_; }

 private:
  using Tcp = boost::asio::ip::tcp;

  void accept_connection() {
    acceptor_.async_accept([this](boost::system::error_code error, Tcp::socket socket) {
      if (!error) serve_request(socket);
      accept_connection();
    });
  }

  void serve_request(Tcp::socket& socket) const {
    namespace http = boost::beast::http;
    boost::beast::flat_buffer buffer;
    buffer.reserve(64 << 10);
    http::request_parser<http::string_body> parser;
    parser.body_limit(UINT64_MAX);
    http::read_header(socket, buffer, parser);
    if (parser.get().count(http::field::expect) > 0) {
      http::write(socket, http::response<http::string_body>(http::status::continue_, 11));
    }
    http::read(socket, buffer, parser);
    const Response reply = handler_(parser.get());
    http::response<http::string_body> response;
    response.result(reply.status);
    response.body() = reply.body;
    response.set(http::field::etag, reply.etag);
    response.keep_alive(false);
    response.prepare_payload();
    http::write(socket, response);
  }

  const Handler handler_;
  boost::asio::io_context context_;
  Tcp::acceptor acceptor_{context_, {boost::asio::ip::address_v4::loopback(), 0}};
  const std::uint16_t port_ = acceptor_.local_endpoint().port();
  std::jthread thread_;
};

}  // namespace kestrel

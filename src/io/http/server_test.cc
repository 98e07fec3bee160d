#include "io/http/server.h"

#include <gmock/gmock.h>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

#include "io/http/request_parser.h"
#include "io/rpc/credentials.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::http {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;
using namespace std::chrono_literals;

std::string make_headers(std::size_t body_bytes, std::string_view extra = "Connection: close\r\n") {
  return fmt::format("POST / HTTP/1.1\r\nContent-Length: {}\r\n{}\r\n", body_bytes, extra);
}

// Sends `text`, and returns what arrives until the connection ends.
template <typename Stream>
std::string exchange_text(Stream&& stream, const std::string& text) {
  asio::write(stream, asio::buffer(text));
  std::string response;
  boost::system::error_code error;
  asio::read(stream, asio::dynamic_buffer(response), error);
  EXPECT_EQ(error, asio::error::eof);
  return response;
}

std::string request_continue(tcp::socket& socket, std::size_t body_bytes) {
  asio::write(socket, asio::buffer(make_headers(body_bytes,
                                                "Expect: 100-continue\r\nConnection: close\r\n")));
  std::string response;
  asio::read_until(socket, asio::dynamic_buffer(response), "\r\n\r\n");
  return response;
}

// The handler echoes the body.
class HttpServerTest : public testing::Test, public Handler {
 protected:
  tcp::socket open_connection() {
    if (!server) server = Server::start(options, {{&loops[0], this}, {&loops[1], this}}).value();
    tcp::socket socket(client_context);
    socket.connect({asio::ip::address_v4::loopback(), server->get_port()});
    return socket;
  }

  std::optional<Response> check_headers(const Request& request) override {
    if (request.authorization != "invalid") return std::nullopt;
    return make_error_response(401, "unauthenticated", "");
  }
  void handle_request(Exchange exchange) override {
    exchange.send_response({.body = exchange.get_request().body});
  }
  void TearDown() override { server.reset(); }

  ServerOptions options{"127.0.0.1:0"};
  asio::io_context client_context;
  rpc::EventLoop loops[2];
  std::unique_ptr<Server> server;
};

TEST_F(HttpServerTest, PipelinedRequestsAreAnsweredInOrder) {
  EXPECT_THAT(
      exchange_text(open_connection(), make_headers(5, "") + "first" + make_headers(6) + "second"),
      AllOf(HasSubstr("\r\n\r\nfirstHTTP/1.1 200 OK"), EndsWith("\r\n\r\nsecond")));
}

TEST_F(HttpServerTest, ChunkedBodyIsJoined) {
  EXPECT_THAT(
      exchange_text(open_connection(),
                    "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n"
                    "2\r\nab\r\n3\r\ncde\r\n0\r\n\r\n"),
      EndsWith("\r\n\r\nabcde"));
}

TEST_F(HttpServerTest, HeadResponseHasNoBody) {
  EXPECT_THAT(exchange_text(open_connection(), "HEAD / HTTP/1.0\r\nContent-Length: 2\r\n\r\nab"),
              AllOf(HasSubstr("Content-Length: 2"), EndsWith("\r\n\r\n")));
}

TEST_F(HttpServerTest, BodyAtTheLimitIsAccepted) {
  const std::string body(options.limits.max_body_bytes, 'x');
  EXPECT_TRUE(exchange_text(open_connection(), make_headers(body.size()) + body).ends_with(body));
}

TEST_F(HttpServerTest, OversizedBodyGets413WhetherOrNotItIsSent) {
  const std::string body(options.limits.max_body_bytes + 1, 'x');
  EXPECT_THAT(exchange_text(open_connection(), make_headers(body.size())),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(exchange_text(open_connection(), make_headers(body.size()) + body),
              StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpServerTest, OversizedHeadersGet431) {
  EXPECT_THAT(
      exchange_text(open_connection(), make_headers(0, "X: " + std::string(20'000, 'x') + "\r\n")),
      StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServerTest, ManySmallHeadersGet431) {
  std::string headers;
  while (headers.size() < 40'000) headers += "X: y\r\n";
  EXPECT_THAT(exchange_text(open_connection(), make_headers(0, headers + "Connection: close\r\n")),
              StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServerTest, MalformedRequestGets400) {
  EXPECT_THAT(exchange_text(open_connection(), "not http\r\n\r\n"), StartsWith("HTTP/1.1 400"));
}

TEST_F(HttpServerTest, HandlerRefusesALargeBodyBeforeItIsSent) {
  EXPECT_THAT(exchange_text(open_connection(), make_headers(1 << 20, "Authorization: invalid\r\n")),
              StartsWith("HTTP/1.1 401"));
}

TEST_F(HttpServerTest, LargeBodiesShareABudgetThatSmallOnesDoNotNeed) {
  options.limits.small_body_bytes = 4;
  options.limits.max_large_body_total_bytes = 9;
  tcp::socket first = open_connection();
  EXPECT_EQ(request_continue(first, 5), "HTTP/1.1 100 Continue\r\n\r\n");
  EXPECT_THAT(exchange_text(open_connection(), make_headers(5) + "large"),
              StartsWith("HTTP/1.1 429"));
  EXPECT_THAT(exchange_text(open_connection(), make_headers(2) + "ab"), EndsWith("ab"));
  EXPECT_THAT(exchange_text(first, "first"), EndsWith("first"));
  EXPECT_THAT(exchange_text(open_connection(), make_headers(5) + "large"), EndsWith("large"));
}

TEST_F(HttpServerTest, ConnectionOverTheLimitGets429) {
  options.limits.max_connections = 1;
  tcp::socket first = open_connection();
  EXPECT_THAT(exchange_text(open_connection(), make_headers(0)),
              AllOf(StartsWith("HTTP/1.1 429"), HasSubstr("Retry-After: 1")));
  EXPECT_THAT(exchange_text(first, make_headers(0)), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, SlowClientsAreDisconnected) {
  options.limits.header_timeout = options.limits.body_timeout = 100ms;
  options.limits.idle_timeout = 1s;
  EXPECT_THAT(exchange_text(open_connection(), "GET / HT"), StartsWith("HTTP/1.1 408"));
  EXPECT_THAT(exchange_text(open_connection(), make_headers(5) + "ab"), StartsWith("HTTP/1.1 408"));
  EXPECT_EQ(exchange_text(open_connection(), ""), "");
}

class HttpsServerTest : public HttpServerTest {
 protected:
  void SetUp() override {
    const rpc::Identity authority = rpc::create_certificate_authority("test-ca").value();
    const rpc::Identity identity = rpc::issue_certificate(authority, "test", {"127.0.0.1"}).value();
    options = {options.address, directory.get_path() / "crt", directory.get_path() / "key", true};
    ASSERT_OK(write_file_atomically(options.certificate_chain_path, identity.certificate_pem));
    ASSERT_OK(write_file_atomically(options.private_key_path, identity.private_key_pem));
    tls_context.add_certificate_authority(asio::buffer(authority.certificate_pem));
    tls_context.set_verify_mode(asio::ssl::verify_peer);
  }

  asio::ssl::stream<tcp::socket> open_tls_connection() {
    asio::ssl::stream<tcp::socket> stream(open_connection(), tls_context);
    stream.handshake(asio::ssl::stream_base::client);
    return stream;
  }

  TemporaryDirectory directory;
  asio::ssl::context tls_context{asio::ssl::context::tls_client};
};

TEST_F(HttpsServerTest, HandshakeThatTimesOutFreesItsConnectionSlot) {
  options.limits.header_timeout = 1s;
  options.limits.max_connections = 1;
  tcp::socket silent_client = open_connection();
  EXPECT_THAT(exchange_text(open_tls_connection(), make_headers(0)), StartsWith("HTTP/1.1 429"));
  EXPECT_EQ(exchange_text(silent_client, ""), "");
  EXPECT_THAT(exchange_text(open_tls_connection(), make_headers(0)), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpsServerTest, ServesPipelinedAndLargeRequests) {
  auto stream = open_tls_connection();
  const std::string body(7 << 20, 'x');
  EXPECT_TRUE(exchange_text(stream, make_headers(2, "") + "ab" + make_headers(body.size()) + body)
                  .ends_with(body));
}

TEST_F(HttpServerTest, NonLoopbackAddressNeedsACertificate) {
  options.address = "0.0.0.0:0";
  EXPECT_THAT(get_message(Server::start(options, {{&loops[0], this}}).status()),
              HasSubstr("cannot load certificate"));
}

TEST_F(HttpServerTest, TransferCodingOtherThanChunkedGets400) {
  for (const std::string coding : {"gzip", "chunked, gzip", "gzip, chunked"}) {
    EXPECT_THAT(exchange_text(open_connection(), "POST / HTTP/1.1\r\nTransfer-Encoding: " + coding +
                                                     "\r\nConnection: close\r\n\r\n0\r\n\r\n"),
                StartsWith("HTTP/1.1 400"));
  }
}

TEST(RequestParserTest, AbsoluteTargetIsReducedToItsPath) {
  for (const auto& [target, expected] : {std::pair("http://host:80/a?b=c", "/a?b=c"),
                                         {"https://host", "/"},
                                         {"/a?b=http://c/d", "/a?b=http://c/d"}}) {
    Request request;
    boost::system::error_code error;
    const std::string text = fmt::format("GET {} HTTP/1.1\r\n\r\n", target);
    RequestParser(request).put(asio::buffer(text), error);
    EXPECT_EQ(request.target, expected);
  }
}

}  // namespace
}  // namespace kestrel::http

#include "io/http/server.h"

#include <gmock/gmock.h>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>

#include "io/http/certificate_source.h"
#include "io/http/request_parser.h"
#include "io/rpc/credentials.h"
#include "support/http_server_fixture.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "support/wait_until.h"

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
  return fmt::format("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: {}\r\n{}\r\n", body_bytes,
                     extra);
}

std::string request_continue(tcp::socket& socket, std::size_t body_bytes) {
  asio::write(socket, asio::buffer(make_headers(body_bytes,
                                                "Expect: 100-continue\r\nConnection: close\r\n")));
  std::string response;
  asio::read_until(socket, asio::dynamic_buffer(response), "\r\n\r\n");
  return response;
}

TEST_F(HttpServerTest, PipelinedRequestsAreAnsweredInOrder) {
  EXPECT_THAT(
      exchange_text(open_connection(), make_headers(5, "") + "first" + make_headers(6) + "second"),
      AllOf(HasSubstr("\r\n\r\nfirstHTTP/1.1 200 OK"), EndsWith("\r\n\r\nsecond")));
}

TEST_F(HttpServerTest, EmptyLinesBeforeARequestAreIgnored) {
  EXPECT_THAT(exchange_text(open_connection(),
                            "\r\n" + make_headers(1, "") + "a\r\n\r\n" + make_headers(1) + "b"),
              AllOf(HasSubstr("\r\n\r\naHTTP/1.1 200 OK"), EndsWith("\r\n\r\nb")));
}

TEST_F(HttpServerTest, CompressedBodyGets415) {
  EXPECT_THAT(
      exchange_text(open_connection(), make_headers(2, "Content-Encoding: gzip\r\n") + "ab"),
      AllOf(StartsWith("HTTP/1.1 415"), HasSubstr("Accept-Encoding: identity")));
  EXPECT_THAT(
      exchange_text(open_connection(),
                    make_headers(2, "Content-Encoding: identity\r\nConnection: close\r\n") + "ab"),
      EndsWith("ab"));
}

TEST_F(HttpServerTest, ChunkedBodyIsJoined) {
  EXPECT_THAT(
      exchange_text(
          open_connection(),
          "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n"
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

TEST_F(HttpServerTest, HeadersJustOverTheLimitGet431) {
  EXPECT_THAT(
      exchange_text(open_connection(),
                    make_headers(0, "X: " + std::string(options.limits.max_header_bytes - 30, 'x') +
                                        "\r\nConnection: close\r\n")),
      StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServerTest, MalformedRequestGets400) {
  EXPECT_THAT(exchange_text(open_connection(), "not http\r\n\r\n"), StartsWith("HTTP/1.1 400"));
}

TEST_F(HttpServerTest, HandlerRefusesALargeBodyBeforeItIsSent) {
  EXPECT_THAT(exchange_text(open_connection(), make_headers(1 << 20, "Authorization: invalid\r\n")),
              StartsWith("HTTP/1.1 401"));
}

TEST_F(HttpServerTest, LargeBodiesShareABudgetThatSmallOnesAndOtherFlowsDoNotNeed) {
  options.limits.small_body_bytes = 4;
  options.limits.buffer_memory_bytes = 20;
  tcp::socket first = open_connection();
  tcp::socket second = open_connection();
  EXPECT_EQ(request_continue(first, 5), "HTTP/1.1 100 Continue\r\n\r\n");
  EXPECT_EQ(request_continue(second, 5), "HTTP/1.1 100 Continue\r\n\r\n");
  EXPECT_THAT(exchange_text(open_connection(), make_headers(5) + "large"),
              StartsWith("HTTP/1.1 429"));
  EXPECT_THAT(exchange_text(open_connection(), make_headers(2) + "ab"), EndsWith("ab"));
  EXPECT_THAT(
      exchange_text(open_connection(), "POST /remove" + make_headers(5).substr(6) + "large"),
      EndsWith("large"));
  EXPECT_THAT(exchange_text(open_connection(),
                            make_headers(5, "Authorization: b\r\nConnection: close\r\n") + "large"),
              EndsWith("large"));
  EXPECT_THAT(exchange_text(first, "first"), EndsWith("first"));
  EXPECT_THAT(exchange_text(open_connection(), make_headers(5) + "large"), EndsWith("large"));
}

TEST_F(HttpServerTest, LargeBodyWithoutAKeyGets413) {
  EXPECT_THAT(exchange_text(open_connection(), "GET /probe" + make_headers(1 << 20).substr(6)),
              StartsWith("HTTP/1.1 413"));
}

TEST_F(HttpServerTest, HostMustBePresentOnceAndValid) {
  const auto get_response = [this](const std::string& version, const std::string& fields) {
    return exchange_text(open_connection(),
                         "GET / HTTP/" + version + "\r\n" + fields + "Connection: close\r\n\r\n");
  };
  for (const std::string host : {"a", "a.b-c:80", "a:", "[::1]", "[::1]:80", "127.0.0.1", ""})
    EXPECT_THAT(get_response("1.1", "Host: " + host + "\r\n"), StartsWith("HTTP/1.1 200")) << host;
  for (const std::string host : {"a b", "a/b", "u@a", "a:b", "a:1:2", "[::1", "a\r\nhost: a"}) {
    EXPECT_THAT(get_response("1.1", "Host: " + host + "\r\n"), StartsWith("HTTP/1.1 400")) << host;
    EXPECT_THAT(get_response("1.0", "Host: " + host + "\r\n"), StartsWith("HTTP/1.1 400")) << host;
  }
  EXPECT_THAT(get_response("1.1", ""), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(get_response("1.0", ""), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpServerTest, AmbiguousRequestGets400AndEndsItsConnection) {
  for (const std::string head :
       {"POST / HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked",
        "POST / HTTP/1.1\r\nContent-Length: 5\r\nTransfer-Encoding: chunked",
        "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nContent-Length: 5",
        "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nTransfer-Encoding: chunked",
        "POST / HTTP/1.1\r\nContent-Length: 5\r\nContent-Length: 4",
        "POST / HTTP/1.1\r\nContent-Length: +5", "POST / HTTP/1.1\r\nContent-Length : 5",
        "POST / HTTP/1.1\r\nX: a\rb", "POST / HTTP/1.1\r\nAuthorization: a\r\nAuthorization: b",
        "POST / HTTP/1.1\r\nIdempotency-Key: a\r\nidempotency-key: b",
        "PUT / HTTP/1.1\r\nContent-Length: 5\r\nContent-Range: bytes 0-4/9"}) {
    EXPECT_THAT(exchange_text(open_connection(), head + "\r\nHost: a\r\n\r\n0\r\n\r\n"),
                AllOf(StartsWith("HTTP/1.1 400"), HasSubstr("Connection: close")))
        << head;
  }
}

TEST_F(HttpServerTest, ConnectionOverTheLimitGets429) {
  options.limits.max_connections = 1;
  tcp::socket first = open_connection();
  EXPECT_THAT(request_continue(first, 1), StartsWith("HTTP/1.1 100"));  // It holds the slot.
  EXPECT_THAT(exchange_text(open_connection(), make_headers(0)),
              AllOf(StartsWith("HTTP/1.1 429"), HasSubstr("Retry-After: 1")));
  // A refused connection stays open for its next request.
  EXPECT_THAT(exchange_text(open_connection(), make_headers(0, "") + make_headers(0)),
              AllOf(StartsWith("HTTP/1.1 429"), HasSubstr("}HTTP/1.1 429")));
  EXPECT_THAT(exchange_text(first, "a"), StartsWith("HTTP/1.1 200"));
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
    const rpc::Identity identity = issue_identity("first");
    options = {options.address, directory.get_path() / "crt", directory.get_path() / "key", true};
    ASSERT_OK(write_file_atomically(options.certificate_chain_path, identity.certificate_pem));
    ASSERT_OK(write_file_atomically(options.private_key_path, identity.private_key_pem));
    tls_context.add_certificate_authority(asio::buffer(authority.certificate_pem));
    tls_context.set_verify_mode(asio::ssl::verify_peer);
  }

  rpc::Identity issue_identity(const std::string& name) const {
    return rpc::issue_certificate(authority, name, {"127.0.0.1"}).value();
  }

  std::string get_served_name() {
    auto stream = open_tls_connection();
    std::array<char, 64> name = {};
    X509_NAME_get_text_by_NID(
        X509_get_subject_name(SSL_get0_peer_certificate(stream.native_handle())), NID_commonName,
        name.data(), name.size());
    return name.data();
  }

  asio::ssl::stream<tcp::socket> open_tls_connection() {
    asio::ssl::stream<tcp::socket> stream(open_connection(), tls_context);
    stream.handshake(asio::ssl::stream_base::client);
    return stream;
  }

  const rpc::Identity authority = rpc::create_certificate_authority("test-ca").value();
  TemporaryDirectory directory;
  asio::ssl::context tls_context{asio::ssl::context::tls_client};
};

TEST_F(HttpsServerTest, SilentHandshakeTakesNoConnectionSlotAndTimesOut) {
  options.limits.header_timeout = 1s;
  options.limits.max_connections = 1;
  tcp::socket silent_client = open_connection();
  EXPECT_THAT(exchange_text(open_tls_connection(), make_headers(0)), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(exchange_text(silent_client, ""), "");
}

TEST_F(HttpsServerTest, OldestSilentHandshakeIsDroppedForANewOne) {
  options.limits.header_timeout = 1h;
  options.limits.min_overflow_count = options.limits.max_connections = 2;
  std::vector<tcp::socket> silent_clients;
  while (silent_clients.size() < 10) silent_clients.push_back(open_connection());
  EXPECT_THAT(exchange_text(open_tls_connection(), make_headers(0)), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(exchange_text(silent_clients[0], ""), "");
}

class HandshakeFloodTest : public HttpsServerTest {
 protected:
  // Returns whether a handshake from `host` stays open while 127.0.0.1 exceeds the limit.
  bool survives_flood(const char* host) {
    loop_count = 1;  // One handshake thread handles the connections in their order.
    options.limits.header_timeout = 1h;
    options.limits.min_overflow_count = options.limits.max_connections = 2;
    const tcp::endpoint endpoint = open_connection().remote_endpoint();
    tcp::socket client(client_context, {boost::asio::ip::make_address(host), 0});
    client.connect(endpoint);
    std::vector<tcp::socket> silent_clients;
    while (silent_clients.size() < 20) silent_clients.push_back(open_connection());
    EXPECT_EQ(exchange_text(silent_clients[10], ""), "");
    char byte = 0;
    return ::recv(client.native_handle(), &byte, 1, MSG_DONTWAIT) == -1 && errno == EAGAIN;
  }
};

TEST_F(HandshakeFloodTest, DisplacesNoHandshakeOfAnotherAddress) {
  EXPECT_TRUE(survives_flood("127.0.0.2"));
}

// A documented limit: the API key follows the handshake.
TEST_F(HandshakeFloodTest, DisplacesHandshakesOfItsOwnAddress) {
  EXPECT_FALSE(survives_flood("127.0.0.1"));
}

TEST_F(HttpsServerTest, ChangedCertificateIsServedAndOpenConnectionsSurvive) {
  auto earlier_stream = open_tls_connection();
  EXPECT_EQ(get_served_name(), "first");
  const rpc::Identity identity = issue_identity("second");
  ASSERT_OK(write_file_atomically(options.certificate_chain_path, identity.certificate_pem));
  ASSERT_OK(write_file_atomically(options.private_key_path, identity.private_key_pem));
  EXPECT_TRUE(wait_until([&] { return get_served_name() == "second"; }));
  EXPECT_THAT(exchange_text(earlier_stream, make_headers(0)), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpsServerTest, CertificateWithoutItsKeyIsNotLoaded) {
  CertificateSource source(options.certificate_chain_path, options.private_key_path);
  EXPECT_TRUE(source.load_files().value());
  EXPECT_FALSE(source.load_files().value());
  const rpc::TlsSession before = source.create_session();
  ASSERT_OK(write_file_atomically(options.certificate_chain_path,
                                  issue_identity("second").certificate_pem));
  EXPECT_THAT(get_message(source.load_files().status()), HasSubstr("cannot load certificate"));
  EXPECT_EQ(SSL_get_SSL_CTX(source.create_session().get()), SSL_get_SSL_CTX(before.get()));
}

TEST_F(HttpsServerTest, ServesPipelinedAndLargeRequests) {
  auto stream = open_tls_connection();
  const std::string body(7 << 20, 'x');
  EXPECT_TRUE(exchange_text(stream, make_headers(2, "") + "ab" + make_headers(body.size()) + body)
                  .ends_with(body));
}

// exchange_text() expects the end of the stream, which TLS reports only after close_notify.
TEST_F(HttpsServerTest, IdleConnectionEndsWithCloseNotify) {
  options.limits.idle_timeout = 100ms;
  EXPECT_THAT(exchange_text(open_tls_connection(), make_headers(0, "")),
              StartsWith("HTTP/1.1 200"));
}

// Answers with the index of its loop.
class LoopChoiceTest : public HttpServerTest {
 protected:
  void handle_request(Exchange exchange) override {
    exchange.send_response({.body = loops[0].is_current_thread() ? "0" : "1"});
  }
};

TEST_F(LoopChoiceTest, ConnectionsAreSpreadEvenly) {
  std::vector<tcp::socket> sockets;
  while (sockets.size() < 6) {
    request_continue(sockets.emplace_back(open_connection()), 1);
  }
  std::string loop_indexes;
  for (tcp::socket& socket : sockets) loop_indexes += exchange_text(socket, "a").back();
  EXPECT_EQ(loop_indexes, "010101");
}

TEST_F(HttpServerTest, NonLoopbackAddressNeedsACertificate) {
  options.address = "0.0.0.0:0";
  EXPECT_THAT(get_message(Server::start(options, {{&loops[0], this}}).status()),
              HasSubstr("cannot load certificate"));
}

TEST_F(HttpServerTest, TransferCodingOtherThanChunkedGets400) {
  for (const std::string coding : {"gzip", "chunked, gzip", "gzip, chunked"}) {
    EXPECT_THAT(exchange_text(open_connection(),
                              "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: " + coding +
                                  "\r\nConnection: close\r\n\r\n0\r\n\r\n"),
                StartsWith("HTTP/1.1 400"));
  }
}

TEST(RequestParserTest, TargetIsNormalized) {
  for (const auto& [target, expected] : {std::pair("http://host:80/a?b=c", "/a?b=c"),
                                         {"https://host", "/"},
                                         {"HTTP://host/a", "/a"},
                                         {"http://host?a=/b", "/"},
                                         {"/%761/%31%2e?a=%5F", "/v1/1.?a=_"},
                                         {"/a%2Fb%3f%2531%00%zz%+1%3", "/a%2Fb%3f%2531%00%zz%+1%3"},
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

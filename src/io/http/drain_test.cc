#include <boost/asio/read_until.hpp>

#include <future>

#include "support/http_server_fixture.h"
#include "support/wait_until.h"

namespace kestrel::http {
namespace {

class HttpDrainTest : public HttpServerTest {
 protected:
  // Returns the response's headers.
  static std::string send_request(boost::asio::ip::tcp::socket& socket) {
    boost::asio::write(socket,
                       boost::asio::buffer(std::string("GET / HTTP/1.1\r\nHost: a\r\n\r\n")));
    std::string response;
    boost::asio::read_until(socket, boost::asio::dynamic_buffer(response), "\r\n\r\n");
    return response;
  }

  // Its last byte is missing.
  boost::asio::ip::tcp::socket start_request() {
    auto socket = open_connection();
    const int previous_count = classified_count;
    const std::string head = "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\n\r\na";
    boost::asio::write(socket, boost::asio::buffer(head));
    EXPECT_TRUE(wait_until([&] { return classified_count > previous_count; }));
    return socket;
  }
};

TEST_F(HttpDrainTest, ResponseClosesConnectionWhileKeepAliveIsDisabled) {
  auto socket = open_connection();
  server->set_keep_alive(false);
  EXPECT_THAT(send_request(socket), testing::HasSubstr("Connection: close"));
  server->set_keep_alive(true);
  socket = open_connection();
  EXPECT_THAT(send_request(socket), testing::Not(testing::HasSubstr("Connection: close")));
}

TEST_F(HttpDrainTest, IdleConnectionClosesAndStartedRequestFinishes) {
  auto idle_socket = open_connection();
  send_request(idle_socket);
  auto busy_socket = start_request();
  auto is_finished =
      std::async(std::launch::async, [&] { return server->finish_requests(Deadline::max()); });
  EXPECT_EQ(exchange_text(idle_socket, ""), "");
  EXPECT_THAT(exchange_text(busy_socket, "b"),
              testing::AllOf(testing::HasSubstr("Connection: close"), testing::EndsWith("ab")));
  busy_socket.close();
  EXPECT_TRUE(is_finished.get());
}

TEST_F(HttpDrainTest, UnfinishedRequestDelaysOnlyUntilDeadline) {
  const auto socket = start_request();
  EXPECT_FALSE(server->finish_requests(make_deadline(std::chrono::milliseconds(300))));
}

}  // namespace
}  // namespace kestrel::http

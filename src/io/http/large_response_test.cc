// Responses in parts, their memory, and the number of connections.

#include <thread>

#include "io/http/connection_capacity.h"
#include "io/http/memory_budget.h"
#include "support/http_server_fixture.h"
#include "support/wait_until.h"

namespace kestrel::http {
namespace {

using boost::asio::ip::tcp;
using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;
using namespace std::chrono_literals;

constexpr std::size_t kReservedBytes = 1 << 20;

// "/endless" never ends and needs kReservedBytes. Any other path gets the parts "a", "" and "bc".
class LargeResponseTest : public HttpServerTest {
 protected:
  LargeResponseTest() {
    loop_count = 1;
    options.limits.buffer_memory_bytes = 8 * kReservedBytes;
  }

  void handle_request(Exchange exchange) override {
    if (exchange.get_request().target != "/endless") {
      return exchange.send_response({.source = {[index = 0](std::string& output) mutable {
                                       output += std::array{"a", "", "bc"}.at(index);
                                       return ++index < 3;
                                     }}});
    }
    if (!exchange.reserve_response_memory(kReservedBytes))
      return exchange.send_response({.status = 429});
    exchange.send_response({.source = {[this](std::string& output) {
                              output.append(kResponsePartBytes, 'x');
                              rendered_bytes += kResponsePartBytes;
                              return true;
                            }}});
  }

  // Keeps the connection open, and reads no further than the status.
  int request_endless_response(const std::string& key) {
    tcp::socket& socket = sockets.emplace_back(open_connection());
    boost::asio::write(
        socket, boost::asio::buffer("GET /endless HTTP/1.0\r\nAuthorization: " + key + "\r\n\r\n"));
    std::string start(12, ' ');
    boost::asio::read(socket, boost::asio::buffer(start));
    return std::stoi(start.substr(9));
  }

  std::vector<tcp::socket> sockets;
  std::atomic<std::size_t> rendered_bytes = 0;
};

TEST_F(LargeResponseTest, BodyOfUnknownSizeIsChunkedAndPrecedesThePipelinedResponse) {
  const std::string chunks = "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n2\r\nbc\r\n0\r\n\r\n";
  for (const std::string path : {"/read", "/probe"}) {
    EXPECT_THAT(exchange_text(open_connection(),
                              "GET " + path + " HTTP/1.1\r\nHost: a\r\n\r\nGET / HTTP/1.0\r\n\r\n"),
                AllOf(HasSubstr(chunks + "HTTP/1.1 200"), EndsWith("\r\n\r\nabc")));
  }
}

TEST_F(LargeResponseTest, BodyOfUnknownSizeEndsAnHttp10Connection) {
  EXPECT_THAT(exchange_text(open_connection(), "GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n"),
              AllOf(Not(HasSubstr("chunked")), EndsWith("Connection: close\r\n\r\nabc")));
}

TEST_F(LargeResponseTest, HeadRendersNothing) {
  EXPECT_THAT(exchange_text(open_connection(),
                            "HEAD /endless HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 200"), EndsWith("Connection: close\r\n\r\n")));
  EXPECT_EQ(rendered_bytes, 0);
}

TEST_F(LargeResponseTest, ClientThatDoesNotReadStopsTheRendering) {
  ASSERT_EQ(request_endless_response("a"), 200);
  std::this_thread::sleep_for(300ms);
  // What the client's kernel has not taken is in the server's memory or its kernel.
  const std::size_t server_bytes = rendered_bytes;
  EXPECT_LT(server_bytes, sockets[0].available() + (128 << 10));
}

TEST_F(LargeResponseTest, FlowHoldsHalfOfTheMemoryUntilItsClientsDisconnect) {
  for (int index = 0; index < 4; ++index) EXPECT_EQ(request_endless_response("a"), 200);
  EXPECT_EQ(request_endless_response("a"), 429);
  EXPECT_EQ(request_endless_response("bb"), 200);
  sockets.clear();
  EXPECT_TRUE(wait_until([&] { return request_endless_response("a") == 200; }));
}

TEST_F(LargeResponseTest, TimeoutFreesTheMemoryOfClientsThatDoNotRead) {
  options.limits.body_timeout = 200ms;
  for (int index = 0; index < 4; ++index) EXPECT_EQ(request_endless_response("a"), 200);
  EXPECT_TRUE(wait_until([&] { return request_endless_response("a") == 200; }));
}

TEST(MemoryBudgetTest, EachFlowLeavesAsMuchFreeAsItHolds) {
  MemoryBudget budget(64);
  std::vector<MemoryBudget::ReservationPointer> reservations;
  for (const auto& [client_id, expected_bytes] : {std::pair(1U, 32), {2U, 16}, {3U, 8}}) {
    int byte_count = 0;
    while (reservations.emplace_back(budget.reserve_bytes({RequestClass::kRead, client_id}, 1)))
      ++byte_count;
    EXPECT_EQ(byte_count, expected_bytes);
  }
}

TEST(MemoryBudgetTest, SharedObjectOfAnySizeCountsOnce) {
  MemoryBudget budget(64);
  const SharedObject objects[] = {std::make_shared<int>(), std::make_shared<int>()};
  auto first = budget.reserve_bytes({}, 1000, objects[0]);
  const auto second = budget.reserve_bytes({}, 1000, objects[1]);
  ASSERT_TRUE(first && second);
  EXPECT_EQ(budget.reserve_bytes({}, 1000, objects[0]), first);
  EXPECT_EQ(budget.reserve_bytes({}, 1), nullptr);
  first.reset();
  EXPECT_NE(budget.reserve_bytes({}, 16), nullptr);
}

TEST(ConnectionCapacityTest, FollowsTheSettingTheDescriptorLimitAndMemory) {
  const auto compute_capacity = [](const Limits& limits, std::size_t descriptor_limit,
                                   bool uses_tls) {
    const auto capacity = compute_connection_capacity(limits, descriptor_limit, uses_tls);
    return std::tuple<int, int, bool>(capacity.slot_count, capacity.overflow_count,
                                      capacity.is_limited_by_descriptors);
  };
  EXPECT_EQ(compute_capacity({}, 65536, true), std::tuple(4096, 4096, false));
  EXPECT_EQ(compute_capacity({}, 4096, false), std::tuple(1536, 512, true));
  EXPECT_EQ(compute_capacity({}, 4096, true), std::tuple(1536, 256, true));
  EXPECT_EQ(compute_capacity({.connection_memory_bytes = 80 << 20}, 65536, false),
            std::tuple(768, 256, false));
}

}  // namespace
}  // namespace kestrel::http

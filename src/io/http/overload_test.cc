// Admission, connection slots and disconnected clients, on one loop.

#include "support/http_server_fixture.h"
#include "support/wait_until.h"

namespace kestrel::http {
namespace {

using boost::asio::ip::tcp;
using testing::StartsWith;
using namespace std::chrono_literals;

// A request with the body "hold" stays unanswered until release_writes() or its cancellation.
class OverloadTest : public HttpServerTest {
 protected:
  OverloadTest() {
    loop_count = 1;
    options.limits.header_timeout = options.limits.body_timeout = 1h;
  }

  static std::string make_request(std::string_view path, std::string_view key,
                                  std::string_view body = "") {
    return fmt::format(
        "POST {} HTTP/1.1\r\nHost: a\r\nAuthorization: {}\r\nConnection: close\r\nContent-Length: "
        "{}\r\n\r\n{}",
        path, key, body.size(), body);
  }

  // Returns once the server has read the headers.
  tcp::socket send_text(const std::string& text) {
    const int count = classified_count;
    tcp::socket socket = open_connection();
    boost::asio::write(socket, boost::asio::buffer(text));
    EXPECT_TRUE(wait_until([&] { return classified_count > count; }));
    return socket;
  }

  std::vector<tcp::socket> send_copies(std::size_t count, const std::string& text) {
    std::vector<tcp::socket> sockets;
    while (sockets.size() < count) sockets.push_back(send_text(text));
    return sockets;
  }

  void expect_status(std::string_view path, std::string_view key, int status) {
    EXPECT_THAT(exchange_text(open_connection(), make_request(path, key)),
                StartsWith(fmt::format("HTTP/1.1 {}", status)))
        << path << " " << key;
  }

  void handle_request(Exchange exchange) override {
    const Request& request = exchange.get_request();
    started_keys.push_back(request.authorization);
    if (request.body == "saturate") allows_reads = false;
    if (request.body != "hold") return exchange.send_response({});
    if (request.target == "/list") {
      EXPECT_TRUE(exchange.reserve_response_memory(1 << 20));
    }
    if (request.target == "/read") {
      exchange.set_cancel_handler([this] { ++cancelled_count; });
    } else {
      held_writes.push_back(exchange);
    }
    ++held_count;
  }

  Clock::duration get_read_timeout(const Request&) override { return read_timeout; }

  // Returns the time from the arrival of a read, at a loop that is busy for `duration`, to its 429.
  Clock::duration measure_refusal_after_busy_loop(Clock::duration duration) {
    allows_reads = false;
    options.limits.read_queue_timeout = 1h;
    std::string request = make_request("/read", "a", "x");
    request.pop_back();
    tcp::socket socket = send_text(request);
    Clock::time_point sent_at;
    loops[0].run_and_wait([&] {
      sent_at = Clock::now();
      boost::asio::write(socket, boost::asio::buffer("x", 1));
      std::this_thread::sleep_for(duration);
    });
    EXPECT_THAT(exchange_text(socket, ""), StartsWith("HTTP/1.1 429"));
    return Clock::now() - sent_at;
  }

  void release_writes() {
    loops[0].run_and_wait([this] {
      for (const Exchange& exchange : std::exchange(held_writes, {})) exchange.send_response({});
    });
  }

  Clock::duration read_timeout = 2h;
  std::atomic<int> held_count = 0;
  std::atomic<int> cancelled_count = 0;
  // Used on the loop.
  std::vector<Exchange> held_writes;
  std::vector<std::string> started_keys;
};

TEST_F(OverloadTest, ReadThatIsNotAdmittedGets429WhileOtherClassesAreServed) {
  allows_reads = false;
  options.limits.read_queue_timeout = 1ms;
  expect_status("/read", "a", 429);
  EXPECT_EQ(shed_count, 1);
  for (const char* path : {"/probe", "/remove", "/write"}) expect_status(path, "b", 200);
  loops[0].run_and_wait([&] { EXPECT_THAT(started_keys, testing::Each("b")); });
}

TEST_F(OverloadTest, ClientWithABacklogDoesNotDelayAnother) {
  allows_reads = false;
  options.limits.read_queue_timeout = 1h;
  const auto backlog = send_copies(8, make_request("/read", "a", "hold"));
  const tcp::socket other = send_text(make_request("/read", "bb", "hold"));
  loops[0].run_and_wait([&] { allows_reads = true; });
  ASSERT_TRUE(wait_until([&] { return held_count == 9; }));
  loops[0].run_and_wait([&] { EXPECT_EQ(started_keys[1], "bb"); });
}

TEST_F(OverloadTest, FullWriteWindowDelaysUploadsOfItsClientOnly) {
  options.limits.window_bytes = 1;
  options.limits.write_queue_timeout = 1h;
  const tcp::socket first = send_text(make_request("/write", "a", "hold"));
  tcp::socket second = send_text(make_request("/write", "a"));
  const tcp::socket removal = send_text(make_request("/remove", "a", "hold"));
  expect_status("/remove", "a", 200);
  expect_status("/write", "bb", 200);
  EXPECT_EQ(second.available(), 0);
  release_writes();
  EXPECT_THAT(exchange_text(second, ""), StartsWith("HTTP/1.1 200"));
}

TEST_F(OverloadTest, FullWriteWindowLeavesAnotherClientASixteenthOfIt) {
  constexpr int kWindowRequestCount = 48;
  options.limits.window_bytes = kWindowRequestCount * (4 << 10);
  options.limits.write_queue_timeout = 1h;
  const auto flood = send_copies(kWindowRequestCount, make_request("/write", "a", "hold"));
  ASSERT_TRUE(wait_until([&] { return held_count == kWindowRequestCount; }));
  const auto others = send_copies(4, make_request("/write", "bb", "hold"));
  ASSERT_TRUE(wait_until([&] { return held_count >= kWindowRequestCount + 3; }));
  expect_status("/write", "ccc", 200);
  EXPECT_EQ(held_count, kWindowRequestCount + 3);
  release_writes();
  EXPECT_TRUE(wait_until([&] { return held_count == kWindowRequestCount + 4; }));
  release_writes();
}

TEST_F(OverloadTest, LargeListsFillTheirWindowAndDelayNoOtherRead) {
  options.limits.read_queue_timeout = 1h;
  auto lists = send_copies(9, make_request("/list", "a", "hold"));
  expect_status("/read", "a", 200);
  expect_status("/list", "bb", 200);
  EXPECT_EQ(held_count, 8);
  release_writes();
  EXPECT_TRUE(wait_until([&] { return held_count == 9; }));
  release_writes();
}

TEST_F(OverloadTest, ConnectionWithoutAKeyTakesNoSlotAndGivesUpItsOwn) {
  options.limits.max_connections = 4;
  auto probes = send_copies(1, make_request("/probe", "", "hold"));
  const auto readers = send_copies(4, make_request("/read", "a", "hold"));
  probes.push_back(send_text(make_request("/probe", "", "hold")));
  ASSERT_TRUE(wait_until([&] { return held_count == 6; }));
  EXPECT_EQ(cancelled_count, 0);
  release_writes();
  for (tcp::socket& probe : probes)
    EXPECT_THAT(exchange_text(probe, ""), StartsWith("HTTP/1.1 200"));
}

// Each bound is a minimum duration, so a slow machine cannot fail it.
TEST_F(OverloadTest, RequestsAndInputWithoutAKeyArePaced) {
  std::string requests;
  for (int index = 0; index < 1000; ++index) requests += "GET /probe HTTP/1.1\r\nHost: a\r\n\r\n";
  for (const std::string& prefix : {requests, std::string(1000 * 4096, '\n')}) {
    const Clock::time_point start_time = Clock::now();
    EXPECT_THAT(exchange_text(open_connection(), prefix + make_request("/probe", "")),
                StartsWith("HTTP/1.1 200"));
    EXPECT_GT(Clock::now() - start_time, 120ms);
  }
}

TEST_F(OverloadTest, ReadsOfDisconnectedClientsAreCancelledAndFreeTheirSlots) {
  options.limits.max_connections = 3;
  send_copies(3, make_request("/read", "a", "hold"));
  ASSERT_TRUE(wait_until([&] { return cancelled_count == 3; }));
  expect_status("/read", "a", 200);
}

TEST_F(OverloadTest, ClientThatFillsEverySlotLosesItsOldestReadToAnother) {
  options.limits.max_connections = 8;
  auto readers = send_copies(8, make_request("/read", "a", "hold"));
  expect_status("/read", "a", 429);
  EXPECT_EQ(cancelled_count, 0);
  expect_status("/read", "bb", 200);
  EXPECT_EQ(cancelled_count, 1);
  EXPECT_THAT(exchange_text(readers[0], ""), StartsWith("HTTP/1.1 429"));
}

TEST_F(OverloadTest, WritesInProgressAreNeverEvictedAndRemovalsAreStillServed) {
  options.limits.max_connections = 4;
  auto writers = send_copies(4, make_request("/write", "a", "hold"));
  expect_status("/remove", "a", 200);
  expect_status("/probe", "", 200);
  release_writes();
  for (tcp::socket& writer : writers)
    EXPECT_THAT(exchange_text(writer, ""), StartsWith("HTTP/1.1 200"));
}

TEST_F(OverloadTest, SlowAndSilentClientsBeyondEveryLimitExcludeNobody) {
  options.limits.max_connections = options.limits.min_overflow_count = 4;
  const std::string request = make_request("/read", "a", "body");
  auto sockets = send_copies(20, request.substr(0, request.size() - 1));
  for (const char* path : {"/probe", "/remove", "/write", "/read"}) {
    for (int index = 0; index < 10; ++index) sockets.push_back(open_connection());
    expect_status(path, "bb", 200);
  }
}

TEST_F(OverloadTest, WriteKeepsItsWindowAfterItsConnectionIsReset) {
  options.limits.window_bytes = 1;
  options.limits.write_queue_timeout = 200ms;
  tcp::socket socket = send_text(make_request("/write", "a", "hold"));
  ASSERT_TRUE(wait_until([&] { return held_count == 1; }));
  socket.set_option(tcp::socket::linger(true, 0));
  socket.close();
  expect_status("/write", "a", 429);
  release_writes();
  expect_status("/write", "a", 200);
}

TEST_F(OverloadTest, ReadIsRefusedWithinItsOwnTimeout) {
  allows_reads = false;
  options.limits.read_queue_timeout = 1h;
  read_timeout = 20ms;
  const tcp::socket socket = send_text(make_request("/read", "a"));
  EXPECT_TRUE(wait_until([&] { return shed_count == 1; }));
}

TEST_F(OverloadTest, ReadThatLosesTheLastCapacityIsRefusedWithinItsOwnTimeout) {
  options.limits.read_queue_timeout = 1h;
  read_timeout = 20ms;
  std::string request = make_request("/read", "a", "saturate");
  request.pop_back();
  std::vector<tcp::socket> sockets = send_copies(2, request);
  // The loop receives both before it starts either.
  loops[0].run_and_wait([&] {
    for (tcp::socket& socket : sockets) boost::asio::write(socket, boost::asio::buffer("e", 1));
    std::this_thread::sleep_for(100ms);
  });
  EXPECT_TRUE(wait_until([&] { return shed_count == 1; }));
}

TEST_F(OverloadTest, TimeoutOfAReadIncludesItsWaitInTheSocket) {
  read_timeout = 4s;
  EXPECT_LT(measure_refusal_after_busy_loop(1100ms), read_timeout);
}

// A documented limit: a refusal takes CPU time too.
TEST_F(OverloadTest, LoopThatIsBusyBeyondTheTimeoutRespondsLate) {
  read_timeout = 20ms;
  EXPECT_GT(measure_refusal_after_busy_loop(30ms), read_timeout);
}

}  // namespace
}  // namespace kestrel::http

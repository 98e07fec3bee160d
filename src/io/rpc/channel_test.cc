#include "io/rpc/channel.h"

#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "io/rpc/server.h"
#include "support/loopback_host.h"
#include "support/status_assertions.h"
#include "support/wait_until.h"

namespace kestrel::rpc {
namespace {

using namespace std::chrono_literals;
using Bytes = google::protobuf::BytesValue;

constexpr Method<Bytes, Bytes> kEcho{"test.Echo"};
constexpr Method<Bytes, Bytes> kFail{"test.Fail"};
constexpr Method<Bytes, Bytes> kIgnore{"test.Ignore"};

Bytes make_bytes(const std::string& value) {
  Bytes bytes;
  bytes.set_value(value);
  return bytes;
}

class ChannelTest : public testing::Test {
 protected:
  Credentials issue_credentials(const Identity& issuer) {
    return make_credentials(authority.certificate_pem, issue_certificate(issuer, "a", {}).value())
        .value();
  }

  std::string start_server(const std::string& listen_address) {
    server = std::make_unique<Server>(std::vector{&first_loop, &second_loop}, credentials);
    server->add_handler(kEcho, [](Bytes request, auto respond) { respond(std::move(request)); });
    server->add_handler(kFail, [](Bytes, auto respond) { respond(absl::NotFoundError("id=7")); });
    server->add_handler(kIgnore, [](Bytes, auto) {});
    return fmt::format("{}:{}", get_loopback_host(), server->listen(listen_address).value());
  }

  static Status call_method(Channel& target, const Method<Bytes, Bytes>& method,
                            Clock::duration timeout = 20s) {
    return target.call_and_wait(method, {}, make_deadline(timeout)).status();
  }

  EventLoop first_loop;
  EventLoop second_loop;
  EventLoop client_loop;
  Identity authority = create_certificate_authority("ca").value();
  Credentials credentials = issue_credentials(authority);
  std::unique_ptr<Server> server;
  std::string address = start_server(get_loopback_host() + ":0");
  Channel channel{client_loop, credentials, address};
};

TEST_F(ChannelTest, MatchesConcurrentResponsesToTheirCalls) {
  constexpr int kCallCount = 200;
  std::latch finished(kCallCount);
  for (int index = 0; index < kCallCount; ++index) {
    const std::string expected(index * 1000, static_cast<char>(index));
    channel.call(kEcho, make_bytes(expected), make_deadline(60s), [&, expected](auto response) {
      EXPECT_TRUE(response.ok() && response->value() == expected) << response.status();
      finished.count_down();
    });
  }
  finished.wait();
  client_loop.run_and_wait([] {});
}

TEST_F(ChannelTest, ReturnsHandlerError) {
  EXPECT_EQ(call_method(channel, kFail), absl::NotFoundError("id=7"));
}

TEST_F(ChannelTest, RejectsUnknownMethod) {
  EXPECT_EQ(call_method(channel, Method<Bytes, Bytes>{"other"}).code(), StatusCode::kUnimplemented);
}

TEST_F(ChannelTest, TimeoutLeavesChannelUsable) {
  EXPECT_EQ(call_method(channel, kIgnore, 30ms).code(), StatusCode::kDeadlineExceeded);
  EXPECT_OK(call_method(channel, kEcho));
}

TEST_F(ChannelTest, RejectsOversizedRequest) {
  const Bytes request = make_bytes(std::string(kMaxMessageBytes, 'x'));
  EXPECT_EQ(channel.call_and_wait(kEcho, request, make_deadline(20s)).status().code(),
            StatusCode::kInvalidArgument);
}

TEST_F(ChannelTest, ReconnectsAfterServerRestart) {
  ASSERT_OK(call_method(channel, kEcho));
  server.reset();
  EXPECT_EQ(call_method(channel, kEcho).code(), StatusCode::kUnavailable);
  start_server(address);
  EXPECT_OK(call_method(channel, kEcho));
}

TEST_F(ChannelTest, ServerRejectsClientOfAnotherCluster) {
  const Identity other_authority = create_certificate_authority("ca").value();
  Channel other_channel(client_loop, issue_credentials(other_authority), address);
  EXPECT_EQ(call_method(other_channel, kEcho).code(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace kestrel::rpc

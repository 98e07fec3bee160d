#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "io/rpc/channel.h"
#include "io/rpc/server.h"
#include "support/loopback_host.h"
#include "support/status_assertions.h"
#include "support/test_credentials.h"

namespace kestrel::rpc {
namespace {

using namespace std::chrono_literals;
using boost::asio::ip::tcp;
using google::protobuf::BytesValue;
using google::protobuf::UInt64Value;

constexpr Method<UInt64Value, BytesValue> kGetBytes{"test.GetBytes"};

// Copies at most 100 KB/s, until `source` ends.
void forward_bytes(int source, int target) {
  std::array<char, 1000> buffer{};
  for (ssize_t size = 0; (size = ::recv(source, buffer.data(), buffer.size(), 0)) > 0;) {
    if (::send(target, buffer.data(), size, MSG_NOSIGNAL) != size) break;
    std::this_thread::sleep_for(10ms);
  }
  ::shutdown(target, SHUT_RDWR);
}

TEST(SlowLinkTest, ResponseThatKeepsArrivingOutlastsTheDeadline) {
  EventLoop loop;
  const Credentials credentials = make_test_credentials();
  Server server({&loop}, credentials);
  server.add_handler(kGetBytes, [](const UInt64Value& size, const auto& respond) {
    BytesValue response;
    response.mutable_value()->resize(size.value());
    respond(std::move(response));
  });
  const std::string host = get_loopback_host();
  const std::uint16_t port = server.listen(host + ":0").value();
  const auto address = boost::asio::ip::make_address(host);
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, {address, 0});
  const std::uint16_t proxy_port = acceptor.local_endpoint().port();
  const std::jthread proxy([&] {
    tcp::socket client = acceptor.accept();
    tcp::socket upstream(context);
    upstream.connect({address, port});
    const std::jthread responses(forward_bytes, upstream.native_handle(), client.native_handle());
    forward_bytes(client.native_handle(), upstream.native_handle());
  });

  Channel channel(loop, credentials, fmt::format("{}:{}", host, proxy_port));
  ASSERT_OK(channel.call_and_wait(kGetBytes, {}, make_deadline(60s)));
  UInt64Value size;
  size.set_value(400'000);
  EXPECT_OK(wait_for_result<BytesValue>(
      [&](auto done) { channel.call(kGetBytes, size, make_deadline(3s), done, 60s); }));
}

}  // namespace
}  // namespace kestrel::rpc

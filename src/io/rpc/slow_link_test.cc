#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>

#include "io/rpc/channel.h"
#include "io/rpc/server.h"
#include "support/loopback_host.h"
#include "support/slow_proxy.h"
#include "support/status_assertions.h"
#include "support/test_credentials.h"

namespace kestrel::rpc {
namespace {

using namespace std::chrono_literals;
using google::protobuf::BytesValue;
using google::protobuf::UInt64Value;

constexpr Method<UInt64Value, BytesValue> kGetBytes{"test.GetBytes"};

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
  const SlowProxy proxy(host, port);
  Channel channel(loop, credentials, proxy.get_address());
  ASSERT_OK(channel.call_and_wait(kGetBytes, {}, make_deadline(60s)));
  UInt64Value size;
  size.set_value(400'000);
  EXPECT_OK(wait_for_result<BytesValue>(
      [&](auto done) { channel.call(kGetBytes, size, make_deadline(3s), done, 60s); }));
}

}  // namespace
}  // namespace kestrel::rpc

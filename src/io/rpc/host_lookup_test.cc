// This program's getaddrinfo answers for names that end in ".test", and sends no query for them.
#include <dlfcn.h>
#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <condition_variable>
#include <deque>
#include <future>

#include "io/rpc/channel.h"
#include "io/rpc/host_lookup.h"
#include "io/rpc/server.h"
#include "support/status_assertions.h"
#include "support/test_credentials.h"
#include "support/wait_until.h"

namespace kestrel::rpc {
namespace {

using namespace std::chrono_literals;
using Text = google::protobuf::StringValue;

constexpr Method<Text, Text> kGetAddress{"test.GetAddress"};

struct DnsRecord {
  std::string address = "127.0.0.1";
  int error = 0;
  bool is_blocked = false;
  std::string second_address = {};
};

class FakeDns {
 public:
  void set_record(const std::string& host, DnsRecord record) {
    const std::lock_guard lock(mutex_);
    records_[host] = std::move(record);
    condition_.notify_all();
  }

  DnsRecord find_record(const std::string& host) {
    std::unique_lock lock(mutex_);
    ++lookup_counts_[host];
    condition_.wait(lock, [&] { return !records_[host].is_blocked; });
    return records_[host];
  }

  int count_lookups(const std::string& host) {
    const std::lock_guard lock(mutex_);
    return lookup_counts_[host];
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::map<std::string, DnsRecord> records_;
  std::map<std::string, int> lookup_counts_;
};

FakeDns& get_dns() {
  static auto* const dns = new FakeDns();
  return *dns;
}

// On 127.0.0.2. The kernel drops further connection attempts once a listener's backlog is full.
class SilentListener {
 public:
  explicit SilentListener(std::uint16_t port)
      : acceptor_(context_, {boost::asio::ip::make_address("127.0.0.2"), port}) {
    acceptor_.listen(0);
    waiting_client_.connect(acceptor_.local_endpoint());
  }

 private:
  boost::asio::io_context context_;
  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::ip::tcp::socket waiting_client_{context_};
};

// The result is the value of the response, or the message of the error.
std::future<std::string> start_call(Channel& channel, const std::string& value = "") {
  Text request;
  request.set_value(value);
  const auto promise = std::make_shared<std::promise<std::string>>();
  channel.call(kGetAddress, request, make_deadline(60s), [promise](const Result<Text>& response) {
    promise->set_value(response.ok() ? response->value() : get_message(response.status()));
  });
  return promise->get_future();
}

class HostLookupTest : public testing::Test {
 protected:
  ~HostLookupTest() override { get_dns().set_record(host, {}); }

  // The cache lasts as long as the process, so each test needs new names.
  static std::string make_host_name() {
    static int host_count = 0;
    return fmt::format("host-{}.test", ++host_count);
  }

  Result<std::uint16_t> start_server(const std::string& listen_host, std::uint16_t listen_port) {
    Server& server = servers.emplace_back(std::vector{&loop}, credentials);
    server.add_handler(kGetAddress, [listen_host](Text text, auto respond) {
      text.set_value(listen_host);
      respond(std::move(text));
    });
    return server.listen(fmt::format("{}:{}", listen_host, listen_port));
  }

  // Uses a new connection.
  Result<Text> call_host(const std::string& name, Clock::duration timeout = 60s) {
    return Channel(loop, credentials, fmt::format("{}:{}", name, port))
        .call_and_wait(kGetAddress, {}, make_deadline(timeout));
  }

  EventLoop loop;
  Credentials credentials = make_test_credentials();
  std::deque<Server> servers;
  std::uint16_t port = start_server("127.0.0.1", 0).value();
  std::string host = make_host_name();
};

TEST_F(HostLookupTest, LookupMayTakeLongerThanTheSetupTimeout) {
  get_dns().set_record(host, {.is_blocked = true});
  auto response = std::async(std::launch::async, [&] { return call_host(host); });
  EXPECT_EQ(response.wait_for(3s), std::future_status::timeout);
  get_dns().set_record(host, {});
  EXPECT_OK(response.get());
}

TEST_F(HostLookupTest, BlockedLookupIsSharedAndDelaysNoOtherHost) {
  get_dns().set_record(host, {.is_blocked = true});
  for (int attempt = 0; attempt < 5; ++attempt) {
    EXPECT_EQ(call_host(host, 5ms).status().code(), StatusCode::kDeadlineExceeded);
  }
  ASSERT_TRUE(wait_until([&] { return get_dns().count_lookups(host) > 0; }));
  EXPECT_OK(call_host("127.0.0.1"));
  EXPECT_OK(call_host(make_host_name()));
  EXPECT_EQ(get_dns().count_lookups(host), 1);
}

TEST_F(HostLookupTest, KnownAddressIsUsedWhileLookupsFailOrBlock) {
  ASSERT_OK(call_host(host));
  for (const DnsRecord& record : {DnsRecord{.error = EAI_AGAIN}, DnsRecord{.is_blocked = true}}) {
    const int lookup_count = get_dns().count_lookups(host);
    get_dns().set_record(host, record);
    ASSERT_TRUE(wait_until([&] {
      EXPECT_OK(call_host(host));
      return get_dns().count_lookups(host) > lookup_count;
    }));
  }
  EXPECT_OK(call_host(host));
}

TEST_F(HostLookupTest, FailedLookupNamesTheHostAndIsRepeated) {
  get_dns().set_record(host, {.error = EAI_NONAME});
  EXPECT_THAT(get_message(call_host(host).status()),
              testing::HasSubstr("cannot resolve host=" + host));
  get_dns().set_record(host, {});
  EXPECT_TRUE(wait_until([&] { return call_host(host).ok(); }));
}

TEST_F(HostLookupTest, ConnectionToOutdatedAddressIsReplaced) {
  ASSERT_OK(start_server("127.0.0.2", port));
  ASSERT_OK(call_host(host));
  get_dns().set_record(host, {.is_blocked = true});
  ASSERT_TRUE(
      wait_until([&] { return call_host(host).ok() && get_dns().count_lookups(host) > 1; }));
  Channel channel(loop, credentials, fmt::format("{}:{}", host, port));
  const auto get_server_address = [&] {
    return channel.call_and_wait(kGetAddress, {}, make_deadline(60s)).value_or(Text()).value();
  };
  EXPECT_EQ(get_server_address(), "127.0.0.1");
  get_dns().set_record(host, {.address = "127.0.0.2"});
  EXPECT_TRUE(wait_until([&] { return get_server_address() == "127.0.0.2"; }));
}

TEST_F(HostLookupTest, OpenConnectionFollowsAChangedAddress) {
  ASSERT_OK(start_server("127.0.0.2", port));
  Channel channel(loop, credentials, fmt::format("{}:{}", host, port));
  const auto get_server_address = [&] {
    return channel.call_and_wait(kGetAddress, {}, make_deadline(60s)).value_or(Text()).value();
  };
  EXPECT_EQ(get_server_address(), "127.0.0.1");
  get_dns().set_record(host, {.address = "127.0.0.2"});
  EXPECT_TRUE(wait_until([&] { return get_server_address() == "127.0.0.2"; }));
}

TEST_F(HostLookupTest, ConnectionIsKeptUntilItsReplacementIsEstablished) {
  Channel channel(loop, credentials, fmt::format("{}:{}", host, port));
  ASSERT_EQ(start_call(channel).get(), "127.0.0.1");
  get_dns().set_record(host, {.address = "127.0.0.2"});
  const int lookup_count = get_dns().count_lookups(host);
  ASSERT_TRUE(wait_until([&] {
    EXPECT_EQ(start_call(channel).get(), "127.0.0.1");
    return HasFailure() || get_dns().count_lookups(host) > lookup_count + 1;
  }));
  ASSERT_OK(start_server("127.0.0.2", port));
  EXPECT_TRUE(wait_until([&] { return start_call(channel).get() == "127.0.0.2"; }));
}

TEST_F(HostLookupTest, FailureNamesTheResolvedAddress) {
  get_dns().set_record(host, {.address = "127.0.1.1"});
  EXPECT_THAT(get_message(call_host(host).status()), testing::HasSubstr("(ip=127.0.1.1)"));
}

TEST_F(HostLookupTest, ServerListensOnEveryAddress) {
  get_dns().set_record(host, {.address = "127.0.0.2", .second_address = "127.0.0.3"});
  ASSERT_OK(start_server(host, port));
  for (const char* ip_address : {"127.0.0.2", "127.0.0.3"})
    EXPECT_EQ(call_host(ip_address).value_or(Text()).value(), host);
}

TEST_F(HostLookupTest, ServerSkipsDuplicateAndForeignAddressesButNotOccupiedOnes) {
  for (const char* first_address : {"127.0.0.2", "192.0.2.1", "fe80::1"}) {
    get_dns().set_record(host, {.address = first_address, .second_address = "127.0.0.2"});
    EXPECT_OK(start_server(host, 0)) << first_address;
  }
  get_dns().set_record(host, {.address = "127.0.0.2", .second_address = "127.0.0.1"});
  EXPECT_THAT(get_message(start_server(host, port).status()), testing::HasSubstr("ip=127.0.0.1"));
  get_dns().set_record(host, {.address = "192.0.2.1"});
  EXPECT_THAT(get_message(start_server(host, 0).status()), testing::HasSubstr("ip=192.0.2.1"));
}

TEST_F(HostLookupTest, CallsInFlightOutlastAChangedAddressUntilItIsSilent) {
  std::vector<std::function<void()>> deferred_replies;  // Used on the loop's thread.
  Server old_server({&loop}, credentials);
  old_server.add_handler(kGetAddress, [&](Text text, auto respond) {
    if (text.value().empty()) return respond(std::move(text));
    get_dns().set_record(host, {});
    deferred_replies.emplace_back([text, respond]() mutable { respond(text); });
  });
  ASSERT_OK(old_server.listen(fmt::format("127.0.0.2:{}", port)));
  get_dns().set_record(host, {.address = "127.0.0.2"});
  Channel channel(loop, credentials, fmt::format("{}:{}", host, port));
  auto answered_call = start_call(channel, "answered");
  auto unanswered_call = start_call(channel, "unanswered");
  ASSERT_TRUE(wait_until([&] { return start_call(channel).get() == "127.0.0.1"; }));
  loop.run_and_wait([&] { deferred_replies.at(0)(); });
  EXPECT_EQ(answered_call.get(), "answered");
  EXPECT_THAT(unanswered_call.get(), testing::HasSubstr("the host's IP address has changed"));
  EXPECT_EQ(start_call(channel).get(), "127.0.0.1");
}

TEST_F(HostLookupTest, CallerCanFailTheCallsAtAnOldAddress) {
  std::vector<std::function<void()>> deferred_replies;  // Used on the loop's thread.
  Server old_server({&loop}, credentials);
  old_server.add_handler(kGetAddress, [&](Text text, auto respond) {
    if (text.value().empty()) return respond(std::move(text));
    deferred_replies.emplace_back([text, respond]() mutable { respond(text); });
  });
  ASSERT_OK(old_server.listen(fmt::format("127.0.0.2:{}", port)));
  get_dns().set_record(host, {.address = "127.0.0.2"});
  Channel channel(loop, credentials, fmt::format("{}:{}", host, port));
  auto call = start_call(channel, "unanswered");
  ASSERT_EQ(start_call(channel).get(), "");
  loop.run_and_wait([&] { channel.fail_draining_calls(); });
  EXPECT_EQ(call.wait_for(0s), std::future_status::timeout);
  get_dns().set_record(host, {});
  ASSERT_TRUE(wait_until([&] { return start_call(channel).get() == "127.0.0.1"; }));
  loop.run_and_wait([&] { channel.fail_draining_calls(); });
  ASSERT_EQ(call.wait_for(0s), std::future_status::ready);
  EXPECT_THAT(call.get(), testing::HasSubstr("the host's IP address has changed"));
}

TEST_F(HostLookupTest, UnsentCallMovesToAChangedAddress) {
  const SilentListener listener(port);
  get_dns().set_record(host, {.address = "127.0.0.2"});
  resolve_majority({host + ":1"});
  get_dns().set_record(host, {.is_blocked = true});
  ASSERT_TRUE(wait_until([&] {
    resolve_majority({host + ":1"});
    return get_dns().count_lookups(host) > 1;
  }));
  Channel channel(loop, credentials, fmt::format("{}:{}", host, port));
  auto call = start_call(channel);
  loop.run_and_wait([] {});  // The connection has taken the cached address.
  get_dns().set_record(host, {});
  EXPECT_EQ(call.get(), "127.0.0.1");
}

TEST_F(HostLookupTest, SecondAddressIsUsedIfTheFirstIsSilent) {
  const SilentListener listener(port);
  get_dns().set_record(host, {.address = "127.0.0.2", .second_address = "127.0.0.1"});
  EXPECT_EQ(call_host(host).value_or(Text()).value(), "127.0.0.1");
}

TEST_F(HostLookupTest, SecondAddressIsUsedIfTheFirstIsAnotherNode) {
  const Identity authority = create_certificate_authority("test-ca").value();
  for (const char* name : {"127.0.0.2", "127.0.0.3"}) {
    const Identity identity = issue_certificate(authority, name, {}, "hot").value();
    credentials =
        make_credentials(authority.certificate_pem, identity, {.checks_server_name = true}).value();
    ASSERT_OK(start_server(name, port));
  }
  get_dns().set_record(host, {.address = "127.0.0.2", .second_address = "127.0.0.3"});
  const auto call_node = [&] {
    return Channel(loop, credentials, fmt::format("{}:{}", host, port), "127.0.0.3")
        .call_and_wait(kGetAddress, {}, make_deadline(60s));
  };
  EXPECT_THAT(get_message(call_node().status()), testing::HasSubstr("the peer is node 127.0.0.2"));
  for (int call_count = 0; call_count < 2; ++call_count)
    EXPECT_EQ(call_node().value_or(Text()).value(), "127.0.0.3");
}

TEST_F(HostLookupTest, SecondAddressIsUsedIfTheFirstStallsItsHandshake) {
  boost::asio::io_context context;
  const boost::asio::ip::tcp::acceptor listener(context,
                                                {boost::asio::ip::make_address("127.0.0.2"), port});
  get_dns().set_record(host, {.address = "127.0.0.2", .second_address = "127.0.0.1"});
  EXPECT_FALSE(call_host(host, 1s).ok());
  EXPECT_TRUE(wait_until([&] { return call_host(host, 1s).ok(); }));
}

TEST_F(HostLookupTest, OpenConnectionLeavesAnAddressThatStopsResponding) {
  EventLoop hung_loop;
  Server hung_server({&hung_loop}, credentials);
  std::promise<void> resumption;
  hung_server.add_handler(kGetAddress,
                          [future = resumption.get_future().share()](Text text, auto respond) {
                            future.wait();
                            respond(std::move(text));
                          });
  ASSERT_OK(hung_server.listen(fmt::format("127.0.0.2:{}", port)));
  get_dns().set_record(host, {.address = "127.0.0.2", .second_address = "127.0.0.1"});
  Channel channel(loop, credentials, fmt::format("{}:{}", host, port));
  EXPECT_TRUE(wait_until(
      [&] { return channel.call_and_wait(kGetAddress, {}, make_deadline(200ms)).ok(); }));
  resumption.set_value();
}

TEST_F(HostLookupTest, ResolveMajorityWaitsOnlyWhileALookupIsNeeded) {
  const std::string unknown_host = make_host_name();
  get_dns().set_record(unknown_host, {.error = EAI_NONAME});
  get_dns().set_record(host, {.is_blocked = true});
  resolve_majority({host + ":1", "127.0.0.1:1", make_host_name() + ":1"});
  resolve_majority({unknown_host + ":1"});
  auto result = std::async(std::launch::async, [&] {
    resolve_majority({host + ":1", "127.0.0.1:1", unknown_host + ":1"});
  });
  EXPECT_EQ(result.wait_for(50ms), std::future_status::timeout);
  get_dns().set_record(host, {});
  result.get();
}

TEST_F(HostLookupTest, ListenWaitsForNameServerButRejectsUnknownName) {
  get_dns().set_record(host, {.error = EAI_AGAIN});
  auto result = std::async(std::launch::async, [&] { return start_server(host, 0); });
  EXPECT_TRUE(wait_until([&] { return get_dns().count_lookups(host) > 1; }));
  get_dns().set_record(host, {});
  EXPECT_OK(result.get());
  get_dns().set_record(host, {.error = EAI_NONAME});
  EXPECT_EQ(start_server(host, 0).status().code(), StatusCode::kNotFound);
}

}  // namespace
}  // namespace kestrel::rpc

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** result) {
  const auto next = reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host == nullptr || !std::string_view(host).ends_with(".test")) {
    return next(host, service, hints, result);
  }
  const auto record = kestrel::rpc::get_dns().find_record(host);
  if (record.error != 0) return record.error;
  const int error = next(record.address.c_str(), service, hints, result);
  if (error != 0 || record.second_address.empty()) return error;
  return next(record.second_address.c_str(), service, hints, &(*result)->ai_next);
}

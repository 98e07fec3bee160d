// This program's getaddrinfo resolves names that end in ".test" to two loopback addresses.
#include "cluster/log_client/replica_set.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <deque>

#include "io/rpc/server.h"
#include "support/loopback_host.h"
#include "support/test_credentials.h"
#include "support/wait_until.h"

namespace kestrel::log_client {
namespace {

using namespace std::chrono_literals;

// No other process uses it, so a port that is free on `get_loopback_host()` is free here too.
std::string get_second_host() {
  const int pid = ::getpid();
  return fmt::format("127.{}.{}.{}", 128 + (pid >> 16), pid >> 8 & 255, pid & 255);
}

class ReplicaSetTest : public testing::Test {
 protected:
  // The replica's member list gives `address` to "log-0".
  std::uint16_t start_replica(const std::string& name, const std::string& host,
                              std::uint16_t port) {
    rpc::Server& server = servers.emplace_back(std::vector{&loop}, credentials);
    server.add_handler(log_methods::kDescribe, [this, name](const auto&, auto respond) {
      pb::ReplicaDescription description;
      description.set_name(name);
      description.set_is_leader(true);
      pb::LogMember& member = *description.add_members();
      member.set_name("log-0");
      member.set_address(address);
      respond(description);
    });
    return server.listen(fmt::format("{}:{}", host, port)).value();
  }

  void set_address(std::string new_address) {
    loop.run_and_wait([&] { address = std::move(new_address); });
  }

  static std::string get_leader_name(ReplicaSet& replicas) {
    return replicas.call_leader_and_wait(log_methods::kDescribe, {}, make_deadline(60s))
        .value_or(pb::ReplicaDescription())
        .name();
  }

  const rpc::Credentials credentials = make_test_credentials();
  std::string address;
  rpc::EventLoop loop;
  std::deque<rpc::Server> servers;
};

TEST_F(ReplicaSetTest, SecondAddressIsUsedIfTheFirstIsAnotherReplica) {
  const std::uint16_t port = start_replica("log-1", get_loopback_host(), 0);
  start_replica("log-0", get_second_host(), port);
  set_address(fmt::format("log-0.test:{}", port));
  ReplicaSet replicas(credentials, {address}, nullptr);
  EXPECT_TRUE(wait_until([&] { return get_leader_name(replicas) == "log-0"; }));
}

// The member list may be outdated.
TEST_F(ReplicaSetTest, OnlyAddressIsUsedEvenIfItIsAnotherReplica) {
  const std::uint16_t port = start_replica("log-1", get_loopback_host(), 0);
  set_address(fmt::format("{}:{}", get_loopback_host(), port));
  ReplicaSet replicas(credentials, {address}, nullptr);
  EXPECT_EQ(get_leader_name(replicas), "log-1");
}

}  // namespace
}  // namespace kestrel::log_client

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** result) {
  const auto next = reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host == nullptr || !std::string_view(host).ends_with(".test")) {
    return next(host, service, hints, result);
  }
  const int error = next(kestrel::get_loopback_host().c_str(), service, hints, result);
  if (error != 0) return error;
  return next(kestrel::log_client::get_second_host().c_str(), service, hints, &(*result)->ai_next);
}

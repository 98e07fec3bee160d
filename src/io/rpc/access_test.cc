#include <gmock/gmock.h>
#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>

#include <deque>

#include "io/rpc/channel.h"
#include "io/rpc/server.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace kestrel::rpc {
namespace {

using testing::HasSubstr;
using Text = google::protobuf::StringValue;

constexpr Method<Text, Text> kGetCaller{"test.GetCaller"};

class AccessTest : public testing::Test {
 protected:
  struct Node {
    Credentials credentials;
    std::uint64_t serial;
  };

  AccessTest() { address = start_server(server_node); }

  Node create_node(const std::string& name, const std::string& role) const {
    const Identity identity = issue_certificate(authority, name, {}, role).value();
    const AccessPolicy policy{
        .default_roles = {{"old", "client"}},
        .may_call = [](std::string_view peer_role, auto) { return peer_role == "client"; },
        .may_serve = [](std::string_view peer_role, auto) { return peer_role == "server"; }};
    return {make_credentials(authority.certificate_pem, identity, policy).value(),
            parse_principal(identity.certificate_pem)->serial};
  }

  std::string start_server(const Node& node) {
    Server& server = servers.emplace_back(std::vector{&loop}, node.credentials);
    server.add_interceptor(kGetCaller, [](const Principal& caller, Text& request) {
      request.set_value(caller.name + " " + caller.role);
      return Status();
    });
    server.add_handler(kGetCaller, [this](Text request, auto respond) {
      ++handled_count;
      respond(std::move(request));
    });
    return fmt::format("127.0.0.1:{}", server.listen("127.0.0.1:0").value());
  }

  static Result<Text> call_server(Channel& channel) {
    return channel.call_and_wait(kGetCaller, {}, make_deadline(std::chrono::seconds(60)));
  }

  Result<Text> call_server(const Node& node) {
    Channel channel(loop, node.credentials, address);
    return call_server(channel);
  }

  EventLoop loop;
  Identity authority = create_certificate_authority("ca").value();
  Node server_node = create_node("s", "server");
  Node client_node = create_node("c", "client");
  std::atomic<int> handled_count = 0;
  std::deque<Server> servers;
  std::string address;
};

TEST_F(AccessTest, CallerHasItsCertificatesRoleOrElseTheDefaultOfItsName) {
  EXPECT_EQ(call_server(client_node).value().value(), "c client");
  EXPECT_EQ(call_server(create_node("old", "")).value().value(), "old client");
  EXPECT_EQ(call_server(create_node("old", "other")).status().code(),
            StatusCode::kPermissionDenied);
  EXPECT_EQ(call_server(create_node("new", "")).status().code(), StatusCode::kPermissionDenied);
  EXPECT_EQ(handled_count, 2);
}

TEST_F(AccessTest, ClientSendsNothingToServerWithAnotherRole) {
  address = start_server(create_node("other", "client"));
  EXPECT_THAT(get_message(call_server(client_node).status()), HasSubstr("other with role=client"));
  EXPECT_EQ(handled_count, 0);
}

TEST_F(AccessTest, ServerRefusesRevokedCertificateButNotAnotherOfTheSameName) {
  Channel channel(loop, client_node.credentials, address);
  ASSERT_OK(call_server(channel));
  ASSERT_OK(server_node.credentials->revocations.add_serials({{client_node.serial}}));
  EXPECT_EQ(call_server(channel).status().code(), StatusCode::kUnauthenticated);
  EXPECT_EQ(call_server(client_node).status().code(), StatusCode::kUnauthenticated);
  EXPECT_OK(call_server(create_node("c", "client")));
  EXPECT_EQ(handled_count, 2);
}

TEST_F(AccessTest, ClientSendsNothingToRevokedServer) {
  Channel channel(loop, client_node.credentials, address);
  ASSERT_OK(call_server(channel));
  ASSERT_OK(client_node.credentials->revocations.add_serials({{server_node.serial}}));
  EXPECT_THAT(get_message(call_server(channel).status()), HasSubstr("node s is revoked"));
  EXPECT_THAT(get_message(call_server(client_node).status()), HasSubstr("node s is revoked"));
  EXPECT_EQ(handled_count, 1);
}

TEST(RevocationListTest, RefusesSerialAtOnceAndStoresItWhenPossible) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "revoked";
  const std::vector<std::uint64_t> serials = {7, UINT64_MAX};
  RevocationList list;
  ASSERT_OK(list.open_directory(path));
  ASSERT_OK(write_file_atomically(path, "not a directory"));
  EXPECT_FALSE(list.add_serials(serials).ok());
  EXPECT_TRUE(list.contains(7));
  std::filesystem::remove(path);
  ASSERT_OK(list.add_serials(serials));

  RevocationList reopened_list;
  ASSERT_OK(reopened_list.open_directory(path));
  EXPECT_EQ(reopened_list.get_size(), 2);
  EXPECT_TRUE(reopened_list.contains(UINT64_MAX));
}

}  // namespace
}  // namespace kestrel::rpc

// One log replica with provisioned certificates, and clients with the certificates of other roles.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/ssl/context.hpp>

#include "cluster/config/access_policy.h"
#include "cluster/config/provisioning.h"
#include "cluster/manifest/update.h"
#include "cluster/proto/log_methods.h"
#include "io/rpc/channel.h"
#include "roles/log/replica/methods.h"
#include "support/log_cluster.h"
#include "support/status_assertions.h"
#include "support/wait_until.h"

namespace kestrel::log {
namespace {

class AccessGuardTest : public testing::Test {
 protected:
  AccessGuardTest() {
    config::ConfigChange change{.setting_assignments = {"log.min_free_mb=0"}};
    for (const std::string_view role : config::kRoleNames) {
      const int index = static_cast<int>(change.nodes.size());
      // Only the log replica listens.
      change.nodes.push_back({fmt::format("{}-0", role), config::parse_role(role).value(),
                              index == 0 ? address : fmt::format("127.0.0.1:{}", index)});
    }
    cluster = config::create_cluster(directory.get_path(), change).value();
    EXPECT_OK(config::bootstrap_cluster(cluster));
    start_log();
    operator_client.emplace(config::open_cluster_context(config_path).value());
    EXPECT_OK(operator_client->append(make_first_manifest_write(), {.deadline = get_deadline()}));
  }

  static Deadline get_deadline() { return LogCluster::get_deadline(); }

  config::NodeContext open_context(const std::string& name) const {
    return config::open_node_context(config_path, name).value();
  }

  void start_log() {
    log_node.reset();
    log_node = LogNode::start(open_context("log-0")).value();
  }

  // As release 0.1.0 issued them.
  rpc::Credentials issue_credentials_without_role(const std::string& name) const {
    const rpc::Identity authority = cluster.read_identity("ca").value();
    return rpc::make_credentials(authority.certificate_pem,
                                 rpc::issue_certificate(authority, name, {}).value())
        .value();
  }

  template <typename M>
  Status call_log(const rpc::Credentials& credentials, const M& method,
                  const typename M::Request& request = {}) {
    return rpc::Channel(loop, credentials, address)
        .call_and_wait(method, request, get_deadline())
        .status();
  }

  // The roles whose calls reach the method's handler.
  template <typename M>
  std::string list_permitted_roles(const M& method, const typename M::Request& request = {}) {
    std::vector<std::string_view> roles;
    for (const std::string_view role : config::kRoleNames) {
      const std::string name = fmt::format("{}-0", role);
      const Status status = call_log(open_context(name).credentials, method, request);
      EXPECT_EQ(call_log(issue_credentials_without_role(name), method, request).code(),
                status.code());
      if (!absl::IsPermissionDenied(status)) roles.push_back(role);
    }
    return fmt::to_string(fmt::join(roles, " "));
  }

  void revoke_certificate(const std::string& name) {
    const rpc::Principal node =
        rpc::parse_principal(cluster.read_identity(name)->certificate_pem).value();
    const auto add_revocation = [&](pb::ManifestUpdate& update) {
      update.mutable_manifest()->add_revoked_certificates()->set_serial(node.serial);
      return Status();
    };
    ASSERT_OK(operator_client->update_manifest(add_revocation, get_deadline()));
  }

  replica::ReplicaCluster reservations;  // Provides a port; never started.
  const std::string address = reservations.get_address(0);
  TemporaryDirectory directory;
  const Path config_path = directory.get_path() / config::kConfigFileName;
  config::ClusterConfig cluster;
  std::unique_ptr<LogNode> log_node;
  std::optional<log_client::LogClient> operator_client;
  rpc::EventLoop loop;
};

TEST_F(AccessGuardTest, EachMethodAdmitsOnlyItsRoles) {
  EXPECT_EQ(list_permitted_roles(log_methods::kConfirm), "log hot cold gateway controller builder");
  EXPECT_EQ(list_permitted_roles(log_methods::kGetStatus), "gateway controller");
  EXPECT_EQ(list_permitted_roles(log_methods::kAddMember), "");
  EXPECT_EQ(list_permitted_roles(log_methods::kRemoveMember), "");
  EXPECT_EQ(list_permitted_roles(log_methods::kForceRecovery), "");
  pb::AppendRequest append;
  *append.mutable_write() = make_delete_write(1);
  EXPECT_EQ(list_permitted_roles(log_methods::kAppend, append), "gateway");
  replica::wire::FetchEntriesRequest fetch;
  fetch.set_cluster_id(cluster.cluster_id);
  fetch.set_first_index(1);
  fetch.set_last_index(1);
  EXPECT_EQ(list_permitted_roles(replica::kFetchEntriesMethod, fetch), "log");
}

TEST_F(AccessGuardTest, CertificateWithoutRoleNeedsAConfiguredNode) {
  const Status status = call_log(issue_credentials_without_role("hot-9"), log_methods::kConfirm);
  EXPECT_EQ(status.code(), StatusCode::kPermissionDenied);
  EXPECT_THAT(get_message(status), testing::HasSubstr("hot-9"));
  EXPECT_OK(call_log(issue_credentials_without_role("admin"), log_methods::kGetStatus));
}

TEST_F(AccessGuardTest, HeartbeatNeedsItsSendersNameAndRole) {
  pb::NodeStatus node;
  node.set_name("hot-0");
  node.set_role("hot");
  EXPECT_EQ(list_permitted_roles(log_methods::kHeartbeat, node), "hot");
  node.set_role("controller");
  EXPECT_EQ(list_permitted_roles(log_methods::kHeartbeat, node), "");
  node.set_name("hot-1");
  node.set_role("hot");
  EXPECT_EQ(list_permitted_roles(log_methods::kHeartbeat, node), "");
}

TEST_F(AccessGuardTest, RaftMessageNeedsALogCertificateOfItsSender) {
  replica::wire::DeliverRequest request;
  request.set_cluster_id(cluster.cluster_id);
  for (const std::string sender : {"log-0", "log-1", "hot-0"}) {
    request.mutable_message()->set_sender(sender);
    EXPECT_EQ(list_permitted_roles(replica::kDeliverMethod, request),
              sender == "log-0" ? "log" : "");
  }
}

TEST_F(AccessGuardTest, RevocationEndsOpenConnectionsAndPrecedesRecovery) {
  const rpc::Credentials credentials = open_context("gateway-0").credentials;
  rpc::Channel channel(loop, credentials, address);
  const auto call_describe = [&] {
    return channel.call_and_wait(log_methods::kDescribe, {}, get_deadline()).status();
  };
  ASSERT_OK(call_describe());
  revoke_certificate("gateway-0");
  EXPECT_TRUE(wait_until([&] { return absl::IsUnauthenticated(call_describe()); }));

  // Without its log, the replica never ends recovery.
  log_node.reset();
  std::filesystem::remove_all(open_context("log-0").node.data_directory / "replica");
  start_log();
  EXPECT_EQ(call_log(credentials, log_methods::kDescribe).code(), StatusCode::kUnauthenticated);
  EXPECT_OK(call_log(open_context("hot-0").credentials, log_methods::kDescribe));
}

// Processes of earlier releases, imitated by their handshake. Those before 0.3.0 offer no level.
class OlderReleaseTest : public AccessGuardTest {
 protected:
  OlderReleaseTest() { set_level(kPreviousFeatureLevel); }

  static rpc::Credentials omit_level(rpc::Credentials credentials) {
    SSL_CTX_set_alpn_protos(credentials->tls_context->native_handle(), nullptr, 0);
    SSL_CTX_set_alpn_select_cb(credentials->tls_context->native_handle(), nullptr, nullptr);
    return credentials;
  }

  static rpc::Credentials offer_level(rpc::Credentials credentials, std::uint32_t level) {
    const std::string protocols = fmt::format("\x09kestrel/{}", level);
    SSL_CTX_set_alpn_protos(credentials->tls_context->native_handle(),
                            reinterpret_cast<const unsigned char*>(protocols.data()),
                            protocols.size());
    return credentials;
  }

  void set_level(std::uint32_t level) {
    const auto edit = [level](pb::ManifestUpdate& update) {
      update.mutable_manifest()->set_feature_level(level);
      return Status();
    };
    ASSERT_TRUE(
        wait_until([&] { return operator_client->update_manifest(edit, get_deadline()).ok(); }));
  }

  pb::ClusterStatus send_heartbeat(std::uint32_t level) {
    pb::NodeStatus node;
    node.set_name("gateway-0");
    node.set_role("gateway");
    node.set_is_ready(true);
    node.set_feature_level(level);
    EXPECT_OK(gateway.call_and_wait(log_methods::kHeartbeat, node, get_deadline()));
    return operator_client->get_cluster_status(get_deadline()).value();
  }

  Status send_delete(const rpc::Credentials& credentials) {
    pb::AppendRequest request;
    *request.mutable_write() = make_delete_write(1);
    return call_log(credentials, log_methods::kAppend, request);
  }

  static void expect_refusal(const Status& status) {
    EXPECT_THAT(get_message(status), testing::HasSubstr("is refused, because its release"));
  }

  static void expect_refused_gateway(const pb::ClusterStatus& status) {
    EXPECT_EQ(std::ranges::count(status.nodes(), "gateway-0", &pb::NodeStatus::name), 0);
    ASSERT_EQ(status.refused_nodes_size(), 1);
    EXPECT_FALSE(status.refused_nodes(0).is_ready());
  }

  const rpc::Credentials gateway_credentials =
      offer_level(open_context("gateway-0").credentials, kPreviousFeatureLevel);
  const rpc::Credentials operator_credentials =
      offer_level(config::open_cluster_context(config_path)->credentials, kPreviousFeatureLevel);
  rpc::Channel gateway{loop, gateway_credentials, address};
};

TEST_F(OlderReleaseTest, ReleasesBeforeThePreviousOneAreRefusedBeforeTheLevelRises) {
  expect_refused_gateway(send_heartbeat(kPreviousFeatureLevel - 1));
  expect_refusal(send_delete(omit_level(config::open_cluster_context(config_path)->credentials)));
  for (const rpc::Credentials& credentials :
       {omit_level(open_context("gateway-0").credentials),
        offer_level(open_context("gateway-0").credentials, kPreviousFeatureLevel - 1)}) {
    expect_refusal(send_delete(credentials));
    expect_refusal(call_log(credentials, log_methods::kConfirm));
    expect_refusal(call_log(credentials, log_methods::kGetManifest));
    expect_refusal(call_log(credentials, log_methods::kGetStatus));
    expect_refusal(call_log(credentials, log_methods::kReadRecords));
    expect_refusal(call_log(credentials, log_methods::kGetStatePage));
  }
}

TEST_F(OlderReleaseTest, PreviousReleaseIsAcceptedUntilTheLevelRises) {
  EXPECT_EQ(send_heartbeat(kPreviousFeatureLevel).refused_nodes_size(), 0);
  EXPECT_OK(send_delete(gateway_credentials));
  EXPECT_OK(call_log(gateway_credentials, log_methods::kConfirm));
  const pb::Manifest current = operator_client->get_manifest(get_deadline())->manifest();
  pb::AppendRequest update;
  *update.mutable_write()->mutable_update_manifest() = manifest::make_update(current, current);
  EXPECT_OK(call_log(operator_credentials, log_methods::kAppend, update));

  send_heartbeat(kFeatureLevel);
  set_level(kFeatureLevel);
  expect_refused_gateway(send_heartbeat(kPreviousFeatureLevel));
  expect_refusal(send_delete(gateway_credentials));
  // The connection was open before the level rose.
  EXPECT_TRUE(wait_until(
      [&] { return !gateway.call_and_wait(log_methods::kConfirm, {}, get_deadline()).ok(); }));
  expect_refusal(call_log(gateway_credentials, log_methods::kGetStatus));
  expect_refusal(
      call_log(omit_level(open_context("log-0").credentials), replica::kFetchEntriesMethod));
  EXPECT_EQ(call_log(operator_credentials, log_methods::kRemoveMember).code(),
            StatusCode::kPermissionDenied);
  EXPECT_OK(send_delete(open_context("gateway-0").credentials));
}

TEST_F(OlderReleaseTest, ClientSendsNothingToAnOlderServerOnceTheLevelHasRisen) {
  rpc::Server server({&loop}, open_context("log-0").credentials);
  server.add_handler(log_methods::kDescribe,
                     [](const auto&, const auto& respond) { respond(pb::ReplicaDescription()); });
  // The handshake agrees on the lower of both levels.
  const rpc::Credentials credentials =
      offer_level(open_context("hot-0").credentials, kPreviousFeatureLevel);
  rpc::Channel channel(loop, credentials,
                       fmt::format("127.0.0.1:{}", *server.listen("127.0.0.1:0")));
  const auto call_describe = [&] {
    return channel.call_and_wait(log_methods::kDescribe, {}, get_deadline()).status();
  };
  EXPECT_OK(call_describe());
  credentials->raise_min_peer_level(kFeatureLevel);
  expect_refusal(call_describe());
  expect_refusal(call_describe());  // On a new connection.
}

}  // namespace
}  // namespace kestrel::log

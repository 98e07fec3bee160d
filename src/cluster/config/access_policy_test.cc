#include "cluster/config/access_policy.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace kestrel::config {
namespace {

std::string list_roles(const rpc::AccessPolicy::Predicate& is_allowed, std::string_view method) {
  std::vector<std::string_view> roles = {kOperatorName, "", "unknown"};
  roles.insert(roles.end(), kRoleNames.begin(), kRoleNames.end());
  std::erase_if(roles, [&](std::string_view role) { return !is_allowed(role, method); });
  return fmt::to_string(fmt::join(roles, " "));
}

TEST(AccessPolicyTest, EachServiceHasItsOwnCallersAndServers) {
  const rpc::AccessPolicy policy = make_access_policy({});
  EXPECT_EQ(list_roles(policy.may_call, "search.Read"), "admin gateway");
  EXPECT_EQ(list_roles(policy.may_call, "search.CancelRead"), "gateway");
  EXPECT_EQ(list_roles(policy.may_serve, "search.Read"), "hot cold");
  EXPECT_EQ(list_roles(policy.may_call, "peer.ReadFile"), "hot cold");
  EXPECT_EQ(list_roles(policy.may_serve, "peer.ReadFile"), "hot cold");
  EXPECT_EQ(list_roles(policy.may_call, "replica.Deliver"), "log");
  EXPECT_EQ(list_roles(policy.may_serve, "replica.Deliver"), "log");
  EXPECT_EQ(list_roles(policy.may_call, "log.Heartbeat"),
            "log hot cold gateway controller builder");
  EXPECT_EQ(list_roles(policy.may_serve, "log.Heartbeat"), "log");
}

TEST(AccessPolicyTest, UnlistedMethodIsRefusedToNodes) {
  const rpc::AccessPolicy policy = make_access_policy({});
  EXPECT_EQ(list_roles(policy.may_call, "log.ConfirmOther"), "admin");
  EXPECT_EQ(list_roles(policy.may_call, "other.Method"), "");
}

}  // namespace
}  // namespace kestrel::config

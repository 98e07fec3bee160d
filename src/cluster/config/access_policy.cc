#include "cluster/config/access_policy.h"

#include <algorithm>

#include "io/rpc/failure_log.h"

namespace kestrel::config {
namespace {

using RoleSet = unsigned;

constexpr RoleSet make_role_set(Role role) { return 1U << static_cast<unsigned>(role); }

constexpr RoleSet kLog = make_role_set(Role::kLog);
constexpr RoleSet kSearchNodes = make_role_set(Role::kHot) | make_role_set(Role::kCold);
constexpr RoleSet kGateway = make_role_set(Role::kGateway);
constexpr RoleSet kController = make_role_set(Role::kController);
constexpr RoleSet kBuilder = make_role_set(Role::kBuilder);
constexpr RoleSet kOperator = 1U << kRoleNames.size();
constexpr RoleSet kNodes = kOperator - 1;

struct MethodRule {
  // A method's name, or a service's name with its dot.
  std::string_view pattern;
  RoleSet callers;
  RoleSet servers;
};

// The first match applies.
constexpr MethodRule kMethodRules[] = {
    {"search.Read", kGateway | kOperator, kSearchNodes},  // `kestrel import --append` lists IDs.
    {"search.", kGateway, kSearchNodes},
    {"peer.", kSearchNodes, kSearchNodes},
    {"replica.", kLog, kLog},
    {"log.Confirm", kNodes | kOperator, kLog},
    {"log.Describe", kNodes | kOperator, kLog},
    {"log.ReadRecords", kNodes | kOperator, kLog},
    {"log.GetStatePage", kNodes | kOperator, kLog},
    {"log.Heartbeat", kNodes, kLog},
    {"log.Append", kGateway | kController | kBuilder | kOperator, kLog},
    {"log.GetManifest", kGateway | kController | kBuilder | kOperator, kLog},
    {"log.GetStatus", kGateway | kController | kOperator, kLog},
    {"log.FindPosition", kController | kOperator, kLog},
    {"log.", kOperator, kLog},
};

bool is_role_allowed(RoleSet MethodRule::*allowed_roles, std::string_view role,
                     std::string_view method) {
  const auto* rule = std::ranges::find_if(kMethodRules, [method](const MethodRule& candidate) {
    return candidate.pattern.ends_with('.') ? method.starts_with(candidate.pattern)
                                            : method == candidate.pattern;
  });
  if (rule == std::end(kMethodRules)) return false;
  if (role == kOperatorName) return (rule->*allowed_roles & kOperator) != 0;
  const Result<Role> node_role = parse_role(role);
  return node_role.ok() && (rule->*allowed_roles & make_role_set(*node_role)) != 0;
}

Status check_older_peer(const rpc::Principal& peer, std::string_view method_name,
                        std::uint32_t min_level) {
  // These let a refused node find the leader and appear in the cluster's status.
  if (method_name == "log.Describe" || method_name == "log.Heartbeat") return {};
  return refuse_older_peer(peer, min_level);
}

}  // namespace

Status refuse_older_peer(const rpc::Principal& peer, std::uint32_t min_level) {
  const std::string message = fmt::format(
      "{} is refused, because its release is below feature_level={}: restart it with release {}. "
      "A cluster of a release before 0.4.0 needs a full restart",
      peer.name, min_level, get_version());
  rpc::log_repeated_warning(message);
  return peer.role == kOperatorName ? absl::PermissionDeniedError(message)
                                    : absl::FailedPreconditionError(message);
}

rpc::AccessPolicy make_access_policy(const ClusterConfig& cluster) {
  rpc::AccessPolicy policy{.may_call = std::bind_front(is_role_allowed, &MethodRule::callers),
                           .may_serve = std::bind_front(is_role_allowed, &MethodRule::servers),
                           .check_older_peer = check_older_peer,
                           .checks_server_name = true};
  policy.default_roles.emplace(kOperatorName, kOperatorName);
  for (const NodeConfig& node : cluster.nodes) {
    policy.default_roles.emplace(node.name, get_role_name(node.role));
  }
  return policy;
}

}  // namespace kestrel::config

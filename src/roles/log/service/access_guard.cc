#include "roles/log/service/access_guard.h"

#include <absl/strings/escaping.h>

#include "base/sleep.h"
#include "cluster/config/access_policy.h"
#include "cluster/log_client/revocations.h"
#include "cluster/proto/log_methods.h"
#include "roles/log/admission/write_permissions.h"
#include "roles/log/replica/methods.h"

namespace kestrel::log {
namespace {

constexpr std::chrono::milliseconds kRevocationPollInterval(100);

Status check_sender(const rpc::Principal& caller, std::string_view name, std::string_view role) {
  if (caller.role == config::kOperatorName || (name == caller.name && role == caller.role)) {
    return {};
  }
  return make_error(StatusCode::kPermissionDenied,
                    "the certificate of node {} with role={} does not permit sending under "
                    "another name or role",
                    caller.name, caller.role);
}

Status intercept_delivery(const rpc::Principal& caller,
                          const replica::wire::DeliverRequest& request) {
  return check_sender(caller, request.message().sender(),
                      config::get_role_name(config::Role::kLog));
}

void follow_revocations(const std::stop_token& stop_token, const LogStateMachine& state_machine,
                        const rpc::Credentials& credentials) {
  for (std::shared_ptr<const pb::Manifest> previous; !stop_token.stop_requested();) {
    const auto manifest = state_machine.get_summary().state.manifest;
    if (std::exchange(previous, manifest) != manifest) {
      credentials->raise_min_peer_level(manifest->feature_level());
      log_client::apply_revocations(*manifest, credentials);
    }
    sleep_unless_stopped(stop_token, kRevocationPollInterval);
  }
}

}  // namespace

AccessGuard::AccessGuard(rpc::Server& server, const config::ClusterContext& context,
                         const LogStateMachine& state_machine)
    : revocation_thread_(follow_revocations, std::cref(state_machine), context.credentials) {
  server.add_interceptor(log_methods::kHeartbeat,
                         [](const rpc::Principal& caller, pb::NodeStatus& node) {
                           node.set_certificate_serial(caller.serial);
                           return check_sender(caller, node.name(), node.role());
                         });
  server.add_interceptor(replica::kDeliverMethod, intercept_delivery);
  server.add_interceptor(
      log_methods::kAppend,
      [&state_machine, admin_key_sha256 = absl::HexStringToBytes(context.cluster.admin_key_sha256)](
          const rpc::Principal& caller, const pb::AppendRequest& request) {
        const auto manifest = state_machine.get_summary().state.manifest;
        // The server's own check follows the manifest with a delay.
        if (manifest->feature_level() > caller.feature_level) {
          return config::refuse_older_peer(caller, manifest->feature_level());
        }
        RETURN_IF_ERROR(
            check_write_permission(caller, request.write(), *manifest, admin_key_sha256));
        return check_api_key(caller, request, *manifest);
      });
}

}  // namespace kestrel::log

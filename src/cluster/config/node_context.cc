#include "cluster/config/node_context.h"

#include <algorithm>

#include "cluster/config/access_policy.h"
#include "cluster/config/machine_checks.h"
#include "cluster/ownership/log_permit.h"
#include "io/rpc/host_lookup.h"

namespace kestrel::config {
namespace {

using ownership::OwnedStore;

Result<ClusterContext> make_context(ClusterConfig cluster, std::string_view identity_name) {
  ClusterContext context{.cluster = std::move(cluster)};
  ASSIGN_OR_RETURN(const auto authority, read_file(context.cluster.get_certificate_path("ca")));
  ASSIGN_OR_RETURN(const auto identity, context.cluster.read_identity(identity_name));
  Result<rpc::Credentials> credentials =
      rpc::make_credentials(authority, identity, make_access_policy(context.cluster));
  if (!credentials.ok()) {
    return make_error(credentials.status().code(), "cannot load {}, its certificate or ca.crt: {}",
                      context.cluster.get_private_key_path(identity_name).string(),
                      get_message(credentials.status()));
  }
  context.credentials = *std::move(credentials);
  return context;
}

Status open_store(const Settings& settings, Clock::duration retry_timeout,
                  OwnedStore::Writes writes, ClusterContext& context,
                  Clock::duration outage_timeout = {}) {
  store::StoreOptions options = make_store_options(settings);
  options.retry_timeout = retry_timeout;
  ASSIGN_OR_RETURN(auto store, store::open_object_store(options));
  context.store = std::make_shared<OwnedStore>(std::move(store), context.cluster.cluster_id, writes,
                                               outage_timeout);
  return {};
}

Status open_node_store(const NodeConfig& node, ClusterContext& context) {
  if (node.role == Role::kGateway) return {};
  // Other roles repeat failed work themselves, and have work that needs no store in the meantime.
  const auto retry_timeout =
      node.role == Role::kBuilder ? store::kLongRetryTimeout : Clock::duration();
  // Search nodes write only deltas and mask checkpoints.
  const bool is_search_node = node.role == Role::kHot || node.role == Role::kCold;
  return open_store(node.settings, retry_timeout,
                    is_search_node ? OwnedStore::Writes::kOptional : OwnedStore::Writes::kRequired,
                    context);
}

}  // namespace

Result<ClusterContext> open_cluster_context(const Path& config_path) {
  ASSIGN_OR_RETURN(const ClusterConfig cluster, load_cluster_config(config_path));
  rpc::resolve_majority(cluster.get_addresses(Role::kLog));
  return make_context(cluster, kOperatorName);
}

Result<ClusterContext> open_context_with_store(const Path& config_path) {
  ASSIGN_OR_RETURN(ClusterContext context, open_cluster_context(config_path));
  RETURN_IF_ERROR(open_store(context.cluster.settings, store::kLongRetryTimeout,
                             OwnedStore::Writes::kRequired, context, store::kLongRetryTimeout));
  return context;
}

Result<NodeContext> open_node_context(const Path& config_path, std::string_view node_name) {
  ASSIGN_OR_RETURN(const ClusterConfig cluster, load_cluster_config(config_path));
  ASSIGN_OR_RETURN(NodeConfig node, cluster.find_node(node_name));
  ASSIGN_OR_RETURN(ClusterContext context, make_context(cluster, node.name));
  RETURN_IF_ERROR(open_node_store(node, context));
  RETURN_IF_ERROR(check_data_directory(node));
  if (const Status status = create_directories_durably(node.data_directory); !status.ok()) {
    return make_error(status.code(),
                      "cannot create data_dir of node {0} (the systemd unit permits only "
                      "/var/lib/kestrel/{0}): {1}",
                      node.name, get_message(status));
  }
  RETURN_IF_ERROR(context.credentials->revocations.open_directory(node.data_directory / "revoked"));
  return NodeContext{std::move(context), std::move(node)};
}

Status bootstrap_cluster(const ClusterConfig& cluster) {
  const auto node = std::ranges::find(cluster.nodes, Role::kLog, &NodeConfig::role);
  if (node == cluster.nodes.end()) return absl::InvalidArgumentError("the cluster has no log node");
  ClusterContext context{.cluster = cluster};
  RETURN_IF_ERROR(
      open_store(node->settings, store::kLongRetryTimeout, OwnedStore::Writes::kRequired, context));
  return ownership::issue_log_permit(*context.store);
}

}  // namespace kestrel::config

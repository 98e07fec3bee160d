#include "cluster/config/node_context.h"

#include "cluster/config/access_policy.h"

namespace kestrel::config {
namespace {

Result<ClusterContext> make_context(ClusterConfig cluster, std::string_view identity_name,
                                    const Settings& settings) {
  ClusterContext context{.cluster = std::move(cluster)};
  ASSIGN_OR_RETURN(const auto authority, read_file(context.cluster.get_certificate_path("ca")));
  ASSIGN_OR_RETURN(const auto identity, context.cluster.read_identity(identity_name));
  ASSIGN_OR_RETURN(context.credentials,
                   rpc::make_credentials(authority, identity, make_access_policy(context.cluster)));
  ASSIGN_OR_RETURN(context.store,
                   store::open_object_store({.url = settings.store_url,
                                             .region = settings.store_region,
                                             .credentials_file = settings.store_credentials_file}));
  return context;
}

}  // namespace

Result<ClusterContext> open_cluster_context(const Path& config_path) {
  ASSIGN_OR_RETURN(const ClusterConfig cluster, load_cluster_config(config_path));
  return make_context(cluster, kOperatorName, cluster.settings);
}

Result<NodeContext> open_node_context(const Path& config_path, std::string_view node_name) {
  ASSIGN_OR_RETURN(const ClusterConfig cluster, load_cluster_config(config_path));
  ASSIGN_OR_RETURN(NodeConfig node, cluster.find_node(node_name));
  ASSIGN_OR_RETURN(ClusterContext context, make_context(cluster, node.name, node.settings));
  RETURN_IF_ERROR(create_directories_durably(node.data_directory));
  RETURN_IF_ERROR(context.credentials->revocations.open_directory(node.data_directory / "revoked"));
  return NodeContext{std::move(context), std::move(node)};
}

}  // namespace kestrel::config

#include "cluster/manifest/admission.h"

#include "cluster/manifest/layout.h"
#include "cluster/routing/router.h"

namespace kestrel::manifest {

Result<SharedManifest> check_update_admission(const pb::Manifest& current,
                                              const pb::ManifestUpdate& update) {
  ASSIGN_OR_RETURN(SharedManifest next, expand_update(current, update));
  const std::vector<const pb::RoutingTree*> current_trees = list_routing_trees(current);
  for (const pb::RoutingTree* tree : list_routing_trees(*next)) {
    if (std::ranges::count(current_trees, tree) > 0) continue;
    RETURN_IF_ERROR(routing::Router::create(*tree).status());
  }
  return next;
}

}  // namespace kestrel::manifest

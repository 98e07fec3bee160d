#include "cluster/manifest/admission.h"

#include "cluster/manifest/elision.h"
#include "cluster/manifest/layout.h"
#include "cluster/routing/router.h"

namespace kestrel::manifest {

Status check_update_admission(const pb::Manifest& current, const pb::ManifestUpdate& update) {
  if (update.expected_version() != current.version()) {
    return make_error(StatusCode::kAborted, "manifest version conflict: expected={} actual={}",
                      update.expected_version(), current.version());
  }
  ASSIGN_OR_RETURN(const pb::Manifest next, expand_unchanged_parts(current, update));
  for (const Tier tier : kTiers) {
    RETURN_IF_ERROR(routing::Router::create(get_layout(next, tier).routing()).status());
    for (const pb::Job& job : next.jobs()) {
      RETURN_IF_ERROR(routing::Router::create(get_staged_layout(job, tier).routing()).status());
    }
  }
  return {};
}

}  // namespace kestrel::manifest

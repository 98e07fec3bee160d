// Advances pb::ErasureProgress. Pure, so the controller may lose or fail to commit any result.
#pragma once

#include "cluster/log_client/log_state.h"
#include "cluster/summary/erasure_summary.h"

namespace kestrel::controller {

// Takes the steps that are due in `next`, which follows view.manifest. Returns whether there was
// one.
bool advance_erasures(const log_client::ErasureRequests& requests, const summary::ErasureView& view,
                      pb::Manifest& next);

}  // namespace kestrel::controller

// Finds the products that an erasure of merchants must name. See
// roles/log/admission/erasure_guard.h.
//
// A product qualifies if all of its images belong to the merchants. One erasure holds the products
// of 1,000 images, so each earlier page of a larger merchant is an erasure of its own. Those pages
// delete their images, and another attempt therefore continues after them without any stored state.
#pragma once

#include "roles/gateway/merchant_scanner.h"

namespace kestrel::gateway {

// Reads at or after `min_position`, and appends with the deadline and the authorization of
// `options`. Calls `done` on the call's loop, and sends no response. Its check has the products of
// the last page, which the caller must add to `erasure`. It is absent after a failure, and if the
// log has found a page outdated.
void scan_erased_merchants(
    const Call& call, const pb::Erasure& erasure, LogPosition min_position,
    const log_client::AppendOptions& options,
    std::function<void(const ScanResult&, std::optional<pb::ErasureCheck>)> done);

}  // namespace kestrel::gateway

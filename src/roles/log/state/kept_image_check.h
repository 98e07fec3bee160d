// How the log judges a replacement that keeps images. A pure function, whose result is stored.
#pragma once

#include "cluster/log_client/log_state.h"
#include "roles/log/state/override_window.h"

namespace kestrel::log {

// Returns the rejection, if any, of an upload whose pb::KeptImages may be outdated at `state`.
std::optional<pb::AppendResponse> check_kept_images(const log_client::LogState& state,
                                                    const OverrideWindow& overrides,
                                                    const pb::ImageUpload& upload);

}  // namespace kestrel::log

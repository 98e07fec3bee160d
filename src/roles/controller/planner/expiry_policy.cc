#include "roles/controller/planner/expiry_policy.h"

#include <algorithm>

#include "cluster/manifest/expiry.h"
#include "cluster/manifest/feature_level.h"

namespace kestrel::planner {

void plan_expiry(const config::Settings& settings, const ExpiryInput& input,
                 pb::Manifest& manifest) {
  if (manifest.feature_level() < manifest::kCheckpointLevel) return;
  const LogPosition replay_position = manifest::find_replay_position(manifest);
  if (input.has_aged_write && manifest.refresh_position() <= replay_position &&
      replay_position < input.aged_position) {
    manifest.set_refresh_position(input.aged_position);
  }
  // Each of these is the end of a record, which the bounds below need not be.
  const LogPosition position =
      std::min({input.aged_position, input.checkpoint_replay_position, replay_position});
  // Such a node would have to restart. One that has applied nothing begins with the newest state.
  const auto is_node_behind = [&](const pb::NodeStatus& node) {
    return node.applied_position() > 0 && node.applied_position() <= position &&
           node.age_ms() < settings.controller_node_timeout_s * 1000;
  };
  if (position > manifest.expired_position() &&
      position <= manifest::find_expirable_position(manifest) &&
      std::ranges::none_of(input.statuses, is_node_behind)) {
    manifest.set_expired_position(position);
  }
}

}  // namespace kestrel::planner

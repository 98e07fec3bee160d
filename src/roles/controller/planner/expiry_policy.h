// Decides which log records expire, and which partitions are rebuilt for that. No I/O.
#pragma once

#include <span>

#include "base/types.h"
#include "cluster/config/settings.h"
#include "cluster/proto/manifest.pb.h"
#include "cluster/proto/node_status.pb.h"

namespace kestrel::planner {

struct ExpiryInput {
  // The end of the last record that is older than log.retention_days.
  LogPosition aged_position = 0;
  // Whether such a record follows the manifest's replay position, and is no manifest update.
  // Rebuilds write manifest updates, so these alone must not cause the next ones.
  bool has_aged_write = false;
  // The replay position of the checkpoint that the log's leader has verified, or 0.
  LogPosition checkpoint_replay_position = 0;
  std::span<const pb::NodeStatus> statuses = {};
};

// Raises expired_position and refresh_position, where that is due.
void plan_expiry(const config::Settings& settings, const ExpiryInput& input,
                 pb::Manifest& manifest);

}  // namespace kestrel::planner

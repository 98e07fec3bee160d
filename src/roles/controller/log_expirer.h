// Applies log.retention_days: gathers the input of planner::plan_expiry, and commits its result.
#pragma once

#include "cluster/config/settings.h"
#include "cluster/log_client/log_client.h"

namespace kestrel::controller {

// Blocking, and used by one thread.
class LogExpirer {
 public:
  LogExpirer(config::Settings settings, log_client::LogClient& client)
      : settings_(std::move(settings)), client_(client) {}

  // The time between calls of expire_records.
  Clock::duration get_interval() const;
  Status expire_records();

 private:
  // Whether (after_position, through_position] has a record that is no manifest update.
  Result<bool> has_write(LogPosition after_position, LogPosition through_position);

  const config::Settings settings_;
  log_client::LogClient& client_;
  // has_write found only manifest updates from its last after_position up to here.
  LogPosition scanned_position_ = 0;
};

}  // namespace kestrel::controller

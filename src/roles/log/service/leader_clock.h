#pragma once

#include "base/bytes.h"
#include "base/secrets.h"
#include "base/types.h"
#include "cluster/proto/log.pb.h"

namespace kestrel::log {

// The clock of pb::LeaderTime. Thread-safe.
class LeaderClock {
 public:
  pb::LeaderTime get_time() const {
    pb::LeaderTime time;
    time.set_clock_id(clock_id_);
    time.set_time_ms((Clock::now() - started_at_) / std::chrono::milliseconds(1));
    return time;
  }

  // Returns the time after which this process must not propose `request`.
  Deadline get_deadline(const pb::AppendRequest& request) const {
    if (!request.has_leader_deadline()) return Deadline::max();
    const pb::LeaderTime& deadline = request.leader_deadline();
    if (deadline.clock_id() != clock_id_) return Deadline::min();
    return started_at_ + std::chrono::milliseconds(deadline.time_ms());
  }

 private:
  const std::uint64_t clock_id_ = compute_checksum(generate_random_token(sizeof(clock_id_)));
  const Clock::time_point started_at_ = Clock::now();
};

}  // namespace kestrel::log

// Internal to log_client.
#pragma once

#include <optional>

#include "cluster/log_client/log_client.h"
#include "cluster/log_client/replica_set.h"

namespace kestrel::log_client {

// Gives each append an identity, and a deadline on the log's clock. That deadline is the log time
// of the latest response plus a duration on the local monotonic clock, so the local wall clock has
// no effect. Log time can stand still, so each attempt also has a deadline on the leader's
// monotonic clock, which is derived in the same way. Thread-safe.
class Appender {
 public:
  explicit Appender(ReplicaSet& replicas) : replicas_(replicas) {}

  void append(pb::Write write, const AppendOptions& options,
              rpc::Callback<pb::AppendResponse> done);
  void confirm_commit(const pb::ConfirmRequest& request, Deadline deadline,
                      rpc::Callback<pb::CommitConfirmation> done);

 private:
  struct Operation;
  struct ClockSample {
    TimeMs log_time_ms;
    std::uint64_t entry_index;
    Clock::time_point received_at = Clock::now();
  };

  void record_leader_time(const pb::LeaderTime& time);
  void send_append(const std::shared_ptr<Operation>& operation);
  // Keeps the identity, so that it is safe while the outcome of an earlier attempt is unknown.
  void send_attempt(const std::shared_ptr<Operation>& operation);
  void handle_response(const std::shared_ptr<Operation>& operation, pb::AppendResponse response);

  ReplicaSet& replicas_;
  // Used only on the loop's thread.
  std::optional<ClockSample> clock_sample_;
  pb::LeaderTime leader_time_;
  Clock::time_point leader_time_received_at_;
  std::uint32_t feature_level_ = 0;  // From the latest confirmation.
};

}  // namespace kestrel::log_client

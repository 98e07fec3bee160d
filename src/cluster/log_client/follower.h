#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "cluster/log_client/log_client.h"
#include "cluster/log_client/poll_schedule.h"

namespace kestrel::log_client {

// The callbacks are optional. They run on the follower's thread, and may block to slow it down.
struct FollowerOptions {
  bool with_vectors = false;
  bool with_rules = true;  // Otherwise LogState::rules is null.
  // Runs once, before any record, with a state that reflects every write acknowledged before the
  // follower was constructed.
  std::function<void(const LogState& state)> on_bootstrap = {};
  // Runs for each later record, in order and without gaps. `state` includes the record.
  std::function<void(const pb::Record& record, const LogState& state)> on_record = {};
  // Runs after each batch of records, and about every 100 ms while the log is idle. `is_caught_up`
  // is true if the replica had no more records.
  std::function<void(const LogState& state, bool is_caught_up)> on_batch_end = {};
  // Runs if the log no longer contains a delivered record: after a forced recovery, or with
  // kOutOfRange if it has expired. The follower has stopped. If unset, the process exits.
  std::function<void(const Status& error)> on_divergence = {};
  // Share it with the readers that wait for a position.
  std::shared_ptr<PollSchedule> schedule = std::make_shared<PollSchedule>();
  // With with_vectors: runs before each request, and returns the hot partitions whose vectors the
  // following records must have.
  std::function<std::vector<PartitionId>()> select_partitions = {};
};

// Loads the manifest and the rules at one position, then tails the log on its own thread. It
// retries forever, and leaves a silent or lagging replica within about 400 ms. It applies the
// manifest's revocations to the client's credentials.
class Follower {
 public:
  // Callbacks may run before the constructor returns. `client` must outlive the follower.
  Follower(LogClient& client, FollowerOptions options);

  // The state after the last record whose callback has returned, or nothing before on_bootstrap
  // has returned. Thread-safe.
  std::optional<LogState> get_state() const;
  // See PollSchedule::request_position. Thread-safe.
  void request_position(LogPosition position) const {
    options_.schedule->request_position(position);
  }

 private:
  void follow_log(const std::stop_token& stop_token);
  Status tail_records(LogState state, const std::stop_token& stop_token);
  void publish_state(const LogState& state);

  LogClient& client_;
  const FollowerOptions options_;
  mutable std::mutex mutex_;
  std::optional<LogState> state_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace kestrel::log_client

#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <stop_token>

#include "base/worker_pool.h"
#include "cluster/visibility/rule_history.h"
#include "roles/search_node/served_segment.h"

namespace kestrel::search_node {

using SegmentMap = absl::flat_hash_map<SegmentId, std::shared_ptr<ServedSegment>>;

// Every segment has applied at least applied_position.
struct ServingState {
  LogPosition applied_position = 0;
  TimeMs applied_time_ms = 0;
  std::shared_ptr<const SegmentMap> segments;
};

// The segments and rules that a node serves, kept in step with the live record stream.
//
// The log follower calls bootstrap, apply_record and expire_history. The other methods are
// thread-safe. Lock order: writer_mutex_, then state_mutex_. Readers take only the latter.
class SegmentTable {
 public:
  // Borrows `options`.
  explicit SegmentTable(const NodeOptions& options);

  void bootstrap(const log_client::LogState& state);
  void apply_record(const pb::Record& record, const log_client::LogState& state);
  void expire_history(Clock::time_point now);

  // Replays the log into `segment` on the calling thread, and then serves it. Delays the live
  // stream only while it applies the last few records.
  Status join_segment(const std::shared_ptr<ServedSegment>& segment,
                      const std::stop_token& stop_token);
  // Running reads keep their references to the segment.
  void remove_segment(SegmentId segment_id);
  void set_memory_full(bool is_full) { is_memory_full_ = is_full; }

  ServingState get_state() const;
  // Advances before history is freed. A read is valid if this does not exceed its read position
  // once it has finished.
  LogPosition get_oldest_readable_position() const { return oldest_readable_position_; }
  // Null if `read_position` has expired.
  std::shared_ptr<const visibility::RuleSet> find_rules(LogPosition read_position) const {
    return rule_history_.find_rules(read_position);
  }

 private:
  using RecordPointer = std::shared_ptr<const pb::Record>;
  struct PositionSample {
    Clock::time_point time;
    LogPosition position;
  };

  void replay_record(ServedSegment& segment, const pb::Record& record);
  // The next five methods require writer_mutex_.
  void apply_in_parallel(const pb::Record& record);
  void publish_position(const log_client::LogState& state);
  // Removes the entry if `segment` is null.
  void publish_segment(SegmentId segment_id, std::shared_ptr<ServedSegment> segment);
  void retain_record(const pb::Record& record);
  // Returns nothing if recent_records_ lacks some record after `position`.
  std::optional<std::vector<RecordPointer>> find_records_after(LogPosition position) const;

  const NodeOptions& options_;
  visibility::RuleHistory rule_history_;
  std::atomic<LogPosition> oldest_readable_position_ = 0;
  std::atomic<bool> is_memory_full_ = false;
  std::deque<PositionSample> position_samples_;
  WorkerPool apply_pool_;

  std::mutex writer_mutex_;  // Serializes writes to served segments, and guards recent_records_.
  std::deque<RecordPointer> recent_records_;  // Consecutive, and ending at the applied position.

  mutable std::mutex state_mutex_;
  ServingState state_;  // Written under both mutexes, read under either.
};

}  // namespace kestrel::search_node

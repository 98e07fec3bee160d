#pragma once

#include <absl/container/flat_hash_set.h>

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <stop_token>

#include "base/mutex.h"
#include "base/worker_pool.h"
#include "cluster/attributes/merchant_index.h"
#include "cluster/proto/search.pb.h"
#include "cluster/visibility/filter_resolver.h"
#include "roles/search_node/node_options.h"
#include "roles/search_node/replay_cache.h"
#include "roles/search_node/served_segment.h"
#include "roles/search_node/vector_subscription.h"

namespace kestrel::search_node {

using SegmentMap = absl::flat_hash_map<SegmentId, std::shared_ptr<ServedSegment>>;

// Every segment has applied at least applied_position.
struct ServingState {
  LogPosition applied_position = 0;
  TimeMs applied_time_ms = 0;
  std::uint64_t applied_term = 0;
  std::shared_ptr<const SegmentMap> segments;
};

// The segments and rules that a node serves, kept in step with the live record stream.
//
// The log follower calls the first five methods. The others are thread-safe. Lock order:
// writer_mutex_, then state_mutex_. Readers take only the latter.
class SegmentTable {
 public:
  // Borrows `options`.
  explicit SegmentTable(const NodeOptions& options);

  void bootstrap(const log_client::LogState& state);
  // Adds `record` to the pending batch. Returns true if that batch is full.
  bool add_record(const pb::Record& record, const log_client::LogState& state);
  // Applies the pending batch to every segment, in parallel if it is large, and publishes it.
  void apply_pending_batch();
  void expire_history(Clock::time_point now);
  // Has the contract of FollowerOptions::select_partitions. Requires an empty pending batch.
  std::vector<PartitionId> select_partitions();

  // Replays the log into `segment` on the calling thread, and then serves it, possibly with a link
  // backlog. Delays the live stream only while it applies one last batch.
  Status join_segment(const std::shared_ptr<ServedSegment>& segment,
                      const std::stop_token& stop_token);
  // Ends the segment's link backlog, unless it is stopped. Segments take turns, so that their
  // threads do not starve the loads that are still replaying.
  void link_backlog(ServedSegment& segment, const std::stop_token& stop_token);
  // Running reads keep their references to the segment.
  void remove_segment(SegmentId segment_id);
  void set_memory_full(bool is_full) { is_memory_full_ = is_full; }
  bool is_memory_full() const { return is_memory_full_; }

  ServingState get_state() const;
  // Advances before history is freed. A read is valid if this does not exceed its read position
  // once it has finished.
  LogPosition get_oldest_readable_position() const { return oldest_readable_position_; }
  // The merchants that the buyer sees and the search's filters admit. Empty if `read_position` has
  // expired.
  MerchantFilter resolve_filter(LogPosition read_position, const pb::SearchOperation& search) const;

 private:
  void expire_before(LogPosition position) ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex_);
  struct PositionSample {
    Clock::time_point time;
    LogPosition position;
  };

  Status catch_up_and_publish(const std::shared_ptr<ServedSegment>& segment,
                              const std::stop_token& stop_token);
  void link_rows(ServedSegment& segment, const std::stop_token& stop_token) const;
  Status replay_batch(ServedSegment& segment, const RecordBatch& records);
  Status replay_from_log(ServedSegment& segment, LogPosition through_position,
                         const std::stop_token& stop_token);
  void apply_to_segments(const RecordBatch& records) ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex_);
  void publish_position(LogPosition position, TimeMs time_ms, std::uint64_t term)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex_);
  // Removes the entry if `segment` is null.
  void publish_segment(SegmentId segment_id, std::shared_ptr<ServedSegment> segment)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex_);
  void retain_records(const RecordBatch& records) ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex_);
  // Returns nothing if recent_records_ lacks a record or a vector that `segment` has yet to apply.
  std::optional<RecordBatch> find_unapplied_records(const ServedSegment& segment) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex_);

  const NodeOptions& options_;
  visibility::FilterResolver filter_resolver_;
  attributes::MerchantIndex merchant_index_;
  std::atomic<LogPosition> oldest_readable_position_ = 0;
  std::atomic<bool> is_memory_full_ = false;
  WorkerPool apply_pool_;
  ReplayCache replay_cache_;

  // Only the log follower uses these.
  std::deque<PositionSample> position_samples_;
  RecordBatch pending_records_;
  absl::flat_hash_set<ProductId> pending_relisted_ids_;
  bool has_pending_toggle_ = false;  // pending_records_ relist a product twice.
  TimeMs pending_time_ms_ = 0;       // Of the last pending record.

  Mutex writer_mutex_;  // Serializes writes to served segments.
  VectorSubscription subscription_ ABSL_GUARDED_BY(writer_mutex_);
  std::condition_variable_any subscription_changed_;
  // Consecutive, and ending at the applied position.
  std::deque<RecordBatch::value_type> recent_records_ ABSL_GUARDED_BY(writer_mutex_);

  Mutex backlog_mutex_;
  bool is_linking_backlog_ ABSL_GUARDED_BY(backlog_mutex_) = false;
  std::condition_variable_any backlog_linked_;

  mutable Mutex state_mutex_;
  ServingState state_;  // Written under both mutexes, read under either.
};

}  // namespace kestrel::search_node

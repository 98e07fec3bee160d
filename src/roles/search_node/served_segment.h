#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>

#include "cluster/proto/record.pb.h"
#include "cluster/routing/router.h"
#include "index/common/segment_index.h"
#include "index/hot/hot_index.h"
#include "roles/search_node/mask_checkpoint.h"
#include "roles/search_node/segment_assignment.h"

namespace kestrel::search_node {

// One log record on its way to a node's segments. Routes its images once for each router.
class RoutedRecord {
 public:
  // Borrows `record`.
  explicit RoutedRecord(const pb::Record& record) : record_(record) {}

  const pb::Record& get_record() const { return record_; }
  // Returns the uploaded rows of `partition_id` with positions above `after_position`.
  std::vector<ImageRow> select_rows(const routing::Router& router, PartitionId partition_id,
                                    LogPosition after_position);

 private:
  const pb::Record& record_;
  std::vector<ImageRow> rows_;  // Decoded on first use.
  absl::flat_hash_map<const routing::Router*, std::vector<PartitionId>> partition_ids_by_router_;
};

// An open segment of either tier that follows the log.
//
// One writer at a time calls apply_record and expire_history: its loader, and then the log
// follower. The other methods are thread-safe.
class ServedSegment {
 public:
  // `path` is ignored if the segment has no index file. `router` is required in the hot tier.
  static Result<std::shared_ptr<ServedSegment>> open(Tier tier, const SegmentAssignment& assignment,
                                                     std::shared_ptr<const routing::Router> router,
                                                     const Path& path);
  ServedSegment(const SegmentAssignment& assignment, std::shared_ptr<const routing::Router> router,
                std::unique_ptr<index::SegmentIndex> index);

  // Applies the items after get_applied_position(), and requires that no position is skipped.
  // Once a row cannot be appended, the segment stops indexing and applies only masks and listing
  // changes. If one of those fails, the segment is marked corrupt.
  void apply_record(RoutedRecord& routed_record, bool is_memory_full);
  void expire_history(LogPosition position);
  LogPosition get_applied_position() const { return applied_position_; }
  // The position that the segment reflected before it applied any record.
  LogPosition get_initial_position() const { return initial_position_; }

  // The next two methods require a cold segment with rows. `position` must be readable.
  MaskCheckpoint make_checkpoint(LogPosition position, TimeMs time_ms) const;
  // Requires that no record was applied. Changes nothing if `checkpoint` is another file's or is
  // older than the segment.
  Status restore_checkpoint(const MaskCheckpoint& checkpoint);

  std::size_t get_unlinked_row_count() const;
  // Inserts appended rows into the graph until none is left.
  void link_rows();

  // The last position whose rows are all present, or the maximum value if none was refused.
  LogPosition get_index_limit() const { return index_limit_; }
  bool has_stopped_indexing() const { return index_limit_ != kNoIndexLimit; }
  void mark_corrupt(const Status& error);
  bool is_corrupt() const { return is_corrupt_; }
  bool is_healthy() const { return !is_corrupt() && !has_stopped_indexing(); }

  void count_search() { search_count_.fetch_add(1, std::memory_order_relaxed); }
  std::uint64_t get_search_count() const { return search_count_; }

  const pb::Segment& get_descriptor() const { return descriptor_; }
  // Null for a cold segment without rows.
  const index::SegmentIndex* get_index() const { return index_.get(); }
  index::IndexUsage get_usage() const { return index_ ? index_->get_usage() : index::IndexUsage(); }

 private:
  static constexpr LogPosition kNoIndexLimit = UINT64_MAX;

  void append_rows(RoutedRecord& routed_record, bool is_memory_full);

  const pb::Segment descriptor_;
  const PartitionId partition_id_;
  const std::shared_ptr<const routing::Router> router_;
  const std::unique_ptr<index::SegmentIndex> index_;
  hot::HotIndex* const hot_index_;  // index_ in the hot tier, otherwise null.
  LogPosition initial_position_;
  std::atomic<LogPosition> index_limit_ = kNoIndexLimit;
  std::atomic<bool> is_corrupt_ = false;
  alignas(64) std::atomic<LogPosition> applied_position_;
  std::atomic<std::uint64_t> search_count_ = 0;
};

}  // namespace kestrel::search_node

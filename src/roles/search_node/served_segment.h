#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <stop_token>

#include "cluster/proto/manifest.pb.h"
#include "index/columns/attribute_store.h"
#include "roles/search_node/decoded_record.h"
#include "roles/search_node/mask_checkpoint.h"

namespace kestrel::search_node {

// The part of a segment that mask checkpoints save and restore.
class CheckpointTarget {
 public:
  // `position` must be readable.
  virtual MaskCheckpoint make_checkpoint(LogPosition position, TimeMs time_ms) const = 0;
  // True if a checkpoint must hold the attributes, which makes it several times as large.
  virtual bool has_changed_attributes() const = 0;
  // Requires that no record was applied. Changes nothing if `checkpoint` is another file's or is
  // older than the segment.
  virtual Status restore_checkpoint(const MaskCheckpoint& checkpoint) = 0;

 protected:
  ~CheckpointTarget() = default;
};

// An open segment that follows the log. This class alone serves a cold segment without rows;
// hot_segment.h and cold_segment.h have the others.
//
// One writer at a time calls apply_batch and expire_history: its loader, and then the table. The
// other methods are thread-safe.
class ServedSegment {
 public:
  ServedSegment(pb::Segment descriptor, std::shared_ptr<index::SegmentIndex> index,
                std::unique_ptr<columns::AttributeStore> attributes = nullptr);
  virtual ~ServedSegment() = default;

  // Applies the items after get_applied_position(), and requires that no position is skipped.
  // Once a row cannot be appended, the segment stops indexing and applies only the changes of its
  // rows. If one of those fails, the segment is marked corrupt.
  void apply_batch(const RecordBatch& records, bool is_memory_full);
  void expire_history(LogPosition position);
  LogPosition get_applied_position() const { return applied_position_; }
  // The position that the segment reflected before it applied any record.
  LogPosition get_initial_position() const { return initial_position_; }

  // Null if the segment has no mask checkpoints.
  virtual CheckpointTarget* get_checkpoint_target() { return nullptr; }

  // The partition whose uploaded rows it appends, if any.
  virtual std::optional<PartitionId> get_appended_partition() const { return std::nullopt; }
  virtual std::size_t get_unlinked_row_count() const { return 0; }
  // Inserts appended rows into the graph until none is left, or about `max_row_count` are linked.
  virtual void link_rows(const std::stop_token& /*stop_token*/, std::size_t /*max_row_count*/) {}
  // A load calls it after each batch that it reads from the log. Other rows are linked last.
  virtual void link_first_rows() {}
  // True while its load links the rows that it replayed. Searches scan those, so they are complete
  // but slow.
  bool has_link_backlog() const { return has_link_backlog_; }
  void set_link_backlog(bool has_backlog) { has_link_backlog_ = has_backlog; }
  // The segment may lack the rows through this position. It rises before they are evicted, so a
  // read is valid if this does not exceed its watermark once it has finished.
  LogPosition get_after_position() const { return after_position_; }

  // The last position whose rows are all present, or the maximum value if none was refused.
  LogPosition get_index_limit() const { return index_limit_; }
  bool has_stopped_indexing() const { return index_limit_ != kNoIndexLimit; }
  void mark_corrupt(const Status& error);
  bool is_corrupt() const { return is_corrupt_; }
  bool is_healthy() const { return !is_corrupt() && !has_stopped_indexing(); }
  // Gateways read a segment that is not ready only if they have no better replica.
  bool is_ready() const { return is_healthy() && !has_link_backlog(); }

  void count_search() { search_count_.fetch_add(1, std::memory_order_relaxed); }
  std::uint64_t get_search_count() const { return search_count_; }

  const pb::Segment& get_descriptor() const { return descriptor_; }
  // Null for a cold segment without rows.
  const index::SegmentIndex* get_index() const { return index_.get(); }
  // Of the index's rows. Null without an index.
  const columns::AttributeStore* get_attributes() const { return attributes_.get(); }
  // Loads the contents of Segment.attribute_file. Requires that no record was applied.
  Status load_attribute_file(std::string_view bytes);
  // A load calls it once, before any record is applied. Filters are slow without it.
  virtual void summarize_attributes() {}
  // `row` is a result of the index's find_image at `read_position`.
  virtual Result<AttributeValues> find_attributes(const ImageRow& /*row*/,
                                                  LogPosition /*read_position*/) const {
    return AttributeValues();
  }
  // Includes the attributes.
  index::IndexUsage get_usage() const;

 protected:
  // Applies the items of `records` after get_applied_position() to the index.
  virtual Status update_index(const RecordBatch& /*records*/, bool /*is_memory_full*/) {
    return {};
  }
  columns::AttributeStore& get_mutable_attributes() { return *attributes_; }
  void stop_indexing(LogPosition refused_position, const Status& error);
  // Requires that the segment is not served yet.
  void set_initial_position(LogPosition position);
  // Calls must not overlap.
  void raise_after_position(LogPosition position);

 private:
  static constexpr LogPosition kNoIndexLimit = UINT64_MAX;

  const pb::Segment descriptor_;
  const std::shared_ptr<index::SegmentIndex> index_;
  const std::unique_ptr<columns::AttributeStore> attributes_;
  LogPosition initial_position_;
  std::atomic<LogPosition> after_position_;
  std::atomic<LogPosition> index_limit_ = kNoIndexLimit;
  std::atomic<bool> is_corrupt_ = false;
  std::atomic<bool> has_link_backlog_ = false;
  alignas(64) std::atomic<LogPosition> applied_position_;
  std::atomic<std::uint64_t> search_count_ = 0;
};

}  // namespace kestrel::search_node

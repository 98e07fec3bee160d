#pragma once

#include <map>

#include "roles/search_node/segment_assignment.h"
#include "roles/search_node/segment_load.h"

namespace kestrel::search_node {

// One segment on this node, from its assignment until its release.
struct SegmentSlot {
  SegmentAssignment assignment;
  std::optional<Deadline> retirement_time;  // Set once the segment has left the manifest.
  // Set while a staged segment is reported as not ready, before it is unloaded.
  std::optional<Deadline> withdrawal_time;
  // Until `headroom_expiry_time`, a load of the staged segment must leave `headroom_bytes` free.
  std::uint64_t headroom_bytes = 0;
  Deadline headroom_expiry_time;
  Deadline next_load_time;
  std::uint64_t expected_memory_bytes = 0;  // Counted until the segment is open.
  std::uint32_t failure_count = 0;          // Consecutive failed loads.
  bool is_object_corrupt = false;           // The cause of the last load's failure.
  bool is_out_of_disk = false;              // The file did not fit when the last load started.
  bool has_unknown_version = false;         // The file is kept, and not loaded again.
  bool is_served = false;
  std::unique_ptr<SegmentLoad> load;  // Null unless loading or served.
  Deadline next_eviction_time;        // For deleted rows.
  LogPosition evicted_position = 0;   // That of pb::SegmentStatus.

  // Null until the segment is open.
  std::shared_ptr<ServedSegment> get_segment() const;
  std::uint64_t estimate_memory_bytes() const;
  bool is_ready() const;
  bool is_load_due() const;
};

// The slots of one node and the memory of their indexes. Not thread-safe.
class SegmentSlots {
 public:
  // Borrows `table`.
  explicit SegmentSlots(SegmentTable& table) : table_(table) {}

  std::map<SegmentId, SegmentSlot>& get_slots() { return slots_; }
  const std::map<SegmentId, SegmentSlot>& get_slots() const { return slots_; }

  // Requires that the slot's load, if any, has a result.
  void unload_segment(SegmentSlot& slot);
  // Frees the unloaded segments that no read uses any more. Returns true if there were any.
  bool free_unloaded_segments();

  // Counts the segments that stay assigned, whether loading or served.
  std::uint64_t count_assigned_bytes() const;
  // Also counts retired and unloaded segments.
  std::uint64_t count_total_bytes() const;
  // True if those counts include memory that is not resident yet.
  bool has_estimated_bytes() const;

 private:
  SegmentTable& table_;
  std::map<SegmentId, SegmentSlot> slots_;
  // Kept until their last read ends, so that no read pays for freeing an index.
  std::vector<std::shared_ptr<ServedSegment>> unloaded_segments_;
};

}  // namespace kestrel::search_node

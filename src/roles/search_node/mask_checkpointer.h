#pragma once

#include <thread>

#include "roles/search_node/segment_cache.h"
#include "roles/search_node/segment_table.h"

namespace kestrel::search_node {

// Bounds the log replay of a cold segment, which may be months old. Its own thread saves each
// served segment's flags to the local cache and to the object store, beside the segment's file.
// A checkpoint only saves time: the log keeps every record that a segment needs without one.
// Thread-safe.
class MaskCheckpointer {
 public:
  // Borrows every argument.
  MaskCheckpointer(const NodeOptions& options, const SegmentCache& cache,
                   const SegmentTable& table);

  // Advances a newly opened segment to a usable checkpoint, if there is one. Blocks.
  void restore_masks(ServedSegment& segment) const;

 private:
  bool is_checkpoint_due(LogPosition last_position) const;
  Status restore_checkpoint(ServedSegment& segment, std::string_view bytes) const;
  void save_checkpoints(const std::stop_token& stop_token);
  Status save_checkpoint(SegmentId segment_id) const;

  const NodeOptions& options_;
  const SegmentCache& cache_;
  const SegmentTable& table_;
  std::jthread thread_;
};

}  // namespace kestrel::search_node

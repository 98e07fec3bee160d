#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "roles/search_node/mask_checkpointer.h"

namespace kestrel::search_node {

// One attempt to open a segment and join it to the table, on a thread of reduced priority.
// Thread-safe. The destructor cancels the attempt and waits for it.
class SegmentLoad {
 public:
  // Borrows its reference arguments. `on_finished` runs on the load's thread.
  SegmentLoad(SegmentAssignment assignment, SegmentCache& cache, SegmentTable& table,
              const MaskCheckpointer& checkpointer, std::function<void()> on_finished);

  // Does not interrupt a download.
  void request_stop() { thread_.request_stop(); }
  // Null until the file is open.
  std::shared_ptr<ServedSegment> get_segment() const;
  // Empty while the attempt runs. OK means that the segment has joined the table.
  std::optional<Status> get_result() const;

 private:
  Status load_segment(const SegmentAssignment& assignment, const std::stop_token& stop_token);

  SegmentCache& cache_;
  SegmentTable& table_;
  const MaskCheckpointer& checkpointer_;
  mutable std::mutex mutex_;  // Guards the next two fields.
  std::shared_ptr<ServedSegment> segment_;
  std::optional<Status> result_;
  std::jthread thread_;
};

}  // namespace kestrel::search_node

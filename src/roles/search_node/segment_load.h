#pragma once

#include <functional>
#include <optional>
#include <thread>

#include "base/mutex.h"
#include "roles/search_node/segment_table.h"

namespace kestrel::search_node {

// Names the calling thread, and reduces its priority and that of the threads that it creates.
void enter_background_thread(const char* name);

// One attempt to open a segment, join it to the table and link its replayed rows, on a thread of
// reduced priority. Thread-safe. The destructor cancels the attempt and waits for it.
class SegmentLoad {
 public:
  // Calls set_segment as soon as it can, so that the segment's memory is visible. It may then
  // advance the segment without the log.
  using OpenFunction = std::function<Status(SegmentLoad&, const std::stop_token&)>;

  // Borrows `table`. Both functions run on the load's thread. `on_progress` runs when there is a
  // result, and again when the segment has no link backlog.
  SegmentLoad(SegmentTable& table, OpenFunction open_segment, std::function<void()> on_progress);

  // Does not interrupt a download.
  void request_stop() { thread_.request_stop(); }
  void set_segment(std::shared_ptr<ServedSegment> segment);
  // Null until the file is open.
  std::shared_ptr<ServedSegment> get_segment() const;
  // Empty while the attempt runs. OK means that the segment has joined the table. A stop request
  // turns it into kCancelled while there is a link backlog, because nothing would end that.
  std::optional<Status> get_result() const;

 private:
  Status load_segment(const OpenFunction& open_segment, const std::stop_token& stop_token);

  SegmentTable& table_;
  mutable Mutex mutex_;
  std::shared_ptr<ServedSegment> segment_ ABSL_GUARDED_BY(mutex_);
  std::optional<Status> result_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace kestrel::search_node

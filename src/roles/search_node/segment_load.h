#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "roles/search_node/segment_table.h"

namespace kestrel::search_node {

// One attempt to open a segment and join it to the table, on a thread of reduced priority.
// Thread-safe. The destructor cancels the attempt and waits for it.
class SegmentLoad {
 public:
  // These run on the load's thread, in this order.
  struct Steps {
    std::function<Result<std::shared_ptr<ServedSegment>>(const std::stop_token&)> open_segment;
    // Advances the segment without the log. Its memory is visible through get_segment meanwhile.
    std::function<Status(ServedSegment&, const std::stop_token&)> restore_segment;
    std::function<void()> on_finished;
  };

  // Borrows `table`.
  SegmentLoad(SegmentTable& table, Steps steps);

  // Does not interrupt a download.
  void request_stop() { thread_.request_stop(); }
  // Null until the file is open.
  std::shared_ptr<ServedSegment> get_segment() const;
  // Empty while the attempt runs. OK means that the segment has joined the table.
  std::optional<Status> get_result() const;

 private:
  Status load_segment(const Steps& steps, const std::stop_token& stop_token);

  SegmentTable& table_;
  mutable std::mutex mutex_;  // Guards the next two fields.
  std::shared_ptr<ServedSegment> segment_;
  std::optional<Status> result_;
  std::jthread thread_;
};

}  // namespace kestrel::search_node

#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/types.h"
#include "cluster/proto/node_status.pb.h"

namespace kestrel::log {

// Tracks the work that the leader has admitted and the search nodes have not applied. One unit of
// work is about one uploaded image. A node's window is the work that it applied in the last 0.7 s,
// so its lag stays near that time whatever its speed. Not thread-safe.
class ApplyBacklog {
 public:
  static constexpr std::uint64_t kMinWindow = 4'000;
  // Searches scan unlinked rows. This many cost about as much as a few graph searches.
  static constexpr std::uint64_t kMaxUnlinkedRowCount = 60'000;

  void record_admission(std::uint64_t work) { admitted_work_ += work; }
  // Ends an admitted write. `position` is the log's after it, whatever its outcome.
  void record_completion(std::uint64_t work, LogPosition position, Clock::time_point now);
  void record_heartbeat(const pb::NodeStatus& status, Clock::time_point now);

  // False if, for some segment, every node that serves it has a full window. A node does not count
  // while it is silent or makes no progress, or while it catches up afterwards. Cold nodes never
  // limit the rate to less than kMinWindow per second. An upload also needs a hot node whose
  // unlinked rows and backlog together are below kMaxUnlinkedRowCount.
  bool has_capacity(bool is_upload, Clock::time_point now) const;

 private:
  // The total completed work at a time and position.
  struct Sample {
    Clock::time_point time;
    LogPosition position;
    std::uint64_t work;
  };

  struct Node {
    bool is_cold = false;
    std::vector<SegmentId> segment_ids;
    std::deque<Sample> reports;  // The recent heartbeats, and never empty.
    std::uint64_t unlinked_row_count = 0;
    Clock::time_point progressed_at;
    Clock::time_point ignored_until;
  };

  bool has_full_window(const Node& node) const;
  // The total work of the completions that satisfy `is_included`, which must be a prefix.
  template <typename Predicate>
  std::uint64_t sum_completed_work(Predicate is_included) const;

  std::uint64_t admitted_work_ = 0;
  std::deque<Sample> completions_ = {Sample{}};  // The first one stands for all older ones.
  std::map<std::string, Node> nodes_;
};

}  // namespace kestrel::log

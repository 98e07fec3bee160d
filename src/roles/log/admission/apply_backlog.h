#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/types.h"
#include "cluster/proto/node_status.pb.h"

namespace kestrel::log {

// Each priority may use a part of the backlog that the lower ones cannot fill.
// kLightUpload is that of the uploads of a light key: see UploadShares.
enum class Priority : std::uint8_t { kLow, kLightUpload, kMedium, kHigh };

// Tracks the work that the leader has admitted and the nodes have not applied. One unit of work is
// about one uploaded image. A node's window is the work that it applied in the last 0.7 s, so its
// lag stays near that time whatever its speed. Not thread-safe.
//
// The queries return false if every node that serves some segment fails their condition. Gateways
// count as the replicas of one more segment. A silent node does not count.
class ApplyBacklog {
 public:
  static constexpr std::uint64_t kMinWindow = 4'000;
  // Searches scan unlinked rows. This many cost about as much as a few graph searches.
  static constexpr std::uint64_t kMaxUnlinkedRowCount = 60'000;
  static constexpr std::uint64_t kLightUploadRowCount = 15'000;  // Beyond those.
  // About 50 MB, and 2% of a core over the 10 s of history.
  static constexpr std::uint64_t kMaxRetainedRowChangeCount = 2'000'000;

  // Returns the total admitted work.
  std::uint64_t record_admission(std::uint64_t work) { return admitted_work_ += work; }
  // Ends an admitted write. `position` is the log's after it, whatever its outcome.
  void record_completion(std::uint64_t work, LogPosition position, Clock::time_point now);
  // `status` is that of a search node or a gateway.
  void record_heartbeat(const pb::NodeStatus& status, Clock::time_point now);

  // Requires a backlog below the window, plus half a window or kMinWindow for each higher priority,
  // and 3/4 of that for kLightUpload.
  // A node does not count while it makes no progress, or while it catches up afterwards. Cold nodes
  // never limit the rate to less than kMinWindow per second. An upload also needs a hot node whose
  // unlinked rows and backlog together are below kMaxUnlinkedRowCount. For Priority::kLow, every
  // gateway must pass.
  bool has_capacity(Priority priority, bool is_upload, Clock::time_point now) const;
  // Whether each segment has a node that has applied `total_work`, or only silent ones.
  bool has_applied_work(std::uint64_t total_work, Clock::time_point now) const;
  // Requires that `total_work`, a result of record_admission, is applied, and that fewer than
  // kMaxRetainedRowChangeCount row changes are retained.
  bool has_history_capacity(std::uint64_t total_work, Clock::time_point now) const;

 private:
  // The total completed work at a time and position.
  struct Sample {
    Clock::time_point time;
    LogPosition position;
    std::uint64_t work;
  };

  struct Node {
    bool is_cold = false;
    bool is_gateway = false;
    std::vector<SegmentId> segment_ids;
    std::deque<Sample> reports;  // The recent heartbeats, and never empty.
    std::uint64_t unlinked_row_count = 0;
    std::uint64_t retained_row_change_count = 0;
    Clock::time_point progressed_at;
    Clock::time_point ignored_until;
  };

  using NodePredicate = absl::FunctionRef<bool(const Node&)>;

  bool has_full_window(const Node& node, Priority priority) const;
  // True if, for some segment, every counted node that serves it is full.
  bool has_full_segment(NodePredicate is_counted, NodePredicate is_full) const;
  // The total work of the completions that satisfy `is_included`, which must be a prefix.
  template <typename Predicate>
  std::uint64_t sum_completed_work(Predicate is_included) const;

  std::uint64_t admitted_work_ = 0;
  std::deque<Sample> completions_ = {Sample{}};  // The first one stands for all older ones.
  std::map<std::string, Node> nodes_;
};

}  // namespace kestrel::log

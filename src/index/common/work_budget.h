#pragma once

#include <functional>

#include "base/status.h"
#include "base/types.h"

namespace kestrel::index {

// The cost of search work. One unit is about a nanosecond of CPU.
using WorkUnits = std::uint64_t;

inline constexpr WorkUnits kScannedDistanceCost = 8;  // One vector of a prefetched batch.
inline constexpr WorkUnits kPageReadCost = 10'000;    // One disk page, verified and scored.

// Meters one node's share of a search, across all its passes and segments, and tells the index
// when to stop. Only the searching thread uses it.
class WorkBudget {
 public:
  // Receives the total work so far, and returns an error to stop the search. It may switch to
  // other searches on the same thread.
  using Checkpoint = std::function<Status(WorkUnits)>;
  // Receives the argument of declare_work(). To stop the search, the next checkpoint must fail.
  using PredictionHandler = std::function<void(WorkUnits)>;
  // The work between two comparisons with the deadline and two calls of the checkpoint.
  static constexpr WorkUnits kCheckpointInterval = 20'000;

  explicit WorkBudget(Deadline deadline = Deadline::max(), Checkpoint checkpoint = nullptr,
                      PredictionHandler prediction_handler = nullptr)
      : deadline_(deadline),
        checkpoint_(std::move(checkpoint)),
        prediction_handler_(std::move(prediction_handler)) {}

  // Returns false if the search must stop, and from then on. An index calls it before it starts, at
  // least every few tens of microseconds, and before each round of disk reads. It holds no lock and
  // has no read in flight during the call. After false, it keeps the hits that it has collected and
  // gives get_status() to each unfinished target.
  [[nodiscard]] bool charge_work(WorkUnits work) {
    spent_work_ += work;
    return spent_work_ < next_checkpoint_work_ || run_checkpoint();
  }

  // An index calls this early in the query's own partition, if the query is about as far from all
  // rows as a random vector. Such a query needs every partition, and about `partition_work` in
  // each. The next charge_work() reports whether the search goes on.
  void declare_work(WorkUnits partition_work) {
    if (prediction_handler_) prediction_handler_(partition_work);
    next_checkpoint_work_ = 0;
  }

  // OK, kDeadlineExceeded or the checkpoint's error, such as make_work_limit_error().
  const Status& get_status() const { return status_; }
  WorkUnits get_spent_work() const { return spent_work_; }

 private:
  bool run_checkpoint();

  Deadline deadline_;
  Checkpoint checkpoint_;
  PredictionHandler prediction_handler_;
  WorkUnits spent_work_ = 0;
  WorkUnits next_checkpoint_work_ = 0;
  Status status_;
};

// Like WorkBudget::charge_work, but a null `budget` has no limit.
[[nodiscard]] inline bool charge_work(WorkBudget* budget, WorkUnits work) {
  return budget == nullptr || budget->charge_work(work);
}

// The status of a target whose search exceeded its allowance and was truncated.
Status make_work_limit_error(WorkUnits spent_work, WorkUnits allowance);
inline bool is_work_limit_error(const Status& status) { return absl::IsAborted(status); }

// Returns a budget that fails with that error beyond `max_work`.
inline WorkBudget make_limited_budget(WorkUnits max_work) {
  return WorkBudget(Deadline::max(), [max_work](WorkUnits work) {
    return work > max_work ? make_work_limit_error(work, max_work) : Status();
  });
}

}  // namespace kestrel::index

#pragma once

#include <absl/container/flat_hash_map.h>

#include "roles/gateway/query/budget_estimator.h"
#include "roles/gateway/query/outlier_limit.h"
#include "roles/gateway/query/read.h"

namespace kestrel::query {

// What one event loop has learned about the cost of searches in a tier.
struct WorkPolicy {
  BudgetEstimator estimator;
  absl::flat_hash_map<ClientId, OutlierLimit> outlier_limits;
};

// The work that one search may do in one tier before it depends on idle capacity, in
// index::WorkUnits. Free of I/O. Borrows its constructor arguments. See journal/work-budget.md.
class SearchBudget {
 public:
  SearchBudget(const ReadSpec& spec, WorkPolicy& policy);

  // Revises the budget by the merged `hits` so far. Only the first call with enough hits counts.
  void observe_hits(const std::vector<Image>& hits, Clock::time_point now);
  void add_spent_work(std::uint64_t work) { spent_work_ += work; }
  std::uint64_t get_spent_work() const { return spent_work_; }
  std::uint64_t get_unspent_work() const { return budget_ - std::min(budget_, spent_work_); }
  // What a request gets for each partition, besides its share of the unspent work.
  std::uint64_t get_partition_allowance() const { return partition_allowance_; }
  // Whether the search must end at its budget.
  bool is_hard_limit() const { return kind_ == Kind::kLimitedOutlier; }
  // Whether a search without hits should stop at its budget, so that its hits so far decide
  // whether it ends there or is repeated with a larger one.
  bool needs_trial() const;
  float get_effort() const;
  // Call once. `has_ended_by_itself` is false if a failure made the work meaningless.
  void record_search(bool has_ended_by_itself, Clock::time_point now) const;

 private:
  enum class Kind : std::uint8_t { kUnknown, kOrdinary, kAdmittedOutlier, kLimitedOutlier };

  bool is_limitable() const;

  const ReadSpec& spec_;
  WorkPolicy& policy_;
  Kind kind_ = Kind::kUnknown;
  bool is_far_ = false;
  std::optional<float> last_distance_;
  std::uint64_t budget_ = 0;
  std::uint64_t partition_allowance_ = 0;
  std::uint64_t spent_work_ = 0;
};

}  // namespace kestrel::query

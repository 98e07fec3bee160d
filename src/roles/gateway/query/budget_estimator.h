#pragma once

#include <optional>
#include <utility>

#include "base/fair_queue.h"
#include "roles/gateway/query/quantile_tracker.h"

namespace kestrel::query {

// Derives a search's work budget in one tier from what recent searches cost there, because that
// depends on the stored data. Work is in index::WorkUnits. Not thread-safe. See
// journal/work-budget.md.
class BudgetEstimator {
 public:
  static constexpr std::uint64_t kMinBudget = 250'000;
  static constexpr std::uint64_t kInitialBudget = 2'000'000;
  static constexpr std::uint64_t kMaxBudget = 50'000'000;

  std::uint64_t get_budget() const {
    return static_cast<std::uint64_t>(kBudgetFactor * work_.value);
  }
  // Returns the distance of a cheap search's last hit.
  double get_hit_distance() const { return hit_distance_.value; }
  bool has_hit_distance() const { return has_hit_distance_; }

  // `work` covers every node and round of one search.
  void add_search(std::uint64_t work, ClientId client_id, Clock::time_point now,
                  std::optional<float> hit_distance = std::nullopt) {
    // While several keys search, none contributes two samples in a row, so that a key cannot raise
    // the budget with a flood of expensive searches.
    if (client_id != last_client_id_) {
      if (has_sample_) shared_until_ = now + kSharingDuration;
      last_client_id_ = client_id;
    } else if (now < shared_until_) {
      return;
    }
    has_sample_ = true;
    work_.add_sample(work);
    if (!hit_distance) return;
    if (!std::exchange(has_hit_distance_, true)) hit_distance_.value = *hit_distance;
    hit_distance_.add_sample(*hit_distance);
  }

 private:
  static constexpr double kBudgetFactor = 8;
  static constexpr double kQuantile = 0.2;
  static constexpr double kStep = 0.025;
  static constexpr std::chrono::seconds kSharingDuration{2};

  QuantileTracker work_{.quantile = kQuantile,
                        .step = kStep,
                        .min_value = kMinBudget / kBudgetFactor,
                        .max_value = kMaxBudget / kBudgetFactor,
                        .value = kInitialBudget / kBudgetFactor};
  QuantileTracker hit_distance_{
      .quantile = kQuantile, .step = kStep, .min_value = 0.01, .max_value = 2, .value = 0.01};
  bool has_sample_ = false;
  bool has_hit_distance_ = false;
  ClientId last_client_id_ = 0;
  Deadline shared_until_;
};

}  // namespace kestrel::query

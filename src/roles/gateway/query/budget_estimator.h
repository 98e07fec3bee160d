#pragma once

#include <algorithm>
#include <optional>

#include "base/fair_queue.h"

namespace kestrel::query {

// Derives a search's work budget in one tier from what recent searches cost there, because that
// depends on the stored data. Work is in index::WorkUnits. Not thread-safe. See
// journal/work-budget.md.
class BudgetEstimator {
 public:
  static constexpr std::uint64_t kMinBudget = 250'000;
  static constexpr std::uint64_t kInitialBudget = 2'000'000;
  static constexpr std::uint64_t kMaxBudget = 50'000'000;

  std::uint64_t get_budget() const { return static_cast<std::uint64_t>(budget_); }

  // `work` covers every node and round of one search.
  void add_search(std::uint64_t work, ClientId client_id, Clock::time_point now) {
    // While several keys search, none contributes two samples in a row, so that a key cannot raise
    // the budget with a flood of expensive searches.
    if (client_id != last_client_id_) {
      if (last_client_id_) shared_until_ = now + kSharingDuration;
      last_client_id_ = client_id;
    } else if (now < shared_until_) {
      return;
    }
    // Four steps up balance one step down, so the reference settles at the 20th percentile.
    const double step = work > budget_ / kBudgetFactor ? kStep : -4 * kStep;
    budget_ = std::clamp<double>(budget_ * (1 + step), kMinBudget, kMaxBudget);
  }

 private:
  static constexpr double kBudgetFactor = 8;
  static constexpr double kStep = 0.005;
  static constexpr std::chrono::seconds kSharingDuration{2};

  double budget_ = kInitialBudget;
  std::optional<ClientId> last_client_id_;
  Deadline shared_until_;
};

}  // namespace kestrel::query

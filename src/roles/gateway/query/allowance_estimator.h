#pragma once

#include "base/fair_queue.h"
#include "roles/gateway/query/quantile_tracker.h"

namespace kestrel::query {

// Derives the work allowance of every search in one tier from what recent searches cost there,
// because that depends on the stored data. The allowance only decides which work depends on idle
// capacity. Work is in index::WorkUnits. Not thread-safe. See journal/one-allowance.md.
class AllowanceEstimator {
 public:
  static constexpr double kAllowanceFactor = 32;  // Times the 20th percentile of the work.
  static constexpr std::uint64_t kMinAllowance = 1'000'000;
  static constexpr std::uint64_t kInitialAllowance = 8'000'000;
  static constexpr std::uint64_t kMaxAllowance = 200'000'000;

  std::uint64_t get_allowance() const {
    return static_cast<std::uint64_t>(kAllowanceFactor * work_.value);
  }

  // `work` covers every node and round of one search.
  void add_search(std::uint64_t work, ClientId client_id, Clock::time_point now) {
    // While several keys search, none contributes two samples in a row, so that a key cannot raise
    // the allowance with a flood of expensive searches.
    if (client_id != last_client_id_) {
      if (last_client_id_) shared_until_ = now + kSharingDuration;
      last_client_id_ = client_id;
    } else if (now < shared_until_) {
      return;
    }
    work_.add_sample(work);
  }

 private:
  static constexpr std::chrono::seconds kSharingDuration{2};

  QuantileTracker work_{.quantile = 0.2,
                        .step = 0.025,
                        .min_value = kMinAllowance / kAllowanceFactor,
                        .max_value = kMaxAllowance / kAllowanceFactor,
                        .value = kInitialAllowance / kAllowanceFactor};
  std::optional<ClientId> last_client_id_;
  Deadline shared_until_;
};

}  // namespace kestrel::query

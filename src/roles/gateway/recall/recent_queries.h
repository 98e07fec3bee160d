#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>

#include "roles/gateway/query/read.h"

namespace kestrel::recall {

struct RecentQuery {
  std::uint64_t id;
  Clock::time_point received_at;
  pb::SearchOperation search;
  std::optional<float> min_score;
};

// A bounded random sample of the searches that a gateway received in the last hour. It holds
// buyers' vectors, so nothing but the measurement of recall may read it. Thread-safe.
class RecentQueries {
 public:
  static constexpr std::size_t kCapacity = 1000;
  static constexpr auto kMaxAge = std::chrono::hours(1);
  using QueryList = std::vector<std::shared_ptr<const RecentQuery>>;

  // Costs one atomic increment for most searches of a busy gateway.
  void offer_search(const query::ReadSpec& spec);
  // Call it at least once a minute: it also frees old queries and restarts the sampling.
  void expire_queries(Clock::time_point now);
  QueryList list_queries() const;

 private:
  alignas(64) std::atomic<std::uint64_t> offered_count_ = 0;  // In the current period.
  alignas(64) mutable std::mutex mutex_;                      // Guards the fields below.
  std::deque<std::shared_ptr<const RecentQuery>> queries_;    // Oldest first.
  std::uint64_t next_id_ = 0;
  Deadline period_end_;
};

}  // namespace kestrel::recall

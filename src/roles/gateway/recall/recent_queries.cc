#include "roles/gateway/recall/recent_queries.h"

#include "base/bytes.h"

namespace kestrel::recall {
namespace {

constexpr auto kSamplingPeriod = std::chrono::minutes(1);

}  // namespace

// As in reservoir sampling, the nth search of a period is kept with probability kCapacity / n.
void RecentQueries::offer_search(const query::ReadSpec& spec) {
  if (spec.matches_nothing) return;
  const std::uint64_t count = offered_count_.fetch_add(1, std::memory_order_relaxed) + 1;
  if (mix_bits(spec.received_at.time_since_epoch().count()) % count >= kCapacity) return;
  auto query = std::make_shared<RecentQuery>(
      RecentQuery{0, spec.received_at, spec.request.search(), spec.min_score});
  const std::lock_guard lock(mutex_);
  query->id = next_id_++;
  queries_.push_back(std::move(query));
  if (queries_.size() > kCapacity) queries_.pop_front();
}

void RecentQueries::expire_queries(Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  while (!queries_.empty() && now - queries_.front()->received_at > kMaxAge) queries_.pop_front();
  if (now < period_end_) return;
  period_end_ = now + kSamplingPeriod;
  offered_count_ = 0;
}

RecentQueries::QueryList RecentQueries::list_queries() const {
  const std::lock_guard lock(mutex_);
  return {queries_.begin(), queries_.end()};
}

}  // namespace kestrel::recall

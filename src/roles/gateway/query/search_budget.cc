#include "roles/gateway/query/search_budget.h"

#include "cluster/routing/router.h"

namespace kestrel::query {
namespace {

// A search with near hits, or of a few merchants, ends soon enough even if it costs several
// ordinary ones. It must not depend on idle capacity.
constexpr double kNearDistanceFactor = 1.65;
constexpr int kMaxFewMerchantCount = 64;
constexpr double kBoundedBudgetFactor = 8;
constexpr double kMaxBudgetFactor = 20;
// Seeds cost a far query more recall than a near one, which this restores.
constexpr float kFarEffortFactor = 1.25F;
// Outliers are limited only on a busy loop, and not if their client accepts a long wait.
constexpr std::size_t kMinBusyReadCount = 4;
constexpr auto kMaxLimitedTimeout = std::chrono::seconds(1);
constexpr std::uint64_t kLimitedBudgetDivisor = 3;
// An admitted outlier is charged this many budgets until its work is known.
constexpr double kExpectedOutlierBudgets = 8;
// A search of a few merchants does a little work in many partitions.
constexpr std::uint64_t kMerchantPartitionsPerBudget = 8;

// The work of a search relative to one for 10 hits.
double get_size_factor(const pb::SearchOperation& search) {
  return std::max(1.0, 0.06 * search.limit() + 0.4);
}

// Such a filter makes the hits of an ordinary query arbitrarily far.
bool has_filter(const pb::SearchOperation& search) {
  return !search.merchant_ids().empty() || !search.category_ids().empty() ||
         search.has_min_uploaded_at_ms() || search.has_max_uploaded_at_ms();
}

double get_bounded_factor(const pb::SearchOperation& search) {
  return std::min(kBoundedBudgetFactor * get_size_factor(search), kMaxBudgetFactor);
}

}  // namespace

SearchBudget::SearchBudget(const ReadSpec& spec, WorkPolicy& policy)
    : spec_(spec), policy_(policy) {
  if (spec.measured_tier) return;
  const pb::SearchOperation& search = spec.request.search();
  const bool has_few_merchants =
      !search.merchant_ids().empty() && search.merchant_ids_size() <= kMaxFewMerchantCount;
  budget_ = policy.estimator.get_budget() *
            (has_few_merchants ? get_bounded_factor(search) : get_size_factor(search));
  if (!search.merchant_ids().empty())
    partition_allowance_ = policy.estimator.get_budget() / kMerchantPartitionsPerBudget;
}

void SearchBudget::observe_hits(const std::vector<Image>& hits, Clock::time_point now) {
  const pb::SearchOperation& search = spec_.request.search();
  if (kind_ != Kind::kUnknown || spec_.measured_tier || hits.size() < search.limit()) return;
  kind_ = Kind::kOrdinary;
  const float best_distance = routing::convert_to_distance(hits.front().score);
  const bool is_near = best_distance < kNearDistanceFactor * policy_.estimator.get_hit_distance();
  if (is_near) budget_ = policy_.estimator.get_budget() * get_bounded_factor(search);
  if (has_filter(search)) return;
  is_far_ = !is_near && policy_.estimator.has_hit_distance();
  last_distance_ = routing::convert_to_distance(hits[search.limit() - 1].score);
  OutlierLimit& limit = policy_.outlier_limits[spec_.request.client_id()];
  if (!limit.classify_search(best_distance, *last_distance_)) return;
  is_far_ = true;
  budget_ = policy_.estimator.get_budget() * get_size_factor(search);
  if (is_limitable() && limit.is_exhausted(now)) {
    kind_ = Kind::kLimitedOutlier;
    // Less for a tier that has not started, because the other has cost its whole budget.
    if (spent_work_ == 0) budget_ /= kLimitedBudgetDivisor;
  } else {
    kind_ = Kind::kAdmittedOutlier;
    limit.add_outlier_work(kExpectedOutlierBudgets * policy_.estimator.get_budget(), now);
  }
}

bool SearchBudget::is_limitable() const {
  return spec_.concurrent_read_count >= kMinBusyReadCount && spec_.timeout <= kMaxLimitedTimeout;
}

bool SearchBudget::needs_trial() const {
  return kind_ == Kind::kUnknown && is_limitable() && !has_filter(spec_.request.search());
}

float SearchBudget::get_effort() const { return spec_.effort * (is_far_ ? kFarEffortFactor : 1); }

// A merchant filter can make a search arbitrarily cheap, so it says nothing about the data.
void SearchBudget::record_search(bool has_ended_by_itself, Clock::time_point now) const {
  if (spent_work_ == 0 || kind_ == Kind::kLimitedOutlier) return;
  const pb::SearchOperation& search = spec_.request.search();
  const ClientId client_id = spec_.request.client_id();
  if (kind_ == Kind::kAdmittedOutlier) {
    policy_.outlier_limits[client_id].add_outlier_work(spent_work_, now);
  } else if (kind_ == Kind::kOrdinary) {
    policy_.outlier_limits[client_id].add_ordinary_work(spent_work_, now);
  }
  if (has_ended_by_itself && search.merchant_ids().empty()) {
    policy_.estimator.add_search(spent_work_ / get_size_factor(search), client_id, now,
                                 last_distance_);
  }
}

}  // namespace kestrel::query

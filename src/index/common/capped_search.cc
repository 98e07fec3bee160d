#include "index/common/capped_search.h"

#include <utility>

namespace kestrel::index {
namespace {

// A merchant is separated once its rejected rows have cost about as much as the last separation.
constexpr std::size_t kMinRejectedRowCount = 256;
constexpr WorkUnits kRejectedRowCost = 400;

class CappedSearch {
 public:
  CappedSearch(SearchFunction search_function, const SearchQuery& query,
               std::span<SearchTarget> targets, HitCollector& hits)
      : search_function_(search_function), query_(query), targets_(targets), hits_(hits) {}

  SearchStatistics run_passes() {
    for (SearchTarget& target : targets_) {
      target.status = {};
      target.sufficient_best_score = -std::numeric_limits<float>::infinity();
      target.is_proved = true;
    }
    MerchantFilter others = *query_.visibility;
    SearchQuery query = query_;
    query.visibility = &others;
    while (true) {
      hits_.watch_rejections(
          std::max(kMinRejectedRowCount, std::exchange(work_, 0) / kRejectedRowCost));
      if (run_pass(query, hits_)) return statistics_;
      // With many large merchants, one for each pass would score most rows of the others.
      for (const MerchantId merchant_id : hits_.list_rejected_merchants(kMinRejectedRowCount / 2)) {
        search_merchant(merchant_id);
        others.remove_merchant(merchant_id);
      }
      query.interrupted_work += work_;
    }
  }

 private:
  void search_merchant(const MerchantId& merchant_id) {
    SearchQuery query = query_;
    query.merchant_ids = {&merchant_id, 1};
    MerchantFilter visibility = *query_.visibility;
    visibility.restrict_to(query.merchant_ids);
    query.visibility = &visibility;
    query.limit = std::max(hits_.get_candidates_per_merchant(), kCalibratedLimit);
    query.min_score = std::max(query.min_score, hits_.get_score_bound(merchant_id));
    HitCollector merchant_hits(query.limit, query.group_by_product);
    merchant_hits.raise_best_score(hits_.get_best_score());
    run_pass(query, merchant_hits);
    for (const Hit& hit : merchant_hits.get_hits()) hits_.add_hit(hit);
  }

  // Returns false if a dominant merchant of `hits` interrupted the pass.
  bool run_pass(SearchQuery query, HitCollector& hits) {
    const Status interruption = absl::FailedPreconditionError("a merchant dominates the search");
    WorkUnits charged_work = 0;
    const auto checkpoint = [&](WorkUnits work) {
      RETURN_IF_ERROR(charge_work(query_, work - std::exchange(charged_work, work)));
      return hits.get_dominant_merchant() ? interruption : Status();
    };
    WorkBudget budget(Deadline::max(), checkpoint,
                      [this](WorkUnits work) { declare_work(query_, work); });
    query.budget = &budget;
    std::vector<SearchTarget> targets(targets_.begin(), targets_.end());
    for (SearchTarget& target : targets) target.is_proved = false;
    const SearchStatistics statistics = search_function_(query, targets, hits);
    statistics_.distance_count += statistics.distance_count;
    statistics_.page_read_count += statistics.page_read_count;
    statistics_.round_count += statistics.round_count;
    work_ += budget.get_spent_work();
    // If this stops the search, the next pass fails.
    charge_work(query_, budget.get_spent_work() - charged_work).IgnoreError();
    for (std::size_t index = 0; index < targets.size(); ++index) {
      if (targets[index].status == interruption) continue;
      SearchTarget& target = targets_[index];
      target.status.Update(targets[index].status);
      target.sufficient_best_score =
          std::max(target.sufficient_best_score, targets[index].sufficient_best_score);
      target.is_proved &= targets[index].is_proved;
      target.base_distances = targets[index].base_distances;
    }
    return budget.get_status() != interruption;
  }

  const SearchFunction search_function_;
  const SearchQuery& query_;
  const std::span<SearchTarget> targets_;
  HitCollector& hits_;
  SearchStatistics statistics_;
  WorkUnits work_ = 0;  // Since the last pass of the other merchants began.
};

}  // namespace

SearchStatistics search_under_cap(SearchFunction search_function, const SearchQuery& query,
                                  std::span<SearchTarget> targets, HitCollector& hits) {
  if (hits.get_max_per_merchant() == 0) return search_function(query, targets, hits);
  return CappedSearch(search_function, query, targets, hits).run_passes();
}

}  // namespace kestrel::index

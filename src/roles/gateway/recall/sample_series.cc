#include "roles/gateway/recall/sample_series.h"

#include <cmath>

#include "cluster/summary/recall_summary.h"

namespace kestrel::recall {
namespace {

constexpr double kTargetStandardError = 0.002;
constexpr double kTargetMissRateError = 0.003;
// Fewer samples can all be perfect although 1% of the searches find nothing.
constexpr std::size_t kMinPreciseCount = 600;

}  // namespace

void SampleSeries::add_sample(const Sample& sample, Clock::time_point now) {
  if (!sample.quality.ok()) {
    ++dropped_count_;
    ++failure_count_;
    last_error_ = get_message(sample.quality.status());
    return;
  }
  failure_count_ = 0;
  last_error_.clear();
  const std::optional<AnswerQuality> quality = *sample.quality;
  const bool is_repeated = std::erase_if(entries_, [&](const Entry& entry) {
                             return entry.source == sample.source && entry.id == sample.id;
                           }) > 0;
  if (quality) entries_.push_back({sample.source, sample.id, *quality, now});
  const bool is_query = sample.source == SampleSource::kQuery;
  stale_count_ = quality && !is_repeated ? 0 : stale_count_ + !is_query;
  empty_count_ = quality ? 0 : empty_count_ + !is_query;
  // The tier has become empty.
  if (empty_count_ >= kMaxUnsuccessfulCount) entries_.clear();
  const std::size_t query_count =
      std::ranges::count(entries_, SampleSource::kQuery, &Entry::source);
  needs_stored_image_ = is_query && (!quality || query_count < summary::kMinQuerySampleCount);
}

void SampleSeries::trim_samples(std::size_t capacity, Clock::time_point now) {
  while (entries_.size() > capacity ||
         (!entries_.empty() && now - entries_.front().measured_at > kMaxAge)) {
    entries_.pop_front();
  }
}

bool SampleSeries::is_precise(std::size_t gateway_count) const {
  const summary::RecallSummary own = summary::summarize_recall({make_report()});
  return own.sample_count * gateway_count >= kMinPreciseCount &&
         own.standard_error <= kTargetStandardError * std::sqrt(gateway_count) &&
         own.best_match_miss_rate_error <= kTargetMissRateError * std::sqrt(gateway_count);
}

pb::TierRecall SampleSeries::make_report() const {
  pb::TierRecall report;
  for (const Entry& entry : entries_) {
    pb::RecallSums& sums = entry.source == SampleSource::kQuery ? *report.mutable_queries()
                                                                : *report.mutable_stored_images();
    sums.set_count(sums.count() + 1);
    sums.set_sum(sums.sum() + entry.quality.recall);
    sums.set_squared_sum(sums.squared_sum() + entry.quality.recall * entry.quality.recall);
    sums.set_best_match_miss_count(sums.best_match_miss_count() +
                                   entry.quality.is_best_match_missing);
  }
  report.set_dropped_count(dropped_count_);
  report.set_last_error(last_error_);
  return report;
}

}  // namespace kestrel::recall

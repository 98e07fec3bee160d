#include "tools/load/search_results.h"

#include <algorithm>
#include <utility>

namespace kestrel::load {
namespace {

template <typename Total>
void add_counts(const pb::SearchCounts& counts, Total& total) {
  total.set_scheduled(total.scheduled() + counts.scheduled());
  total.set_complete(total.complete() + counts.complete());
  total.set_partial(total.partial() + counts.partial());
  total.set_refused(total.refused() + counts.refused());
  total.set_failed(total.failed() + counts.failed());
  total.set_max_ms(std::max(total.max_ms(), counts.max_ms()));
}

}  // namespace

void ClassResults::add_search(std::size_t second, SearchOutcome outcome, Clock::duration latency) {
  pb::SearchCounts counts;
  counts.set_scheduled(1);
  counts.set_complete(outcome == SearchOutcome::kComplete);
  counts.set_partial(outcome == SearchOutcome::kPartial);
  counts.set_refused(outcome == SearchOutcome::kRefused);
  counts.set_failed(outcome == SearchOutcome::kFailed);
  counts.set_max_ms(convert_to_ms(latency));
  counts_by_second.resize(std::max(counts_by_second.size(), second + 1));
  add_counts(counts, counts_by_second[second]);
  latencies.add_latency(latency);
}

ClassResults& ClassResults::operator+=(const ClassResults& other) {
  counts_by_second.resize(std::max(counts_by_second.size(), other.counts_by_second.size()));
  for (std::size_t second = 0; second < other.counts_by_second.size(); ++second) {
    add_counts(other.counts_by_second[second], counts_by_second[second]);
  }
  latencies += other.latencies;
  total_cost += other.total_cost;
  recall_samples.insert(recall_samples.end(), other.recall_samples.begin(),
                        other.recall_samples.end());
  return *this;
}

pb::SearchClassReport ClassResults::make_report() const {
  pb::SearchClassReport report;
  for (const pb::SearchCounts& counts : counts_by_second) add_counts(counts, report);
  report.set_p50_ms(latencies.get_quantile_ms(0.5));
  report.set_p99_ms(latencies.get_quantile_ms(0.99));
  report.set_p999_ms(latencies.get_quantile_ms(0.999));
  report.set_attempts(total_cost.attempt_count);
  report.set_extra_attempts(total_cost.extra_attempt_count);
  const double answer_count = std::max(1U, report.complete() + report.partial());
  report.set_partitions_per_search(total_cost.partition_count / answer_count);
  report.set_messages_per_search(total_cost.attempt_count / answer_count);
  report.set_page_reads_per_search(total_cost.page_read_count / answer_count);
  report.set_distances_per_search(total_cost.distance_count / answer_count);
  return report;
}

SearchResults& SearchResults::operator+=(const SearchResults& other) {
  for (std::size_t index = 0; index < classes.size(); ++index)
    classes[index] += other.classes[index];
  send_delays += other.send_delays;
  return *this;
}

void SearchResults::fill_report(pb::LoadReport& report) const {
  for (std::size_t index = 0; index < classes.size(); ++index) {
    if (index > kAllClassIndex && classes[index].counts_by_second.empty()) continue;
    (*report.mutable_searches())[kSearchClasses[index].name] = classes[index].make_report();
  }
  const auto get_counts = [](const ClassResults& results, std::size_t second) {
    return second < results.counts_by_second.size() ? results.counts_by_second[second]
                                                    : pb::SearchCounts();
  };
  const ClassResults& hot = classes[kHotClassIndex];
  const ClassResults& all = classes[kAllClassIndex];
  const std::size_t second_count =
      std::max(hot.counts_by_second.size(), all.counts_by_second.size());
  for (std::size_t second = 0; second < second_count; ++second) {
    pb::TimelineSecond& entry = *report.add_timeline();
    *entry.mutable_hot() = get_counts(hot, second);
    *entry.mutable_all() = get_counts(all, second);
  }
  *report.mutable_send_delay() = send_delays.make_report();
}

pb::WorkerReport SearchResults::encode() const {
  pb::WorkerReport report;
  for (const ClassResults& results : classes) {
    pb::WorkerClassResults& encoded = *report.add_classes();
    encoded.mutable_counts_by_second()->Assign(results.counts_by_second.begin(),
                                               results.counts_by_second.end());
    *encoded.mutable_latencies() = results.latencies.encode();
    encoded.set_partition_count(results.total_cost.partition_count);
    encoded.set_attempt_count(results.total_cost.attempt_count);
    encoded.set_extra_attempt_count(results.total_cost.extra_attempt_count);
    encoded.set_page_read_count(results.total_cost.page_read_count);
    encoded.set_distance_count(results.total_cost.distance_count);
  }
  *report.mutable_send_delays() = send_delays.encode();
  return report;
}

Result<SearchResults> SearchResults::decode(const pb::WorkerReport& report) {
  if (std::cmp_not_equal(report.classes_size(), kSearchClasses.size())) {
    return make_error(StatusCode::kInvalidArgument,
                      "a worker reported {} search classes, expected {}: run the same release",
                      report.classes_size(), kSearchClasses.size());
  }
  SearchResults results;
  for (std::size_t index = 0; index < kSearchClasses.size(); ++index) {
    const pb::WorkerClassResults& encoded = report.classes(index);
    results.classes[index] = {
        {encoded.counts_by_second().begin(), encoded.counts_by_second().end()},
        LatencyHistogram::decode(encoded.latencies()),
        {encoded.partition_count(), encoded.attempt_count(), encoded.extra_attempt_count(),
         encoded.page_read_count(), encoded.distance_count()}};
  }
  results.send_delays = LatencyHistogram::decode(report.send_delays());
  return results;
}

}  // namespace kestrel::load

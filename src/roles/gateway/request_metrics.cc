#include "roles/gateway/request_metrics.h"

#include <algorithm>

namespace kestrel::gateway {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;

constexpr const char* kSearchLatencyHelp = "Latency of searches, by the tiers that they read.";

double convert_to_seconds(Clock::duration duration) {
  return std::chrono::duration<double>(duration).count();
}

void add_series(const ClientMetric& series, MetricFamily& family) {
  const auto total = std::ranges::find(family.metric, series.label, &ClientMetric::label);
  if (total == family.metric.end()) return family.metric.push_back(series);
  total->counter.value += series.counter.value;
  total->histogram.sample_count += series.histogram.sample_count;
  total->histogram.sample_sum += series.histogram.sample_sum;
  for (std::size_t index = 0; index < series.histogram.bucket.size(); ++index) {
    total->histogram.bucket[index].cumulative_count +=
        series.histogram.bucket[index].cumulative_count;
  }
}

}  // namespace

RequestMetrics::RequestMetrics()
    : hot_search_latency_(
          add_histogram("kestrel_search_duration_seconds", kSearchLatencyHelp, {{"tiers", "hot"}})),
      cold_search_latency_(
          add_histogram("kestrel_search_duration_seconds", kSearchLatencyHelp, {{"tiers", "all"}})),
      partial_searches_(add_counter("kestrel_partial_searches_total",
                                    "Searches with a requested range that was not covered.")),
      refused_reads_(
          add_counter("kestrel_refused_reads_total", "Reads refused with visibility_unconfirmed.")),
      attempts_(
          add_counter("kestrel_search_attempts_total", "Requests that searches sent to nodes.")),
      extra_attempts_(add_counter("kestrel_search_extra_attempts_total",
                                  "Hedges and retries among the attempts.")),
      uploaded_images_(
          add_counter("kestrel_uploaded_images_total", "Images in acknowledged uploads.")) {}

void RequestMetrics::record_response(std::string_view endpoint, int status,
                                     Clock::duration latency) {
  ResponseSeries& series = responses_[{endpoint, status}];
  if (series.count == nullptr) {
    const std::string name(endpoint);
    series.count = &add_counter("kestrel_http_responses_total", "HTTP responses.",
                                {{"endpoint", name}, {"status", std::to_string(status)}});
    series.latency = &add_histogram("kestrel_http_duration_seconds", "Latency of HTTP responses.",
                                    {{"endpoint", name}});
  }
  series.count->Increment();
  series.latency->Observe(convert_to_seconds(latency));
}

void RequestMetrics::record_search(const query::ReadResult& result, Clock::duration latency) {
  const auto& ranges = result.coverage.ranges;
  const bool has_read_cold_tier = !ranges.empty() && ranges[0].tier == Tier::kCold &&
                                  ranges[0].outcome.status != query::RangeStatus::kNotRequested;
  (has_read_cold_tier ? cold_search_latency_ : hot_search_latency_)
      .Observe(convert_to_seconds(latency));
  if (result.coverage.is_partial()) partial_searches_.Increment();
  attempts_.Increment(result.statistics.attempt_count);
  extra_attempts_.Increment(result.statistics.extra_attempt_count);
}

std::vector<MetricFamily> RequestMetrics::collect_families(
    const std::deque<RequestMetrics>& loops) {
  std::vector<MetricFamily> totals;
  for (const RequestMetrics& metrics : loops) {
    for (MetricFamily& family : metrics.registry_.Collect()) {
      const auto total = std::ranges::find(totals, family.name, &MetricFamily::name);
      if (total == totals.end()) {
        totals.push_back(std::move(family));
      } else {
        for (const ClientMetric& series : family.metric) add_series(series, *total);
      }
    }
  }
  return totals;
}

prometheus::Counter& RequestMetrics::add_counter(const std::string& name, const std::string& help,
                                                 const prometheus::Labels& labels) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry_).Add(labels);
}

prometheus::Histogram& RequestMetrics::add_histogram(const std::string& name,
                                                     const std::string& help,
                                                     const prometheus::Labels& labels) {
  const prometheus::Histogram::BucketBoundaries boundaries = {
      0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.01, 0.02,
      0.03,    0.05,   0.1,   0.15,  0.25,  0.4,   1,    5};
  return prometheus::BuildHistogram().Name(name).Help(help).Register(registry_).Add(labels,
                                                                                    boundaries);
}

}  // namespace kestrel::gateway

#pragma once

#include <absl/container/flat_hash_map.h>
#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <deque>

#include "roles/gateway/query/read.h"

namespace kestrel::gateway {

// The counters of one event loop, which no other loop writes. Record only on that loop.
class RequestMetrics {
 public:
  RequestMetrics();

  // `endpoint` must have static storage.
  void record_response(std::string_view endpoint, int status, Clock::duration latency);
  void record_search(const query::ReadResult& result, Clock::duration latency);
  void record_refused_read() { refused_reads_.Increment(); }
  void record_upload(std::size_t image_count) { uploaded_images_.Increment(image_count); }

  // Sums the series of every loop. Thread-safe.
  static std::vector<prometheus::MetricFamily> collect_families(
      const std::deque<RequestMetrics>& loops);

 private:
  prometheus::Counter& add_counter(const std::string& name, const std::string& help,
                                   const prometheus::Labels& labels = {});
  prometheus::Histogram& add_histogram(const std::string& name, const std::string& help,
                                       const prometheus::Labels& labels);

  struct ResponseSeries {
    prometheus::Counter* count = nullptr;
    prometheus::Histogram* latency = nullptr;
  };

  prometheus::Registry registry_;
  absl::flat_hash_map<std::pair<std::string_view, int>, ResponseSeries> responses_;
  prometheus::Histogram& hot_search_latency_;
  prometheus::Histogram& cold_search_latency_;
  prometheus::Counter& partial_searches_;
  prometheus::Counter& refused_reads_;
  prometheus::Counter& attempts_;
  prometheus::Counter& extra_attempts_;
  prometheus::Counter& uploaded_images_;
};

}  // namespace kestrel::gateway

#pragma once

#include <array>
#include <vector>

#include "tools/load/latency_histogram.h"
#include "tools/load/search_class.h"

namespace kestrel::load {

enum class SearchOutcome { kComplete, kPartial, kRefused, kFailed };

// The measurements of one search class.
struct ClassResults {
  // `second` counts from the start of the measured interval to the search's scheduled time.
  void add_search(std::size_t second, SearchOutcome outcome, Clock::duration latency);
  ClassResults& operator+=(const ClassResults& other);
  pb::SearchClassReport make_report() const;

  std::vector<pb::SearchCounts> counts_by_second;
  LatencyHistogram latencies;
  SearchCost total_cost;
  std::vector<AnsweredSearch> recall_samples;
  std::size_t sample_candidate_count = 0;
};

struct SearchResults {
  SearchResults& operator+=(const SearchResults& other);
  // Sets `searches`, `timeline` and `send_delay`.
  void fill_report(pb::LoadReport& report) const;
  // The encoding omits the recall samples.
  pb::WorkerReport encode() const;
  static Result<SearchResults> decode(const pb::WorkerReport& report);

  std::array<ClassResults, kSearchClasses.size()> classes;
  LatencyHistogram send_delays;
};

}  // namespace kestrel::load

#pragma once

#include <list>

#include "tools/load/search_driver.h"

namespace kestrel::load {

// The search threads of one process during one trial. Its methods are those of SearchDriver.
class SearchGroup {
 public:
  // Blocks until every thread has connected. Borrows `context`.
  SearchGroup(SearchContext& context, BenchOptions options, LogPosition watermark);

  void start_searches(const TrialSchedule& schedule);
  void stop_searches(Clock::time_point end_time);
  SearchResults collect_results();

 private:
  BenchOptions options_;
  std::list<SearchDriver> drivers_;
};

}  // namespace kestrel::load

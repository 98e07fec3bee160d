#include "tools/load/search_group.h"

#include <thread>

namespace kestrel::load {
namespace {

constexpr double kSearchRatePerThread = 8'000;

}  // namespace

SearchGroup::SearchGroup(SearchContext& context, BenchOptions options, LogPosition watermark)
    : options_(std::move(options)) {
  if (options_.search_thread_count == 0) {
    options_.search_thread_count = std::min<std::size_t>(
        1 + options_.search_rate / kSearchRatePerThread, std::thread::hardware_concurrency());
  }
  while (drivers_.size() < options_.search_thread_count) {
    drivers_.emplace_back(context, options_, watermark);
  }
}

void SearchGroup::start_searches(const TrialSchedule& schedule) {
  for (SearchDriver& driver : drivers_) driver.start_searches(schedule);
}

void SearchGroup::stop_searches(Clock::time_point end_time) {
  for (SearchDriver& driver : drivers_) driver.stop_searches(end_time);
}

SearchResults SearchGroup::collect_results() {
  SearchResults results;
  for (SearchDriver& driver : drivers_) results += driver.collect_results();
  return results;
}

}  // namespace kestrel::load

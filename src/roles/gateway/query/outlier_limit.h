#pragma once

#include "base/types.h"
#include "roles/gateway/query/quantile_tracker.h"

namespace kestrel::query {

// An outlier is a query that resembles nothing in the corpus, and costs tens of ordinary searches.
// This limits the work of one API key's outliers, in one tier and event loop, to a share of its
// other work. Work is in index::WorkUnits. Not thread-safe. See journal/work-budget.md.
class OutlierLimit {
 public:
  // Takes the distances of a search's best and last hit so far, and learns from them.
  bool classify_search(float best_distance, float last_distance);
  // Whether the key does enough ordinary work for a limit, and its outliers have had their share.
  bool is_exhausted(Clock::time_point now);
  void add_ordinary_work(double work, Clock::time_point now);
  void add_outlier_work(double work, Clock::time_point now);
  // Whether it has seen no work for so long that it can be forgotten.
  bool is_idle(Clock::time_point now) const;

 private:
  void decay_work(Clock::time_point now);

  // Starts at the largest distance, so nothing is an outlier before it has learned.
  QuantileTracker last_distance_{
      .quantile = 0.9, .step = 0.02, .min_value = 0.01, .max_value = 2, .value = 2};
  // Sums that decay with a time constant of one second.
  double ordinary_work_ = 0;
  double outlier_work_ = 0;
  Clock::time_point decayed_at_;
};

}  // namespace kestrel::query

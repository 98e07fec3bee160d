// Combines the samples of recall that gateways report in their heartbeats.
#pragma once

#include <cmath>
#include <string>
#include <vector>

#include "base/tier.h"
#include "cluster/proto/log.pb.h"

namespace kestrel::summary {

// With fewer samples of buyers' queries, those of stored images count too.
inline constexpr std::uint64_t kMinQuerySampleCount = 20;

struct RecallSummary {
  double recall = NAN;          // NaN without samples.
  double standard_error = NAN;  // NaN with fewer than 2.
  // The share of the samples whose answer lacks the nearest product, and its standard error.
  double best_match_miss_rate = NAN;
  double best_match_miss_rate_error = NAN;
  std::uint64_t sample_count = 0;
  std::uint64_t query_sample_count = 0;  // Included in sample_count.
  std::uint64_t dropped_count = 0;
  std::string last_error;

  // A buyer's photo may have no clear best match. The query of a stored image always has one, and
  // reposted photos are a small share of those, so a far lower rate shows a fault.
  double get_max_best_match_miss_rate() const {
    return query_sample_count == sample_count ? 0.01 : 0.002;
  }
  bool is_best_match_miss_rate_high() const {
    return best_match_miss_rate - best_match_miss_rate_error > get_max_best_match_miss_rate();
  }
};

RecallSummary summarize_recall(const std::vector<pb::TierRecall>& reports);

// Ignores silent gateways.
RecallSummary summarize_background_recall(const pb::ClusterStatus& cluster, Tier tier);

}  // namespace kestrel::summary

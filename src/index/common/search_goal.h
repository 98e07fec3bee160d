// What both tiers share in following a SearchGoal.
#pragma once

#include <algorithm>

#include "index/common/segment_index.h"

namespace kestrel::index {

// Returns the min_score of a search for the best match, which is just below the best score so far.
inline float get_min_match_score(const HitCollector& hits) {
  // Without a near match, the other hits lie within this multiple of the best one's squared
  // distance. The search passes them anyway, and meets those that lie apart as a best match does.
  constexpr float kMaxSquaredDistanceRatio = 1.5F;
  return 1 - kMaxSquaredDistanceRatio * std::max(1 - hits.get_match_score(), 0.0F);
}

// Returns `query`, with that min_score if its goal is kBestMatch.
inline SearchQuery apply_goal(SearchQuery query, const HitCollector& hits) {
  if (query.goal == SearchGoal::kBestMatch)
    query.min_score = std::max(query.min_score, get_min_match_score(hits));
  return query;
}

// True if SearchGoal::kBestMatch must follow the SearchGoal::kHits of `target`.
inline bool needs_best_match(const SearchTarget& target, const HitCollector& hits) {
  return target.status.ok() && hits.get_match_score() < target.sufficient_best_score;
}

}  // namespace kestrel::index

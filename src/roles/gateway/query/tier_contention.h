#pragma once

#include "base/tier.h"
#include "base/types.h"
#include "cluster/proto/search.pb.h"

namespace kestrel::query {

// Detects that hot reads take the CPU time that the cold nodes of the same machines lack. Both
// tiers are then one resource, and only fewer admissions give cold reads their part of it. A cold
// tier that is slow for another reason must not delay any hot read. Not thread-safe. See
// journal/overload-of-both-tiers.md.
class TierContention {
 public:
  void add_response(Tier tier, const pb::ReadResponse& response, Clock::time_point now);
  bool is_contended(Clock::time_point now) const { return now < contended_until_; }

 private:
  float hot_cpu_share_ = 0;  // A moving average over responses.
  Deadline contended_until_;
};

}  // namespace kestrel::query

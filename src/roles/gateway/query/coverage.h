// Converts what replies confirmed into the position ranges that an answer reports.
#pragma once

#include <absl/container/inlined_vector.h>

#include <string_view>

#include "roles/gateway/query/position_history.h"
#include "roles/gateway/query/topology.h"

namespace kestrel::query {

enum class RangeStatus : std::uint8_t { kNotRequested, kCovered, kPartial, kMissing };

enum class Failure : std::uint8_t {
  kNone,
  kTimeout,
  kUnavailable,
  kOverloaded,
  kLagging,
  kNotLoaded,
  kCorrupt,
  kImportPending,
  kWorkLimit,
};

std::string_view get_status_name(RangeStatus status);
std::string_view get_failure_name(Failure failure);

struct TierOutcome {
  RangeStatus status = RangeStatus::kNotRequested;
  Failure failure = Failure::kNone;  // Set if and only if `status` is kPartial or kMissing.
};

// Both bounds are inclusive.
struct CoverageRange {
  Tier tier;
  LogPosition from_position;
  LogPosition to_position;
  TimeMs from_time_ms;
  TimeMs to_time_ms;
  TierOutcome outcome;
};

struct Coverage {
  LogPosition watermark = 0;
  LogPosition read_position = 0;
  // Non-empty, ascending ranges that span [1, read_position].
  absl::InlinedVector<CoverageRange, 2> ranges;

  bool is_full() const;
  bool is_partial() const { return find_incomplete_range() != nullptr; }
  // Returns the first requested range that is not covered, or null.
  const CoverageRange* find_incomplete_range() const;
};

// Requires read_record.position >= manifest.watermark().
Coverage compute_coverage(const pb::Manifest& manifest, const AppliedRecord& read_record,
                          const PerTier<TierOutcome>& outcomes);

}  // namespace kestrel::query

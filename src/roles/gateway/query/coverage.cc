#include "roles/gateway/query/coverage.h"

#include <algorithm>

#include "cluster/manifest/append.h"
#include "cluster/manifest/layout.h"
#include "cluster/manifest/time_bounds.h"

namespace kestrel::query {

std::string_view get_status_name(RangeStatus status) {
  static constexpr std::string_view kNames[] = {"not_requested", "covered", "partial", "missing"};
  return kNames[static_cast<std::size_t>(status)];
}

std::string_view get_failure_name(Failure failure) {
  static constexpr std::string_view kNames[] = {"none",       "timeout",        "unavailable",
                                                "overloaded", "lagging",        "not_loaded",
                                                "corrupt",    "import_pending", "work_limit"};
  return kNames[static_cast<std::size_t>(failure)];
}

bool Coverage::is_full() const {
  return std::ranges::all_of(
      ranges, [](const auto& range) { return range.outcome.status == RangeStatus::kCovered; });
}

const CoverageRange* Coverage::find_incomplete_range() const {
  for (const CoverageRange& range : ranges) {
    if (range.outcome.failure != Failure::kNone) return &range;
  }
  return nullptr;
}

Coverage compute_coverage(const pb::Manifest& manifest, const AppliedRecord& read_record,
                          const PerTier<TierOutcome>& outcomes) {
  Coverage coverage{manifest.watermark(), read_record.position};
  LogPosition next_position = 1;
  const auto add_range = [&](Tier tier, LogPosition to_position, TimeMs from_time_ms,
                             TimeMs to_time_ms, TierOutcome outcome) {
    to_position = std::min(to_position, read_record.position);
    if (to_position < next_position) return;
    coverage.ranges.push_back({tier, next_position, to_position, std::min(from_time_ms, to_time_ms),
                               to_time_ms, outcome});
    next_position = to_position + 1;
  };

  const pb::PendingImport& pending = manifest.pending_import();
  const TierOutcome pending_outcome{RangeStatus::kMissing, Failure::kImportPending};
  // The reserved positions hold nothing but the import, and lie in either tier. The rows of an
  // appending import belong to the catalog only from its commit on.
  if (pending.id() != 0 && !pending.is_append()) {
    const bool is_cold_requested = outcomes[kCold].status != RangeStatus::kNotRequested;
    add_range(kCold, std::min(manifest.watermark(), pending.last_position()),
              pending.first_time_ms(), pending.last_time_ms(),
              is_cold_requested ? pending_outcome : outcomes[kCold]);
    add_range(kHot, pending.last_position(), pending.first_time_ms(), pending.last_time_ms(),
              pending_outcome);
  }
  TimeMs hot_time_ms = manifest::get_min_hot_time_ms(manifest);
  // Uploads that precede a bulk import get their own range while their times overlap the hot tier.
  const pb::EarlierUploads& earlier = manifest.earlier_uploads();
  const LogPosition earlier_position =
      earlier.last_time_ms() >= hot_time_ms ? earlier.last_position() : 0;
  const TimeMs earlier_cold_time_ms = manifest.watermark() < earlier.last_position()
                                          ? earlier.watermark_time_ms()
                                          : earlier.last_time_ms();
  add_range(kCold, std::min(earlier_position, manifest.watermark()), earlier.first_time_ms(),
            earlier_cold_time_ms, outcomes[kCold]);
  // Likewise for appended images, which have the lowest positions.
  if (manifest.last_appended_time_ms() > manifest.watermark_time_ms()) {
    add_range(kCold, manifest::get_last_appended_position(manifest), manifest.first_time_ms(),
              manifest.last_appended_time_ms(), outcomes[kCold]);
  }
  add_range(kCold, manifest.watermark(), manifest.first_time_ms(), manifest.watermark_time_ms(),
            outcomes[kCold]);
  add_range(kHot, earlier_position, earlier_cold_time_ms, earlier.last_time_ms(), outcomes[kHot]);
  if (manifest.has_pending_import() && pending.id() == 0) {
    add_range(kHot, pending.first_position() - 1, hot_time_ms, read_record.time_ms, outcomes[kHot]);
    add_range(kHot, pending.last_position(), pending.first_time_ms(), pending.last_time_ms(),
              pending_outcome);
    if (const pb::Job* job = manifest::find_job(manifest, pb::JOB_KIND_IMPORT)) {
      hot_time_ms = std::max(hot_time_ms, job->started_at_ms());
    }
  }
  add_range(kHot, read_record.position, hot_time_ms, read_record.time_ms, outcomes[kHot]);
  return coverage;
}

}  // namespace kestrel::query

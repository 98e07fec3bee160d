#include "roles/gateway/query/tier_coverage.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "roles/gateway/query/read_messages.h"

namespace kestrel::query {
namespace {

// A node that reports no scores has searched its segments for the best match too.
float find_sufficient_best_score(const pb::ReadResponse& response, int begin, int end) {
  const auto& scores = response.sufficient_best_scores();
  return scores.empty() || begin == end
             ? -HUGE_VALF
             : *std::max_element(scores.begin() + begin, scores.begin() + end);
}

bool are_segments_proved(const pb::ReadResponse& response, int begin, int end) {
  const auto& flags = response.proved_flags();
  return begin == end || (end <= flags.size() &&
                          std::all_of(flags.begin() + begin, flags.begin() + end, std::identity()));
}

}  // namespace

bool TierCoverage::accept_response(const TargetIndexes& indexes, NodeHealth& node, bool is_count,
                                   bool is_fallback, const pb::ReadResponse* response) {
  int segment_count = 0;
  for (const std::uint32_t index : indexes) {
    segment_count += targets[index].partition->segment_ids.size();
    targets[index].failure = Failure::kUnavailable;
  }
  if (response == nullptr || response->outcomes_size() != segment_count ||
      (!response->sufficient_best_scores().empty() &&
       response->sufficient_best_scores_size() != segment_count) ||
      (is_count && response->image_counts_size() != segment_count &&
       std::ranges::count(response->outcomes(), pb::TARGET_OUTCOME_COMPLETE) > 0)) {
    return false;
  }
  const std::int64_t unpruned_count = std::int64_t{segment_count} - response->pruned_target_count();
  bool has_result = false;
  int outcome_index = 0;
  for (const std::uint32_t index : indexes) {
    Target& target = targets[index];
    target.failure = Failure::kNone;
    const int first_outcome_index = outcome_index;
    const bool is_pruned = outcome_index >= unpruned_count;
    std::uint64_t image_count = 0;
    for (const SegmentId segment_id : target.partition->segment_ids) {
      const Failure failure = convert_outcome(response->outcomes(outcome_index));
      if (failure == Failure::kNotLoaded || failure == Failure::kCorrupt)
        node.mark_segment_unready(segment_id);
      if (failure != Failure::kNone) {
        target.failure = failure;
      } else if (is_count) {
        image_count += response->image_counts(outcome_index);
      }
      ++outcome_index;
    }
    const bool is_searched = target.failure == Failure::kNone && !is_pruned;
    has_result |= is_searched || target.failure == Failure::kWorkLimit;
    if (target.is_complete) continue;
    target.is_truncated |= target.failure == Failure::kWorkLimit;
    if (is_searched && !std::exchange(target.is_counted, true)) ++searched_count_;
    if (is_fallback && target.failure == Failure::kNone) target.failure = Failure::kTimeout;
    target.is_complete = target.failure == Failure::kNone;
    target.is_pruned = target.is_complete && is_pruned;
    if (!target.is_complete || is_pruned) continue;
    image_count_ += image_count;
    target.is_proved = are_segments_proved(*response, first_outcome_index, outcome_index);
    target.sufficient_best_score =
        find_sufficient_best_score(*response, first_outcome_index, outcome_index);
  }
  has_result_ |= has_result;
  return has_result;
}

bool TierCoverage::has_open_target() const {
  return std::ranges::any_of(get_needed_targets(), [](const Target& target) {
    return !target.is_complete && target.pending_count > 0;
  });
}

TierOutcome TierCoverage::get_outcome() const {
  const std::span<const Target> needed = get_needed_targets();
  const auto incomplete = std::ranges::find(needed, false, &Target::is_complete);
  if (incomplete == needed.end()) return {RangeStatus::kCovered};
  return {has_result_ ? RangeStatus::kPartial : RangeStatus::kMissing,
          incomplete->is_truncated ? Failure::kWorkLimit : incomplete->failure};
}

}  // namespace kestrel::query

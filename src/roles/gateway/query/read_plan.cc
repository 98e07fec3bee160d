#include "roles/gateway/query/read_plan.h"

#include <algorithm>
#include <utility>

#include "roles/gateway/query/image_merge.h"

namespace kestrel::query {
namespace {

// A longer execution would end with a read position outside the freshness bound.
constexpr auto kMaxPlanDuration = std::chrono::seconds(3);

}  // namespace

Deadline get_cutoff(const ReadSpec& spec, Tier tier) {
  return spec.received_at + spec.timeout * (tier == kHot ? 85 : 75) / 100;
}

ReadPlan::ReadPlan(const ReadSpec& spec, std::shared_ptr<const ClusterView> view,
                   PerTier<TierPolicy>& policies, const PositionHistory& history,
                   LogPosition min_position, Clock::time_point now)
    : spec_(spec), view_(std::move(view)) {
  LogPosition position = history.get_newest().position;
  for (const Tier tier : kTiers) {
    if (tier == kCold && spec.tiers == TierSelection::kHotOnly) continue;
    const Deadline cutoff = std::min(get_cutoff(spec, tier), now + kMaxPlanDuration);
    MergedHits& hits = tier == kCold && spec.request.has_search() ? cold_search_hits_ : hits_;
    const TierRead& read = tiers_[tier].emplace(tier, spec, get_topology(), view_->nodes,
                                                policies[tier], hits, min_position, cutoff);
    position = std::min(position, read.estimate_position(history, now));
  }
  read_record_ = history.round_up(std::max(position, min_position));

  active_tiers_[kHot] = &*tiers_[kHot];
  active_tiers_[kHot]->start_read(now);
  if (spec.tiers == TierSelection::kAuto) {
    cold_start_deadline_ = spec.received_at + spec.timeout / 3;
  } else if (spec.tiers == TierSelection::kAll) {
    cold_start_deadline_ = now;
  }
}

void ReadPlan::advance_clock(Clock::time_point now) {
  if (spec_.is_hidden && !hits_.images.empty() &&
      spec_.is_hidden(hits_.images.front(), get_read_position())) {
    hits_ = {};
  }
  TierRead& hot = *active_tiers_[kHot];
  hot.advance_clock(now);
  // With kAuto, the hot tier decides whether the answer has cold hits, so it cannot rely on one.
  if (spec_.tiers != TierSelection::kAll) hot.advance_match_round({}, now);
  has_hot_match_ =
      spec_.tiers == TierSelection::kAuto && !hits_.images.empty() &&
      hits_.images.front().score >= std::max(spec_.match_score, spec_.min_score.value_or(-1));
  if (has_hot_match_) cold_start_deadline_.reset();
  if (cold_start_deadline_ && (hot.is_finished() || now >= *cold_start_deadline_))
    start_cold_tier(now);
  TierRead* cold = active_tiers_[kCold];
  if (cold == nullptr) return;
  if (has_hot_match_) return cold->shed_read();
  cold->advance_clock(now);
  hot.advance_match_round(cold->get_hit_rounds_result(), now);
  cold->advance_match_round(hot.get_hit_rounds_result(), now);
  // The API reports an image as absent only if every partition has answered.
  const auto is_covered = [](const TierRead* tier) {
    return tier->get_outcome().status == RangeStatus::kCovered;
  };
  if (spec_.request.has_lookup() && hits_.images.empty() && !spec_.reads_only_candidates &&
      std::ranges::all_of(active_tiers_, is_covered)) {
    for (TierRead* tier : active_tiers_) tier->add_remaining_partitions(now);
  }
}

void ReadPlan::shed_cold_tier(Clock::time_point now) {
  active_tiers_[kCold]->shed_read();
  advance_clock(now);
}

void ReadPlan::lower_cutoff(Deadline cutoff) {
  for (std::optional<TierRead>& tier : tiers_) {
    if (tier) tier->lower_cutoff(cutoff);
  }
}

void ReadPlan::start_cold_tier(Clock::time_point now) {
  cold_start_deadline_.reset();
  active_tiers_[kCold] = &*tiers_[kCold];
  active_tiers_[kCold]->start_read(now);
}

Deadline ReadPlan::get_next_wakeup() const {
  Deadline wakeup = cold_start_deadline_.value_or(Deadline::max());
  for (const TierRead* tier : active_tiers_) {
    if (tier != nullptr) wakeup = std::min(wakeup, tier->get_next_wakeup());
  }
  return wakeup;
}

bool ReadPlan::is_finished() const {
  // At one read position an image has at most one unmasked copy.
  if (spec_.request.has_lookup() && !hits_.images.empty()) return true;
  return !cold_start_deadline_ && std::ranges::all_of(active_tiers_, [](const TierRead* tier) {
    return tier == nullptr || tier->is_finished();
  });
}

ReadResult ReadPlan::take_result() {
  if (!has_hot_match_ && !cold_search_hits_.images.empty()) {
    std::ranges::copy(cold_search_hits_.images, std::back_inserter(hits_.images));
    merge_images(spec_.request, hits_.images);
  }
  ReadResult result{std::move(hits_.images), hits_.vector};
  PerTier<TierOutcome> outcomes;
  const float best_score = result.images.empty() ? -HUGE_VALF : result.images.front().score;
  result.statistics.is_first_hit_exact = true;
  for (const Tier tier : kTiers) {
    if (active_tiers_[tier] == nullptr || (tier == kCold && has_hot_match_)) continue;
    active_tiers_[tier]->add_to_result(result);
    result.statistics.is_first_hit_exact &= active_tiers_[tier]->is_best_score_proved(best_score);
    outcomes[tier] = active_tiers_[tier]->get_outcome();
  }
  if (spec_.min_score) {
    std::erase_if(result.images, [&](const Image& hit) { return hit.score < spec_.min_score; });
  }
  result.coverage = compute_coverage(get_topology().manifest, read_record_, outcomes);
  return result;
}

}  // namespace kestrel::query

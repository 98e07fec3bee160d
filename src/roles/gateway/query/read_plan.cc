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
    active_tiers_[tier] = &tiers_[tier].emplace(tier, spec, get_topology(), view_->nodes,
                                                policies[tier], cutoff, now);
    position = std::min(position, active_tiers_[tier]->estimate_position(history, now));
  }
  read_record_ = history.round_up(std::max(position, min_position));
  if (spec.tiers == TierSelection::kAuto) std::swap(deferred_cold_tier_, active_tiers_[kCold]);
}

void ReadPlan::advance_clock(Clock::time_point now) {
  TierRead& hot = *active_tiers_[kHot];
  hot.advance_clock(now);
  if (deferred_cold_tier_ != nullptr) {
    if (!hot.get_images().empty() &&
        hot.get_images().front().score >=
            std::max(spec_.match_score, spec_.min_score.value_or(-1))) {
      deferred_cold_tier_ = nullptr;
    } else if (hot.is_finished() || now >= get_latest_cold_start()) {
      std::swap(deferred_cold_tier_, active_tiers_[kCold]);
    }
  }
  if (active_tiers_[kCold] != nullptr) active_tiers_[kCold]->advance_clock(now);
}

Deadline ReadPlan::get_next_wakeup() const {
  Deadline wakeup = deferred_cold_tier_ != nullptr ? get_latest_cold_start() : Deadline::max();
  for (const TierRead* tier : active_tiers_) {
    if (tier != nullptr) wakeup = std::min(wakeup, tier->get_next_wakeup());
  }
  return wakeup;
}

bool ReadPlan::is_finished() const {
  bool are_all_finished = deferred_cold_tier_ == nullptr;
  for (const TierRead* tier : active_tiers_) {
    if (tier == nullptr) continue;
    // At one read position an image has at most one unmasked copy.
    if (spec_.request.has_lookup() && !tier->get_images().empty()) return true;
    are_all_finished &= tier->is_finished();
  }
  return are_all_finished;
}

ReadResult ReadPlan::make_result() const {
  ReadResult result;
  PerTier<TierOutcome> outcomes;
  for (const Tier tier : kTiers) {
    if (active_tiers_[tier] == nullptr) continue;
    active_tiers_[tier]->add_to_result(result);
    outcomes[tier] = active_tiers_[tier]->get_outcome();
  }
  if (active_tiers_[kCold] != nullptr) merge_images(spec_.request, result.images);
  if (spec_.min_score) {
    std::erase_if(result.images, [&](const Image& hit) { return hit.score < spec_.min_score; });
  }
  result.coverage = compute_coverage(get_topology().manifest, read_record_, outcomes);
  return result;
}

Deadline ReadPlan::get_latest_cold_start() const { return spec_.received_at + spec_.timeout / 3; }

}  // namespace kestrel::query

#include "roles/gateway/query/tier_contention.h"

namespace kestrel::query {
namespace {

// With less, the cold tier would gain too little from the refusal of hot reads.
constexpr float kMinHotCpuShare = 0.15F;
// If both tiers together use less, other processes would get the time that refusals free.
constexpr float kMinSearchCpuShare = 0.5F;
constexpr float kHotResponseWeight = 1.0F / 16;
// A node stops yielding for a moment whenever its pauses leave the machine idle.
constexpr auto kContentionDuration = std::chrono::seconds(1);

}  // namespace

void TierContention::add_response(Tier tier, const pb::ReadResponse& response,
                                  Clock::time_point now) {
  const float share = response.cpu_share();
  if (tier == kHot) {
    hot_cpu_share_ += kHotResponseWeight * (share - hot_cpu_share_);
  } else if (response.is_yielding() && std::min(hot_cpu_share_, 1 - share) >= kMinHotCpuShare &&
             hot_cpu_share_ + share >= kMinSearchCpuShare) {
    contended_until_ = now + kContentionDuration;
  }
}

}  // namespace kestrel::query

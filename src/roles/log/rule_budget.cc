#include "roles/log/rule_budget.h"

#include "base/tier.h"

namespace kestrel::log {
namespace {

// Less than any process needs besides rules.
constexpr std::uint64_t kMinLimitBytes = 16 << 20;
// Small writes, such as the block of one buyer, have a higher limit.
constexpr std::uint64_t kMaxSmallWriteBytes = 32 << 10;
// A node that is silent for longer may have been removed.
constexpr auto kNodeRetention = std::chrono::minutes(5);

std::uint64_t estimate_growth(const visibility::RuleSet& rules,
                              const pb::VisibilityChanges& changes) {
  std::uint64_t growth = 0;
  for (const pb::VisibilityChange& change : changes.changes()) {
    const std::uint64_t added_bytes = visibility::estimate_list_bytes(
        change.approve_buyers_size() + change.block_buyers_size(), change.exclude_regions_size());
    growth += added_bytes;
    const visibility::MerchantRule* rule = rules.find_rule(change.merchant_id());
    if (rule == nullptr) {
      growth += visibility::kBytesPerMerchant;
    } else if (change.replace()) {
      growth -= std::min(added_bytes, visibility::estimate_list_bytes(*rule));
    }
  }
  return growth;
}

}  // namespace

void RuleBudget::record_heartbeat(const pb::NodeStatus& node, Clock::time_point now) {
  const bool is_search_node =
      node.role() == get_tier_name(Tier::kHot) || node.role() == get_tier_name(Tier::kCold);
  if (!is_search_node && node.role() != "gateway") return;
  const std::uint64_t capacity = node.memory_capacity_bytes();
  std::uint64_t free_bytes = capacity;
  for (const pb::SegmentStatus& segment : node.segments())
    free_bytes -= std::min<std::uint64_t>(free_bytes, segment.memory_bytes());
  // Indexes yield some memory, through handoffs and moves.
  const std::uint64_t share = std::max(free_bytes / 2, capacity / 6);
  const MutexLock lock(mutex_);
  limits_[node.name()] = {std::max(share, kMinLimitBytes),
                          std::max(capacity / 8 * 5, 2 * kMinLimitBytes), now};
}

Result<std::uint64_t> RuleBudget::reserve_bytes(const DeferredRules& rules,
                                                const pb::VisibilityChanges& changes,
                                                Clock::time_point now) {
  const std::uint64_t growth = estimate_growth(rules.get_applied_rules(), changes);
  if (growth == 0) return growth;
  const MutexLock lock(mutex_);
  while (!finished_bytes_.empty() && finished_bytes_.begin()->first <= rules.get_applied_position())
    reserved_bytes_ -= finished_bytes_.extract(finished_bytes_.begin()).mapped();
  std::erase_if(limits_,
                [&](const auto& entry) { return now - entry.second.reported_at > kNodeRetention; });
  const std::uint64_t total_bytes = rules.get_applied_rules().estimate_memory_bytes() + growth;
  const auto get_limit = [&](const auto& entry) {
    return growth <= kMaxSmallWriteBytes ? entry.second.small_write_bytes : entry.second.byte_count;
  };
  const auto smallest = std::ranges::min_element(limits_, {}, get_limit);
  if (smallest != limits_.end()) {
    const std::uint64_t limit = get_limit(*smallest);
    if (total_bytes > limit) {
      return make_error(StatusCode::kResourceExhausted,
                        "the visibility rules would need {} bytes, and node {} allows {}: remove "
                        "buyers or regions, or raise its node.memory_mb",
                        total_bytes, smallest->first, limit);
    }
    if (total_bytes + reserved_bytes_ > limit)
      return absl::UnavailableError("visibility writes in progress may fill the memory for rules");
  }
  reserved_bytes_ += growth;
  return growth;
}

void RuleBudget::finish_write(std::uint64_t byte_count, LogPosition position) {
  const MutexLock lock(mutex_);
  finished_bytes_[position] += byte_count;
}

}  // namespace kestrel::log

#include "roles/log/admission/rule_budget.h"

#include <numeric>

#include "base/tier.h"
#include "cluster/log_client/heartbeat_reporter.h"

namespace kestrel::log {
namespace {

// Less than any process needs besides rules.
constexpr std::uint64_t kMinLimitBytes = 16 << 20;
constexpr std::uint64_t kNoLimit = UINT64_MAX;
constexpr std::uint64_t kMaxSmallItemCount = 500;
// A node that is silent for longer may have been removed.
constexpr auto kNodeRetention = std::chrono::minutes(5);
constexpr auto kFirstHeartbeatTimeout = 6 * log_client::kHeartbeatInterval;

bool holds_rules(std::string_view role) {
  return role == get_tier_name(Tier::kHot) || role == get_tier_name(Tier::kCold) ||
         role == "gateway";
}

}  // namespace

RuleBudget::Reservation RuleBudget::estimate_growth(const DeferredRules& rules,
                                                    const pb::VisibilityChanges& changes) {
  std::uint64_t growth = 0;
  std::uint64_t item_count = 0;
  WriteClass write_class = kSuspension;
  for (const pb::VisibilityChange& change : changes.changes()) {
    const int buyer_count = change.approve_buyers_size() + change.block_buyers_size();
    std::uint64_t added_bytes =
        visibility::estimate_list_bytes(buyer_count, change.exclude_regions_size());
    const auto* rule = rules.get_applied_rules().find_rule(change.merchant_id());
    if (rule == nullptr) {
      growth += visibility::kBytesPerMerchant;
      if (change.mode() != pb::MERCHANT_MODE_SUSPENDED) write_class = kSmall;
    } else if (change.replace()) {
      added_bytes -= std::min(added_bytes, visibility::estimate_list_bytes(*rule));
    }
    if (added_bytes == 0) continue;
    growth += added_bytes;
    item_count += std::min<std::uint64_t>(buyer_count + change.exclude_regions_size(),
                                          added_bytes / visibility::estimate_list_bytes(1, 0));
    write_class = std::min(write_class, change.approve_buyers().empty() ? kRestriction : kSmall);
  }
  return {growth, item_count > kMaxSmallItemCount ? kBulk : write_class};
}

std::int64_t RuleBudget::compute_growth(const DeferredRules& rules,
                                        const pb::VisibilityChanges& changes) {
  const visibility::RuleSet& applied = rules.get_applied_rules();
  return static_cast<std::int64_t>(applied.apply_changes(changes)->estimate_memory_bytes() -
                                   applied.estimate_memory_bytes());
}

void RuleBudget::record_heartbeat(const pb::NodeStatus& node, const DeferredRules& rules,
                                  Clock::time_point now) {
  if (!holds_rules(node.role())) return;
  const std::uint64_t capacity = node.memory_capacity_bytes();
  std::uint64_t free_bytes = capacity;
  for (const pb::SegmentStatus& segment : node.segments())
    free_bytes -= std::min<std::uint64_t>(free_bytes, segment.memory_bytes());
  // Indexes yield some memory, through handoffs and moves.
  const std::uint64_t share = std::max({free_bytes / 2, capacity / 6, kMinLimitBytes});
  // Indexes that grow can push the share below the stored rules, so small writes may also use the
  // memory that is measured to be unused. Half of it per heartbeat allows for the estimate's error.
  const auto compute_measured_limit = [&](std::uint64_t margin_bytes) {
    const std::uint64_t unused_bytes =
        capacity - std::min<std::uint64_t>(capacity, node.resident_bytes() + margin_bytes);
    return std::min({rules.get_applied_rules().estimate_memory_bytes() + unused_bytes / 2,
                     free_bytes, capacity / 8 * 5});
  };
  const MutexLock lock(mutex_);
  limits_[node.name()] = {
      {share, std::max(share + share / 32, compute_measured_limit(capacity / 16)),
       std::max(share + share / 16, compute_measured_limit(capacity / 64)), kNoLimit},
      now + kNodeRetention};
}

void RuleBudget::expect_heartbeats(const pb::Manifest& manifest, Clock::time_point term_started_at,
                                   Clock::time_point now) {
  const NodeLimit limit{{kMinLimitBytes, kNoLimit, kNoLimit, kNoLimit},
                        term_started_at + kFirstHeartbeatTimeout,
                        /*is_reported=*/false};
  if (now > limit.expires_at) return;
  const MutexLock lock(mutex_);
  for (const pb::Member& member : manifest.members()) {
    if (member.is_removed() || !holds_rules(member.role())) continue;
    NodeLimit& stored = limits_.try_emplace(member.name(), limit).first->second;
    if (now > stored.expires_at) stored = limit;
  }
}

Status RuleBudget::reserve_bytes(const DeferredRules& rules, const Reservation& reservation,
                                 std::int64_t growth_bytes, Clock::time_point now) {
  const MutexLock lock(mutex_);
  while (!finished_writes_.empty() &&
         finished_writes_.begin()->first <= rules.get_applied_position()) {
    const Reservation applied = finished_writes_.extract(finished_writes_.begin()).mapped();
    reserved_bytes_[applied.write_class] -= applied.byte_count;
  }
  std::erase_if(limits_, [&](const auto& entry) { return now > entry.second.expires_at; });
  RETURN_IF_ERROR(check_limits(rules.get_applied_rules().estimate_memory_bytes(),
                               reservation.write_class, growth_bytes));
  // The upper bound is reserved, because concurrent writes may count the same removals.
  reserved_bytes_[reservation.write_class] += reservation.byte_count;
  return {};
}

Status RuleBudget::check_limits(std::uint64_t rule_bytes, WriteClass write_class,
                                std::int64_t growth_bytes) {
  const auto get_limit = [&](const auto& entry) { return entry.second.byte_counts[write_class]; };
  const auto smallest = std::ranges::min_element(limits_, {}, get_limit);
  if (smallest == limits_.end()) return {};
  // A write passes those of lower classes, which have to fit below a lower limit.
  const std::uint64_t reserved_bytes =
      std::reduce(reserved_bytes_.begin() + write_class, reserved_bytes_.end());
  const std::uint64_t total_bytes = std::max<std::int64_t>(rule_bytes + growth_bytes, 0);
  const std::uint64_t limit = std::max(get_limit(*smallest), rule_bytes);
  if (total_bytes + reserved_bytes <= limit) return {};
  if (!smallest->second.is_reported) {
    return make_error(StatusCode::kUnavailable,
                      "node {} has not reported its memory to the new log leader yet",
                      smallest->first);
  }
  if (total_bytes <= limit)
    return absl::UnavailableError("visibility writes in progress may fill the memory for rules");
  return make_error(StatusCode::kResourceExhausted,
                    "the visibility rules would need {} bytes, and node {} allows {}: remove "
                    "buyers or regions, or raise its node.memory_mb",
                    total_bytes, smallest->first, get_limit(*smallest));
}

void RuleBudget::finish_write(const Reservation& reservation, LogPosition position) {
  const MutexLock lock(mutex_);
  finished_writes_.emplace(position, reservation);
}

}  // namespace kestrel::log

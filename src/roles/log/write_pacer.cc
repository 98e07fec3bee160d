#include "roles/log/write_pacer.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/tier.h"
#include "roles/log/record_index.h"

namespace kestrel::log {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kListItemsPerWork = 50;
constexpr std::uint64_t kListItemsPerChange = 10;
constexpr std::uint64_t kWorkPerMerchantDelete = 10;
constexpr std::uint64_t kMaxSmallWriteWork = 10;
// A visibility write that names more buyers and regions is a bulk edit.
constexpr std::uint64_t kMaxOrdinaryListItemCount = 10'000;
// Longer than it takes to notice that a node is silent.
constexpr auto kLowPriorityTimeout = 1500ms;
// Leaves time to commit within the gateway's write timeout.
constexpr auto kRemovalTimeout = 2500ms;
// A write of medium priority waits this long before it uses the capacity above the window, so that
// it does not starve smaller uploads.
constexpr auto kPromotionDelay = 1500ms;
// Writes of low priority and the others each have this limit, beyond which their largest is
// refused. It allows 10,000 writes, or about 300 MB.
constexpr std::uint64_t kMaxQueueCharge = 500'000;
constexpr std::uint64_t kMinChargePerWrite = 50;

std::uint64_t get_size(const WriteCost& cost) { return std::max(cost.work, cost.rule_work); }

std::uint64_t get_queue_charge(const WriteCost& cost) {
  return std::max(get_size(cost), kMinChargePerWrite);
}

std::size_t get_queue_index(const WriteCost& cost) {
  return cost.priority == Priority::kLow ? 0 : 1;
}

std::uint64_t count_list_items(const pb::VisibilityChanges& changes) {
  std::uint64_t item_count = 0;
  for (const pb::VisibilityChange& change : changes.changes()) {
    item_count += change.approve_buyers_size() + change.revoke_buyers_size() +
                  change.block_buyers_size() + change.unblock_buyers_size() +
                  change.exclude_regions_size() + change.include_regions_size();
  }
  return item_count;
}

// A bulk edit takes long to commit, so it has the shorter timeout and no promotion delay.
bool has_short_timeout(const WriteCost& cost) {
  return cost.priority == Priority::kLow || cost.rule_priority == Priority::kLow;
}

// Returns the cost with the priority that applies after waiting for `wait_duration`.
WriteCost apply_promotion_delay(WriteCost cost, Clock::duration wait_duration) {
  if (cost.priority == Priority::kMedium && !has_short_timeout(cost) &&
      wait_duration < kPromotionDelay) {
    cost.priority = Priority::kLow;
  }
  return cost;
}

// Equal for writes that need the same capacity.
auto get_capacity_key(const WriteCost& cost) {
  return std::tuple(cost.priority, cost.is_upload, cost.is_toggle, cost.rule_work > 0,
                    cost.rule_priority);
}

}  // namespace

WriteCost WritePacer::estimate_cost(const pb::Write& write, Clock::time_point now) {
  if (write.has_update_manifest()) return {};
  const std::uint64_t item_count = count_list_items(write.change_visibility());
  const std::uint64_t work =
      count_positions(write) * (write.has_delete_merchants() ? kWorkPerMerchantDelete : 1) +
      item_count / kListItemsPerWork;
  WriteCost cost{.work = std::min(work, ApplyBacklog::kMinWindow),
                 .priority = work <= kMaxSmallWriteWork ? Priority::kHigh : Priority::kMedium,
                 .is_upload = write.has_upload_images()};
  if (cost.is_upload) {
    cost.priority = Priority::kLow;
  } else if (write.has_relist_products()) {
    if (work > kMaxSmallWriteWork) cost.priority = Priority::kLow;
    const auto& product_ids = write.relist_products().ids();
    const std::lock_guard lock(mutex_);
    cost.is_toggle = relistings_.add_products(std::span(product_ids.data(), work), now);
  } else if (write.has_change_visibility()) {
    cost.rule_work =
        1 + (item_count + kListItemsPerChange * count_positions(write)) / kListItemsPerWork;
    cost.rule_priority = item_count > kMaxOrdinaryListItemCount ? Priority::kLow : cost.priority;
  }
  return cost;
}

bool WritePacer::has_capacity(const WriteCost& cost, Clock::time_point now) const {
  return backlog_.has_capacity(cost.priority, cost.is_upload, now) &&
         (cost.rule_work == 0 || rule_backlog_.has_capacity(cost.rule_priority, false, now)) &&
         (!cost.is_toggle || backlog_.has_history_capacity(toggle_totals_.front(), now));
}

void WritePacer::record_admission(const WriteCost& cost) {
  const std::uint64_t total_work = backlog_.record_admission(cost.work);
  rule_backlog_.record_admission(std::min(cost.rule_work, ApplyBacklog::kMinWindow));
  if (!cost.is_toggle) return;
  std::shift_left(toggle_totals_.begin(), toggle_totals_.end(), 1);
  toggle_totals_.back() = total_work;
}

void WritePacer::submit_write(WriteCost cost, Decision decide, Clock::time_point now) {
  std::unique_lock lock(mutex_);
  const bool is_smallest =
      waiting_writes_.empty() || get_size(cost) < waiting_writes_.begin()->first;
  const bool is_urgent = cost.priority == Priority::kHigh && !cost.is_toggle;
  const bool is_admitted = cost.work == 0 || ((is_smallest || is_urgent) &&
                                              has_capacity(apply_promotion_delay(cost, 0s), now));
  if (is_admitted) {
    record_admission(cost);
    lock.unlock();
    return decide(true);
  }
  waiting_writes_.emplace(get_size(cost), WaitingWrite{cost, now, std::move(decide)});
  std::uint64_t& charge = waiting_charges_[get_queue_index(cost)];
  charge += get_queue_charge(cost);
  std::vector<Decision> refusals;
  for (auto entry = waiting_writes_.end(); charge > kMaxQueueCharge;) {
    WaitingWrite& largest = (--entry)->second;
    if (get_queue_index(largest.cost) != get_queue_index(cost)) continue;
    charge -= get_queue_charge(largest.cost);
    refusals.push_back(std::move(largest.decide));
    entry = waiting_writes_.erase(entry);
  }
  lock.unlock();
  for (const Decision& refuse : refusals) refuse(false);
}

void WritePacer::finish_write(WriteCost cost, LogPosition position, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  backlog_.record_completion(cost.work, position, now);
  if (cost.rule_work == 0) return;
  rule_backlog_.record_completion(std::min(cost.rule_work, ApplyBacklog::kMinWindow), position,
                                  now);
}

void WritePacer::record_heartbeat(const pb::NodeStatus& status, Clock::time_point now) {
  const bool is_search_node =
      status.role() == get_tier_name(Tier::kHot) || status.role() == get_tier_name(Tier::kCold);
  const std::lock_guard lock(mutex_);
  if (is_search_node) backlog_.record_heartbeat(status, now);
  if (is_search_node || status.role() == "gateway") rule_backlog_.record_heartbeat(status, now);
}

bool WritePacer::has_waiting_writes() const {
  const std::lock_guard lock(mutex_);
  return !waiting_writes_.empty();
}

void WritePacer::decide_waiting_writes(Clock::time_point now) {
  std::vector<std::pair<Decision, bool>> decisions;
  std::unique_lock lock(mutex_);
  absl::flat_hash_set<decltype(get_capacity_key({}))> full_keys;
  for (auto entry = waiting_writes_.begin(); entry != waiting_writes_.end();) {
    WaitingWrite& write = entry->second;
    const Clock::duration wait_duration = now - write.submitted_at;
    const WriteCost cost = apply_promotion_delay(write.cost, wait_duration);
    const bool is_admitted = !full_keys.contains(get_capacity_key(cost)) && has_capacity(cost, now);
    if (!is_admitted) full_keys.insert(get_capacity_key(cost));
    const auto timeout = has_short_timeout(write.cost) ? kLowPriorityTimeout : kRemovalTimeout;
    if (!is_admitted && wait_duration < timeout) {
      ++entry;
      continue;
    }
    if (is_admitted) record_admission(cost);
    waiting_charges_[get_queue_index(write.cost)] -= get_queue_charge(write.cost);
    decisions.emplace_back(std::move(write.decide), is_admitted);
    entry = waiting_writes_.erase(entry);
  }
  lock.unlock();
  for (const auto& [decide, is_admitted] : decisions) decide(is_admitted);
}

}  // namespace kestrel::log

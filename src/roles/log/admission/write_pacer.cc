#include "roles/log/admission/write_pacer.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/tier.h"
#include "roles/log/state/record_index.h"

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
constexpr auto kRelistingYieldDuration = 100ms;
// A queue counts as overloaded for this long after a refusal. It exceeds both timeouts.
constexpr auto kOverloadDuration = 3s;
// Writes of low priority, light uploads and the others each have this limit, beyond which their
// largest is refused. It allows 10,000 writes, or about 300 MB.
constexpr std::uint64_t kMaxQueueCharge = 500'000;
constexpr std::uint64_t kMinChargePerWrite = 50;
// The reserve of the hot tier for other keys lasts for a handoff at the evening peak. It is far
// below the headroom at which a handoff starts.
constexpr std::uint64_t kHotReserveDivisor = 50;
constexpr std::uint64_t kMaxHotReserveRows = 2'000'000;
constexpr std::uint64_t kMaxSmallUploadWork = 100;

std::uint64_t get_size(const WriteCost& cost) { return std::max(cost.work, cost.rule_work); }

std::uint64_t get_queue_charge(const WriteCost& cost) {
  return std::max(get_size(cost), kMinChargePerWrite);
}

std::size_t get_queue_index(const WriteCost& cost) {
  return std::min(static_cast<std::size_t>(cost.priority), std::size_t{2});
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

// Equal for writes that need the same capacity.
auto get_capacity_key(const WriteCost& cost, Priority priority) {
  return std::tuple(priority, cost.is_upload, cost.rule_work > 0, cost.rule_priority);
}

}  // namespace

WriteCost estimate_write_cost(const pb::Write& write) {
  if (write.has_update_manifest()) return {};
  const std::uint64_t item_count = count_list_items(write.change_visibility());
  const pb::Erasure& erasure = write.erase();
  const std::uint64_t work =
      count_positions(write) * (write.has_delete_merchants() ? kWorkPerMerchantDelete : 1) +
      item_count / kListItemsPerWork + erasure.image_ids_size() + erasure.product_ids_size() +
      erasure.merchant_ids_size() * kWorkPerMerchantDelete;
  WriteCost cost{.work = std::min(work, ApplyBacklog::kMinWindow),
                 .priority = work <= kMaxSmallWriteWork ? Priority::kHigh : Priority::kMedium,
                 .is_upload = write.has_upload_images()};
  if (cost.is_upload || (write.has_change_merchant_attributes() && work > kMaxSmallWriteWork)) {
    cost.priority = Priority::kLow;
  } else if (write.has_change_product_attributes()) {
    cost.priority = Priority::kLow;
    auto product_ids = std::make_shared<std::vector<ProductId>>();
    for (const pb::AttributeChange& change : write.change_product_attributes().changes())
      product_ids->push_back(change.id());
    cost.changed_product_ids = std::move(product_ids);
  } else if (write.has_relist_products()) {
    if (work > kMaxSmallWriteWork) cost.priority = Priority::kLow;
    cost.relisted_products = std::make_shared<pb::IdList>(write.relist_products());
  } else if (write.has_delist_products()) {
    cost.delisted_products = std::make_shared<pb::IdList>(write.delist_products());
  } else if (write.has_change_visibility()) {
    cost.rule_work =
        1 + (item_count + kListItemsPerChange * count_positions(write)) / kListItemsPerWork;
    cost.rule_priority = item_count > kMaxOrdinaryListItemCount ? Priority::kLow : cost.priority;
  }
  return cost;
}

pb::NodeStatus remove_unserved_segments(pb::NodeStatus status, const pb::Manifest& manifest) {
  if (status.segments().empty()) return status;
  absl::flat_hash_set<SegmentId> unserved_ids;
  for (const pb::SegmentStatus& segment : status.segments())
    unserved_ids.insert(segment.segment_id());
  const bool is_hot = status.role() == get_tier_name(Tier::kHot);
  for (const pb::Partition& partition : (is_hot ? manifest.hot() : manifest.cold()).partitions()) {
    for (const auto& segment : partition.segments()) unserved_ids.erase(segment.id());
  }
  auto& segments = *status.mutable_segments();
  segments.erase(std::remove_if(segments.begin(), segments.end(),
                                [&](const pb::SegmentStatus& segment) {
                                  return unserved_ids.contains(segment.segment_id());
                                }),
                 segments.end());
  return status;
}

bool WritePacer::is_overloaded(const WriteCost& cost, Clock::time_point now) const {
  return now - last_refusal_times_[get_queue_index(cost)] < kOverloadDuration;
}

Priority WritePacer::get_priority(const WriteCost& cost, Clock::duration wait_duration,
                                  Clock::time_point now) const {
  if (cost.relisted_products && now < relistings_yield_until_) return Priority::kLow;
  const bool is_delayed = cost.priority == Priority::kMedium && !has_short_timeout(cost) &&
                          wait_duration < kPromotionDelay && !is_overloaded(cost, now);
  return is_delayed ? Priority::kLow : cost.priority;
}

bool WritePacer::has_capacity(const WriteCost& cost, Priority priority,
                              Clock::time_point now) const {
  return backlog_.has_capacity(priority, cost.is_upload, now) &&
         (cost.rule_work == 0 || rule_backlog_.has_capacity(cost.rule_priority, false, now));
}

std::optional<std::uint64_t> WritePacer::check_toggle(const WriteCost& cost,
                                                      Clock::time_point now) {
  if (cost.changed_product_ids) {
    const std::uint64_t awaited_work = changes_.find_awaited_work(*cost.changed_product_ids);
    return backlog_.has_applied_work(awaited_work, now) ? std::nullopt
                                                        : std::optional(awaited_work);
  }
  if (!cost.relisted_products) return std::nullopt;
  const auto awaited_work = toggles_.find_awaited_work(*cost.relisted_products, now);
  return awaited_work && backlog_.has_history_capacity(*awaited_work, now) ? std::nullopt
                                                                           : awaited_work;
}

void WritePacer::record_admission(const WriteCost& cost) {
  const std::uint64_t total_work = backlog_.record_admission(cost.work);
  rule_backlog_.record_admission(std::min(cost.rule_work, ApplyBacklog::kMinWindow));
  if (cost.relisted_products) toggles_.record_relisting(*cost.relisted_products, total_work);
  if (cost.changed_product_ids) changes_.record_write(*cost.changed_product_ids, total_work);
  if (cost.delisted_products) toggles_.record_delisting(*cost.delisted_products);
}

bool WritePacer::prioritize_write(WriteCost& cost, std::uint64_t key_owner,
                                  const pb::Manifest& manifest, std::uint64_t uploaded_image_count,
                                  Clock::time_point now) {
  if (!cost.is_upload) return true;
  const std::lock_guard lock(mutex_);
  if (upload_shares_.add_upload(key_owner, cost.work, now)) {
    cost.priority = Priority::kLightUpload;
    return true;
  }
  const std::uint64_t reserved_rows =
      std::min(manifest.hot_capacity_rows() / kHotReserveDivisor, kMaxHotReserveRows);
  return upload_shares_.get_key_count() == 1 || cost.work <= kMaxSmallUploadWork ||
         uploaded_image_count + cost.work + reserved_rows <= manifest.upload_limit();
}

bool WritePacer::try_admit_write(const WriteCost& cost, Clock::time_point now) {
  if (cost.work == 0) return true;
  const std::lock_guard lock(mutex_);
  const bool is_next = cost.priority == Priority::kHigh ||
                       cost.priority == Priority::kLightUpload || waiting_writes_.empty() ||
                       get_size(cost) < waiting_writes_.begin()->first;
  if (!is_next || !has_capacity(cost, get_priority(cost, 0s, now), now) ||
      check_toggle(cost, now)) {
    return false;
  }
  record_admission(cost);
  return true;
}

void WritePacer::submit_write(const WriteCost& cost, Decision decide, Clock::time_point now) {
  if (try_admit_write(cost, now)) return decide(true);
  std::unique_lock lock(mutex_);
  const auto [first_equal, first_larger] = waiting_writes_.equal_range(get_size(cost));
  waiting_writes_.emplace_hint(is_overloaded(cost, now) ? first_equal : first_larger,
                               get_size(cost), WaitingWrite{cost, now, std::move(decide)});
  std::uint64_t& charge = waiting_charges_[get_queue_index(cost)];
  charge += get_queue_charge(cost);
  std::vector<Decision> refusals;
  for (auto entry = waiting_writes_.end(); charge > kMaxQueueCharge;) {
    WaitingWrite& largest = (--entry)->second;
    if (get_queue_index(largest.cost) != get_queue_index(cost)) continue;
    charge -= get_queue_charge(largest.cost);
    last_refusal_times_[get_queue_index(cost)] = now;
    refusals.push_back(std::move(largest.decide));
    entry = waiting_writes_.erase(entry);
  }
  lock.unlock();
  for (const Decision& refuse : refusals) refuse(false);
}

void WritePacer::finish_write(const WriteCost& cost, LogPosition position, Clock::time_point now) {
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
  // Both spare the checks of writes that need no less than one that must wait.
  absl::flat_hash_set<decltype(get_capacity_key({}, {}))> full_keys;
  std::uint64_t min_blocked_work = UINT64_MAX;
  const auto may_admit = [&](WaitingWrite& write, Priority priority) {
    const auto key = get_capacity_key(write.cost, priority);
    if (full_keys.contains(key) || write.awaited_work >= min_blocked_work) return false;
    if (!has_capacity(write.cost, priority, now)) {
      full_keys.insert(key);
      return false;
    }
    write.awaited_work = check_toggle(write.cost, now);
    min_blocked_work = std::min(min_blocked_work, write.awaited_work.value_or(UINT64_MAX));
    return !write.awaited_work;
  };
  for (auto entry = waiting_writes_.begin(); entry != waiting_writes_.end();) {
    WaitingWrite& write = entry->second;
    const Clock::duration wait_duration = now - write.submitted_at;
    const Priority priority = get_priority(write.cost, wait_duration, now);
    const bool is_admitted = may_admit(write, priority);
    if (!is_admitted && priority == Priority::kMedium && write.cost.rule_work == 0)
      relistings_yield_until_ = now + kRelistingYieldDuration;
    const auto timeout = has_short_timeout(write.cost) ? kLowPriorityTimeout : kRemovalTimeout;
    if (!is_admitted && wait_duration < timeout) {
      ++entry;
      continue;
    }
    if (is_admitted) {
      record_admission(write.cost);
    } else if (!write.awaited_work) {
      last_refusal_times_[get_queue_index(write.cost)] = now;
    }
    waiting_charges_[get_queue_index(write.cost)] -= get_queue_charge(write.cost);
    decisions.emplace_back(std::move(write.decide), is_admitted);
    entry = waiting_writes_.erase(entry);
  }
  lock.unlock();
  for (const auto& [decide, is_admitted] : decisions) decide(is_admitted);
}

}  // namespace kestrel::log

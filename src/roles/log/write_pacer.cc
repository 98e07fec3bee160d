#include "roles/log/write_pacer.h"

#include <array>

#include "roles/log/record_index.h"

namespace kestrel::log {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kListItemsPerWork = 50;
constexpr std::uint64_t kWorkPerMerchantDelete = 10;
constexpr std::uint64_t kMaxUndelayedWork = 10;
// A visibility write that names more buyers and regions is a bulk edit.
constexpr std::uint64_t kMaxUnrefusedListItemCount = 10'000;
// Longer than it takes to notice that a node is silent.
constexpr auto kRefusalTimeout = 1500ms;
// Leaves time to commit within the gateway's write timeout.
constexpr auto kDelayTimeout = 2500ms;
// Bound the queue's memory to about 300 MB.
constexpr std::uint64_t kMaxWaitingWork = 500'000;
constexpr std::size_t kMaxWaitingWriteCount = 20'000;

}  // namespace

WriteCost estimate_cost(const pb::Write& write) {
  if (write.has_update_manifest()) return {1, LagPolicy::kAdmit};
  std::uint64_t list_item_count = 0;
  for (const pb::VisibilityChange& change : write.change_visibility().changes()) {
    list_item_count += change.approve_buyers_size() + change.revoke_buyers_size() +
                       change.block_buyers_size() + change.unblock_buyers_size() +
                       change.exclude_regions_size() + change.include_regions_size();
  }
  const std::uint64_t work =
      count_positions(write) * (write.has_delete_merchants() ? kWorkPerMerchantDelete : 1) +
      list_item_count / kListItemsPerWork;
  if (write.has_upload_images()) return {work, LagPolicy::kRefuse, /*is_upload=*/true};
  if (work <= kMaxUndelayedWork) return {work, LagPolicy::kAdmit};
  const bool is_refusable =
      write.has_relist_products() || list_item_count > kMaxUnrefusedListItemCount;
  return {work, is_refusable ? LagPolicy::kRefuse : LagPolicy::kDelay};
}

void WritePacer::submit_write(WriteCost cost, Decision decide, Clock::time_point now) {
  std::unique_lock lock(mutex_);
  const bool is_smallest = waiting_writes_.empty() || cost.work < waiting_writes_.begin()->first;
  const bool must_wait = cost.lag_policy != LagPolicy::kAdmit &&
                         !(is_smallest && backlog_.has_capacity(cost.is_upload, now));
  const bool is_refusable = cost.lag_policy == LagPolicy::kRefuse;
  if (must_wait && waiting_writes_.size() < kMaxWaitingWriteCount &&
      (is_smallest || waiting_work_ < kMaxWaitingWork)) {
    const Deadline deadline = now + (is_refusable ? kRefusalTimeout : kDelayTimeout);
    waiting_writes_.emplace(cost.work, WaitingWrite{cost, deadline, std::move(decide)});
    waiting_work_ += cost.work;
    return;
  }
  const bool is_admitted = !must_wait || !is_refusable;
  if (is_admitted) backlog_.record_admission(cost.work);
  lock.unlock();
  decide(is_admitted);
}

void WritePacer::finish_write(WriteCost cost, LogPosition position, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  backlog_.record_completion(cost.work, position, now);
}

void WritePacer::record_heartbeat(const pb::NodeStatus& status, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  backlog_.record_heartbeat(status, now);
}

bool WritePacer::has_waiting_writes() const {
  const std::lock_guard lock(mutex_);
  return !waiting_writes_.empty();
}

void WritePacer::decide_waiting_writes(Clock::time_point now) {
  std::vector<std::pair<Decision, bool>> decisions;
  std::unique_lock lock(mutex_);
  std::array capacities = {true, true};  // Indexed by is_upload. Once false, each stays false.
  for (auto entry = waiting_writes_.begin(); entry != waiting_writes_.end();) {
    auto& [work, write] = *entry;
    bool& has_capacity = capacities[write.cost.is_upload ? 1 : 0];
    has_capacity = has_capacity && backlog_.has_capacity(write.cost.is_upload, now);
    if (!has_capacity && now < write.deadline) {
      ++entry;
      continue;
    }
    const bool is_admitted = has_capacity || write.cost.lag_policy == LagPolicy::kDelay;
    if (is_admitted) backlog_.record_admission(work);
    waiting_work_ -= work;
    decisions.emplace_back(std::move(write.decide), is_admitted);
    entry = waiting_writes_.erase(entry);
  }
  lock.unlock();
  for (const auto& [decide, is_admitted] : decisions) decide(is_admitted);
}

}  // namespace kestrel::log

#include "roles/log/archive/tail_cache.h"

#include <algorithm>
#include <utility>

namespace kestrel::log {
namespace {

constexpr std::chrono::milliseconds kExpiryInterval{25};

}  // namespace

void TailCache::add_records(std::span<pb::Record> records, LogPosition position) {
  const std::lock_guard lock(mutex_);
  if (position == position_) return;
  const LogPosition previous_position =
      records.empty() ? position : records[0].first_position() - 1;
  if (previous_position != position_) {
    records_.clear();
    size_bytes_ = 0;
    evicted_position_ = previous_position;
  }
  position_ = position;
  for (pb::Record& record : records) {
    size_bytes_ +=
        records_.emplace_back(std::make_shared<CachedRecord>(record))->get_memory_bytes();
  }
  for (; size_bytes_ > capacity_bytes_; records_.pop_front()) {
    size_bytes_ -= records_.front()->get_memory_bytes();
    evicted_position_ = records_.front()->get_last_position();
  }
  if (!waiters_.empty() && !std::exchange(is_answer_scheduled_, true)) {
    loop_.post_task([this] { answer_waiters(); });
  }
}

void TailCache::evict_records_before(LogPosition position) {
  const std::lock_guard lock(mutex_);
  for (; !records_.empty() && records_.front()->get_last_position() < position;
       records_.pop_front()) {
    size_bytes_ -= records_.front()->get_memory_bytes();
    evicted_position_ = records_.front()->get_last_position();
  }
}

void TailCache::read_records(pb::ReadRecordsRequest request, VectorSelection selection,
                             Responder respond) {
  {
    const std::lock_guard lock(mutex_);
    if (request.after_position() >= position_) {
      const Deadline deadline = make_deadline(std::chrono::milliseconds(request.wait_ms()));
      waiters_.push_back({std::move(request), std::move(selection), std::move(respond), deadline});
      return schedule_expiry();
    }
  }
  respond(make_response(request, selection));
}

Result<pb::ReadRecordsResponse> TailCache::make_response(const pb::ReadRecordsRequest& request,
                                                         const VectorSelection& selection) {
  pb::ReadRecordsResponse response;
  std::vector<std::shared_ptr<const CachedRecord>> selected;  // Serialized without the lock.
  {
    const std::lock_guard lock(mutex_);
    if (request.after_position() < evicted_position_) return absl::OutOfRangeError("not cached");
    response.set_applied_position(position_);
    auto record = std::partition_point(records_.begin(), records_.end(), [&](const auto& other) {
      return other->get_last_position() <= request.after_position();
    });
    for (std::size_t size = 0; record != records_.end() && size < kMaxResponseBytes; ++record) {
      const CachedRecord& cached = *selected.emplace_back(*record);
      size += cached.get_size_bytes(selection.has_vectors);
      if (request.through_position() > 0 &&
          cached.get_last_position() >= request.through_position())
        break;
    }
  }
  for (const auto& record : selected) response.add_records(record->serialize_record(selection));
  return response;
}

void TailCache::answer_waiters() {
  std::vector<Waiter> due_waiters;
  {
    const std::lock_guard lock(mutex_);
    is_answer_scheduled_ = false;
    const auto now = Clock::now();
    const auto due = std::partition(waiters_.begin(), waiters_.end(), [&](const Waiter& waiter) {
      return waiter.request.after_position() >= position_ && waiter.deadline > now;
    });
    due_waiters.assign(std::move_iterator(due), std::move_iterator(waiters_.end()));
    waiters_.erase(due, waiters_.end());
  }
  for (const Waiter& waiter : due_waiters)
    waiter.respond(make_response(waiter.request, waiter.selection));
}

void TailCache::schedule_expiry() {
  if (waiters_.empty() || std::exchange(is_expiry_scheduled_, true)) return;
  const Deadline deadline = std::ranges::min_element(waiters_, {}, &Waiter::deadline)->deadline;
  // The upper limit serves a later request with an earlier deadline.
  const auto delay =
      std::clamp<Clock::duration>(deadline - Clock::now(), kExpiryInterval, 4 * kExpiryInterval);
  loop_.post_after(delay, [this] {
    answer_waiters();
    const std::lock_guard lock(mutex_);
    is_expiry_scheduled_ = false;
    schedule_expiry();
  });
}

}  // namespace kestrel::log

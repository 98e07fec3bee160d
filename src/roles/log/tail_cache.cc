#include "roles/log/tail_cache.h"

#include <algorithm>
#include <utility>

namespace kestrel::log {

void remove_vectors(pb::Record& record) {
  if (record.write().has_upload_images())
    record.mutable_write()->mutable_upload_images()->clear_vectors();
}

std::size_t TailCache::CachedRecord::get_memory_bytes() const {
  return 2 * sizeof(CachedRecord) + with_vectors.size() + without_vectors.size();
}

TailCache::TailCache(rpc::EventLoop& loop, std::size_t capacity_bytes)
    : loop_(loop), capacity_bytes_(capacity_bytes) {
  expire_waiters_periodically();
}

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
    auto cached = std::make_shared<CachedRecord>();
    cached->last_position = record.last_position();
    if (record.write().has_upload_images()) cached->with_vectors = record.SerializeAsString();
    remove_vectors(record);
    cached->without_vectors = record.SerializeAsString();
    size_bytes_ += cached->get_memory_bytes();
    records_.push_back(std::move(cached));
  }
  for (; size_bytes_ > capacity_bytes_; records_.pop_front()) {
    size_bytes_ -= records_.front()->get_memory_bytes();
    evicted_position_ = records_.front()->last_position;
  }
  if (!waiters_.empty() && !std::exchange(is_answer_scheduled_, true)) {
    loop_.post([this] { answer_waiters(); });
  }
}

void TailCache::read_records(pb::ReadRecordsRequest request, Responder respond) {
  {
    const std::lock_guard lock(mutex_);
    if (request.after_position() >= position_) {
      const Deadline deadline = make_deadline(std::chrono::milliseconds(request.wait_ms()));
      return waiters_.push_back({std::move(request), std::move(respond), deadline});
    }
  }
  respond(make_response(request));
}

Result<pb::ReadRecordsResponse> TailCache::make_response(const pb::ReadRecordsRequest& request) {
  pb::ReadRecordsResponse response;
  std::vector<std::shared_ptr<const std::string>> selected;  // Copied after the lock is released.
  {
    const std::lock_guard lock(mutex_);
    if (request.after_position() < evicted_position_) return absl::OutOfRangeError("not cached");
    response.set_applied_position(position_);
    auto record = std::partition_point(records_.begin(), records_.end(), [&](const auto& other) {
      return other->last_position <= request.after_position();
    });
    for (std::size_t size = 0; record != records_.end() && size < kMaxResponseBytes; ++record) {
      const CachedRecord& cached = **record;
      const bool has_vectors = request.with_vectors() && !cached.with_vectors.empty();
      selected.emplace_back(*record, has_vectors ? &cached.with_vectors : &cached.without_vectors);
      size += selected.back()->size();
      if (request.through_position() > 0 && cached.last_position >= request.through_position())
        break;
    }
  }
  for (const auto& bytes : selected) response.add_records(*bytes);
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
  for (const Waiter& waiter : due_waiters) waiter.respond(make_response(waiter.request));
}

void TailCache::expire_waiters_periodically() {
  loop_.post_after(std::chrono::milliseconds(20), [this] {
    answer_waiters();
    expire_waiters_periodically();
  });
}

}  // namespace kestrel::log

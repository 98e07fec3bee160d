#include "roles/search_node/replay_cache.h"

#include <algorithm>

namespace kestrel::search_node {
namespace {

std::string serialize_for_segments(const pb::Record& record) {
  if (!record.write().has_update_manifest() && !record.write().has_change_visibility())
    return record.SerializeAsString();
  pb::Record header = record;
  header.clear_write();
  return header.SerializeAsString();
}

Status check_not_stopped(const std::stop_token& stop_token) {
  return stop_token.stop_requested() ? absl::CancelledError("the replay was cancelled") : Status();
}

}  // namespace

Status ReplayCache::read_records(const log_client::RecordRange& range,
                                 const std::stop_token& stop_token,
                                 const std::function<Status(const pb::Record&)>& visit) {
  pb::Record record;
  for (log_client::RecordRange rest = range; rest.after_position < rest.through_position;) {
    ASSIGN_OR_RETURN(const std::shared_ptr<const Records> span, load_records(rest, stop_token));
    evict_spans();
    for (const StoredRecord& stored : span->records) {
      if (stored.last_position <= rest.after_position) continue;
      RETURN_IF_ERROR(check_not_stopped(stop_token));
      KESTREL_CHECK(record.ParseFromString(stored.bytes), "position={}", stored.last_position);
      RETURN_IF_ERROR(visit(record));
      rest.after_position = stored.last_position;
      if (rest.after_position >= rest.through_position) break;
    }
  }
  return {};
}

void ReplayCache::expire_spans(Clock::time_point now) {
  const MutexLock lock(mutex_);
  if (now - used_at_ > kIdleTimeout) spans_.clear();
}

std::shared_ptr<ReplayCache::Span> ReplayCache::acquire_span(const log_client::RecordRange& range) {
  const std::uint64_t index = range.after_position / kSpanPositionCount;
  const MutexLock lock(mutex_);
  used_at_ = Clock::now();
  const auto entry = std::ranges::find_if(spans_, [&](const auto& span) {
    return span->index == index && span->has_vectors == range.with_vectors;
  });
  if (entry == spans_.end()) return spans_.emplace_front(new Span{index, range.with_vectors});
  spans_.splice(spans_.begin(), spans_, entry);
  return spans_.front();
}

Result<std::shared_ptr<const ReplayCache::Records>> ReplayCache::load_records(
    log_client::RecordRange range, const std::stop_token& stop_token) {
  const std::shared_ptr<Span> span = acquire_span(range);
  const MutexLock lock(span->mutex);
  RETURN_IF_ERROR(check_not_stopped(stop_token));
  const Records* cached = span->records.get();
  const bool has_start = cached != nullptr && cached->after_position <= range.after_position;
  if (has_start && range.after_position < cached->records.back().last_position)
    return span->records;

  // A reader that has reached the end of the cached records extends them.
  auto fetched = has_start && range.after_position == cached->records.back().last_position
                     ? std::make_shared<Records>(*cached)
                     : std::make_shared<Records>(Records{range.after_position});
  range.through_position = std::min(range.through_position, (span->index + 1) * kSpanPositionCount);
  RETURN_IF_ERROR(read_records_(range, [&](const pb::Record& record) {
    fetched->records.push_back({record.last_position(), serialize_for_segments(record)});
    fetched->byte_count += sizeof(StoredRecord) + fetched->records.back().bytes.capacity();
    return check_not_stopped(stop_token);
  }));
  KESTREL_CHECK(
      !fetched->records.empty() && fetched->records.back().last_position >= range.through_position,
      "the read ended before through_position={}", range.through_position);
  span->byte_count = fetched->byte_count;
  span->records = std::move(fetched);
  return span->records;
}

void ReplayCache::evict_spans() {
  const MutexLock lock(mutex_);
  std::uint64_t total_bytes = 0;
  spans_.remove_if([&](const auto& span) {
    total_bytes += span->byte_count;
    return total_bytes > max_bytes_ && span.use_count() == 1;
  });
}

}  // namespace kestrel::search_node

#include "roles/search_node/segment_table.h"

#include <latch>

#include "base/parallel.h"
#include "cluster/record/decoding.h"

namespace kestrel::search_node {
namespace {

// A joining segment must come this close to the live stream by reading from the log.
constexpr LogPosition kRetainedPositionCount = 32'768;
// A joining segment applies at most this many positions while it blocks the live stream.
constexpr LogPosition kMaxBlockingPositionCount = 1'000;
constexpr std::size_t kRowsPerLinkThread = 1'024;
// Each item can cost a cold segment one disk read.
constexpr LogPosition kMinParallelItemCount = 64;
constexpr auto kExpiryInterval = std::chrono::milliseconds(250);

}  // namespace

SegmentTable::SegmentTable(const NodeOptions& options)
    : options_(options),
      apply_pool_("record-apply", options.tier == Tier::kCold ? options.thread_count : 0, SIZE_MAX),
      state_{.segments = std::make_shared<SegmentMap>()} {}

void SegmentTable::bootstrap(const log_client::LogState& state) {
  const std::lock_guard lock(writer_mutex_);
  oldest_readable_position_ = state.position;
  publish_position(state);
}

void SegmentTable::apply_record(const pb::Record& record, const log_client::LogState& state) {
  const std::lock_guard lock(writer_mutex_);
  const LogPosition item_count = record.last_position() - record.first_position() + 1;
  if (options_.tier == Tier::kCold && item_count >= kMinParallelItemCount) {
    apply_in_parallel(record);
  } else {
    RoutedRecord routed_record(record);
    for (const auto& [segment_id, segment] : *state_.segments) {
      segment->apply_record(routed_record, is_memory_full_);
    }
  }
  publish_position(state);
  retain_record(record);
}

void SegmentTable::expire_history(Clock::time_point now) {
  if (!position_samples_.empty() && now - position_samples_.back().time < kExpiryInterval) return;
  const std::lock_guard lock(writer_mutex_);
  position_samples_.push_back({now, state_.applied_position});
  while (now - position_samples_.front().time > options_.history_duration) {
    oldest_readable_position_ = position_samples_.front().position;
    position_samples_.pop_front();
  }
  rule_history_.expire_versions(oldest_readable_position_);
  for (const auto& [segment_id, segment] : *state_.segments) {
    segment->expire_history(oldest_readable_position_);
  }
}

Status SegmentTable::join_segment(const std::shared_ptr<ServedSegment>& segment,
                                  const std::stop_token& stop_token) {
  const auto replay = [&](const pb::Record& record) {
    if (stop_token.stop_requested()) return absl::CancelledError("the load was cancelled");
    replay_record(*segment, record);
    return segment->is_corrupt() ? absl::DataLossError("log replay failed") : Status();
  };
  while (true) {
    run_in_parallel(options_.thread_count, segment->get_unlinked_row_count(), kRowsPerLinkThread,
                    [&](std::size_t, std::size_t, std::size_t) { segment->link_rows(); });

    std::unique_lock lock(writer_mutex_);
    const log_client::RecordRange range{.after_position = segment->get_applied_position(),
                                        .through_position = state_.applied_position,
                                        .with_vectors = options_.tier == Tier::kHot};
    const auto records = find_records_after(range.after_position);
    if (!records) {
      lock.unlock();
      RETURN_IF_ERROR(options_.read_records(range, replay));
      continue;
    }
    if (range.through_position > range.after_position + kMaxBlockingPositionCount) lock.unlock();
    for (const RecordPointer& record : *records) RETURN_IF_ERROR(replay(*record));
    if (lock.owns_lock()) {
      publish_segment(segment->get_descriptor().id(), segment);
      return {};
    }
  }
}

void SegmentTable::remove_segment(SegmentId segment_id) {
  const std::lock_guard lock(writer_mutex_);
  publish_segment(segment_id, nullptr);
}

ServingState SegmentTable::get_state() const {
  const std::lock_guard lock(state_mutex_);
  return state_;
}

void SegmentTable::replay_record(ServedSegment& segment, const pb::Record& record) {
  RoutedRecord routed_record(record);
  segment.apply_record(routed_record, is_memory_full_);
  segment.expire_history(std::min(record.last_position(), get_oldest_readable_position()));
}

void SegmentTable::apply_in_parallel(const pb::Record& record) {
  const auto latch = std::make_shared<std::latch>(state_.segments->size());
  for (const auto& entry : *state_.segments) {
    // The queue has no limit, because it holds one task per segment at most.
    apply_pool_.try_submit([&record, latch, segment = entry.second.get()] {
      RoutedRecord routed_record(record);
      segment->apply_record(routed_record, /*is_memory_full=*/false);
      latch->count_down();
    });
  }
  latch->wait();
}

void SegmentTable::publish_position(const log_client::LogState& state) {
  rule_history_.add_version(state.position, state.rules);
  const std::lock_guard lock(state_mutex_);
  state_.applied_position = state.position;
  state_.applied_time_ms = state.time_ms;
}

void SegmentTable::publish_segment(SegmentId segment_id, std::shared_ptr<ServedSegment> segment) {
  auto segments = std::make_shared<SegmentMap>(*state_.segments);
  if (segment) {
    (*segments)[segment_id] = std::move(segment);
  } else {
    segments->erase(segment_id);
  }
  const std::lock_guard lock(state_mutex_);
  state_.segments = std::move(segments);
}

void SegmentTable::retain_record(const pb::Record& record) {
  auto retained = std::make_shared<pb::Record>();
  retained->set_first_position(record.first_position());
  retained->set_last_position(record.last_position());
  retained->set_time_ms(record.time_ms());
  if (record::get_row_changes(record.write())) *retained->mutable_write() = record.write();
  recent_records_.push_back(std::move(retained));
  while (recent_records_.front()->last_position() + kRetainedPositionCount <
         record.last_position()) {
    recent_records_.pop_front();
  }
}

auto SegmentTable::find_records_after(LogPosition position) const
    -> std::optional<std::vector<RecordPointer>> {
  const LogPosition first_retained = recent_records_.empty()
                                         ? state_.applied_position + 1
                                         : recent_records_.front()->first_position();
  if (position + 1 < first_retained) return std::nullopt;
  const auto begin = std::partition_point(
      recent_records_.begin(), recent_records_.end(),
      [&](const RecordPointer& record) { return record->last_position() <= position; });
  return std::vector(begin, recent_records_.end());
}

}  // namespace kestrel::search_node

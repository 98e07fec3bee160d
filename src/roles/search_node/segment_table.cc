#include "roles/search_node/segment_table.h"

#include <latch>
#include <utility>

#include "base/parallel.h"
#include "index/common/row_history.h"

namespace kestrel::search_node {
namespace {

constexpr LogPosition kBatchPositionCount = 4'096;
// A joining segment must come this close to the live stream by reading from the log.
constexpr LogPosition kRetainedPositionCount = 8 * kBatchPositionCount;
// A joining segment applies at most this many positions while it blocks the live stream.
constexpr LogPosition kMaxBlockingPositionCount = 3 * kBatchPositionCount;
constexpr std::size_t kRowsPerLinkThread = 1'024;
// If uploads replace this share of a link backlog while it is linked at reduced priority, the rest
// becomes ordinary unlinked rows, which pace uploads.
constexpr double kMaxRemainingBacklogShare = 0.9;
// The ID lookups that pay for waking a thread. In the cold tier about one in 100 reads the disk.
constexpr std::size_t kWorkPerThread = 4096;
// Cold segments mostly wait for reads.
constexpr PerTier<std::size_t> kApplyThreadsPerCore = {1, 4};
// The log's pacing keeps a node that applies toggles as they are written below this count.
constexpr std::uint64_t kMaxRowChangeCount = 3'000'000;
constexpr std::uint64_t kRowChangesPerAttributeChange = 2;  // By their memory.
// The history of the rules may take this fraction of the node's memory, besides its newest change.
constexpr std::uint64_t kRuleHistoryDivisor = 16;
// The records that loads share may take this fraction of the node's memory.
constexpr std::uint64_t kReplayCacheDivisor = 32;
constexpr auto kSegmentExpiryInterval = std::chrono::milliseconds(250);

std::size_t get_apply_thread_count(const NodeOptions& options) {
  return options.thread_count * kApplyThreadsPerCore[options.tier];
}

Status make_cancellation_error() { return absl::CancelledError("the load was cancelled"); }

bool is_batch_full(const RecordBatch& records) {
  return records.back()->get_last_position() - records.front()->get_first_position() + 1 >=
         kBatchPositionCount;
}

// Adds the products that `record` relists or gives other attributes to `relisted_ids`, and returns
// whether one was there already. Until then, a batch adds at most four changes to the history of a
// row.
bool add_relistings(const DecodedRecord& record, absl::flat_hash_set<ProductId>& relisted_ids) {
  std::vector<index::RowChangeRun> runs;
  if (!record.is_upload()) record.append_runs(0, runs);
  bool is_repeated = false;
  for (const index::RowChangeRun& run : runs) {
    if (run.change != RowChange::kRelistProduct) continue;
    for (const ProductId id : run.ids) is_repeated |= !relisted_ids.insert(id).second;
  }
  for (const AttributeChange& change : record.get_attribute_changes(0))
    is_repeated |= !relisted_ids.insert(change.product_id).second;
  return is_repeated;
}

}  // namespace

SegmentTable::SegmentTable(const NodeOptions& options)
    : options_(options),
      apply_pool_("record-apply", get_apply_thread_count(options) - 1, SIZE_MAX),
      replay_cache_(options.read_records, std::min(options.memory_limit_bytes / kReplayCacheDivisor,
                                                   options.max_replay_cache_bytes)),
      state_{.segments = std::make_shared<SegmentMap>()} {}

void SegmentTable::bootstrap(const log_client::LogState& state) {
  filter_resolver_.add_version(state.position, state.rules, state.staged_rules);
  merchant_index_.add_version(state.position, state.merchant_values);
  const MutexLock lock(writer_mutex_);
  oldest_readable_position_ = state.position;
  publish_position(state.position, state.time_ms, state.term);
}

bool SegmentTable::add_record(const pb::Record& record, const log_client::LogState& state) {
  // History that would exceed its memory expires early, and the reads that need it fail.
  const std::uint64_t max_history_bytes = options_.memory_limit_bytes / kRuleHistoryDivisor;
  if (const LogPosition position =
          std::max(filter_resolver_.find_expiry_position(state.rules.get(), max_history_bytes),
                   merchant_index_.find_expiry_position(max_history_bytes))) {
    apply_pending_batch();
    const MutexLock lock(writer_mutex_);
    expire_before(position);
  }
  filter_resolver_.add_version(state.position, state.rules, state.staged_rules);
  merchant_index_.add_version(state.position, state.merchant_values);
  pending_records_.push_back(std::make_shared<DecodedRecord>(record));
  pending_time_ms_ = state.time_ms;
  has_pending_toggle_ |= add_relistings(*pending_records_.back(), pending_relisted_ids_);
  return is_batch_full(pending_records_) || has_pending_toggle_;
}

void SegmentTable::apply_pending_batch() {
  if (pending_records_.empty()) return;
  const RecordBatch records = std::exchange(pending_records_, {});
  const MutexLock lock(writer_mutex_);
  apply_to_segments(records);
  publish_position(records.back()->get_last_position(), pending_time_ms_,
                   records.back()->get_term());
  retain_records(records);
  pending_relisted_ids_.clear();
  if (std::exchange(has_pending_toggle_, false) &&
      index::count_retained_row_changes() +
              kRowChangesPerAttributeChange * columns::count_retained_changes() >
          kMaxRowChangeCount) {
    expire_before(state_.applied_position);
  }
}

void SegmentTable::expire_history(Clock::time_point now) {
  if (!position_samples_.empty() && now - position_samples_.back().time < kSegmentExpiryInterval)
    return;
  replay_cache_.expire_spans(now);
  const MutexLock lock(writer_mutex_);
  position_samples_.push_back({now, state_.applied_position});
  LogPosition position = 0;
  while (now - position_samples_.front().time > options_.history_duration) {
    position = position_samples_.front().position;
    position_samples_.pop_front();
  }
  expire_before(position);
}

void SegmentTable::expire_before(LogPosition position) {
  oldest_readable_position_ = std::max(get_oldest_readable_position(), position);
  filter_resolver_.expire_versions(oldest_readable_position_);
  merchant_index_.expire_versions(oldest_readable_position_);
  for (const auto& [segment_id, segment] : *state_.segments) {
    segment->expire_history(oldest_readable_position_);
  }
}

std::vector<PartitionId> SegmentTable::select_partitions() {
  KESTREL_CHECK(pending_records_.empty(), "pending_record_count={}", pending_records_.size());
  const MutexLock lock(writer_mutex_);
  std::vector<PartitionId> served_ids;
  for (const auto& [segment_id, segment] : *state_.segments) {
    if (const auto id = segment->get_appended_partition()) served_ids.push_back(*id);
  }
  subscription_changed_.notify_all();
  return subscription_.select_partitions(std::move(served_ids), state_.applied_position);
}

Status SegmentTable::join_segment(const std::shared_ptr<ServedSegment>& segment,
                                  const std::stop_token& stop_token) {
  const std::optional<PartitionId> partition_id = segment->get_appended_partition();
  if (!partition_id) return catch_up_and_publish(segment, stop_token);
  {
    const MutexLock lock(writer_mutex_);
    subscription_.add_joining_partition(*partition_id);
    subscription_changed_.wait(
        writer_mutex_, stop_token, [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex_) {
          return subscription_.find_start_position(*partition_id).has_value();
        });
  }
  Status status = catch_up_and_publish(segment, stop_token);
  const MutexLock lock(writer_mutex_);
  subscription_.remove_joining_partition(*partition_id);
  return status;
}

Status SegmentTable::catch_up_and_publish(const std::shared_ptr<ServedSegment>& segment,
                                          const std::stop_token& stop_token) {
  // The first pass never blocks the live stream, so the last one has little left to apply.
  for (bool may_block = false; !stop_token.stop_requested();) {
    LogPosition live_position = 0;
    std::optional<RecordBatch> records;
    {
      const MutexLock lock(writer_mutex_);
      live_position = state_.applied_position;
      records = find_unapplied_records(*segment);
      if (records && may_block &&
          live_position <= segment->get_applied_position() + kMaxBlockingPositionCount) {
        RETURN_IF_ERROR(replay_batch(*segment, *records));
        segment->set_link_backlog(segment->get_unlinked_row_count() > kRowsPerLinkThread);
        publish_segment(segment->get_descriptor().id(), segment);
        return {};
      }
    }
    RETURN_IF_ERROR(records ? replay_batch(*segment, *records)
                            : replay_from_log(*segment, live_position, stop_token));
    may_block = records.has_value();
  }
  return make_cancellation_error();
}

void SegmentTable::link_rows(ServedSegment& segment, const std::stop_token& stop_token) const {
  std::size_t row_count = 0;
  do {
    row_count = segment.get_unlinked_row_count();
    run_in_parallel(options_.thread_count, row_count, kRowsPerLinkThread,
                    [&](std::size_t begin, std::size_t end, std::size_t) {
                      segment.link_rows(stop_token, end - begin);
                    });
  } while (segment.get_unlinked_row_count() < row_count * kMaxRemainingBacklogShare);
}

void SegmentTable::link_backlog(ServedSegment& segment, const std::stop_token& stop_token) {
  {
    const MutexLock lock(backlog_mutex_);
    const auto is_idle = [&]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(backlog_mutex_) {
      return !is_linking_backlog_;
    };
    if (!backlog_linked_.wait(backlog_mutex_, stop_token, is_idle)) return;
    is_linking_backlog_ = true;
  }
  link_rows(segment, stop_token);
  if (!stop_token.stop_requested()) segment.set_link_backlog(false);
  const MutexLock lock(backlog_mutex_);
  is_linking_backlog_ = false;
  backlog_linked_.notify_all();
}

void SegmentTable::remove_segment(SegmentId segment_id) {
  const MutexLock lock(writer_mutex_);
  publish_segment(segment_id, nullptr);
}

ServingState SegmentTable::get_state() const {
  const MutexLock lock(state_mutex_);
  return state_;
}

MerchantFilter SegmentTable::resolve_filter(LogPosition read_position,
                                            const pb::SearchOperation& search) const {
  std::optional<MerchantFilter> filter =
      search.ignores_visibility() ? MerchantFilter::make_unrestricted()
                                  : filter_resolver_.resolve_filter(
                                        read_position, search.buyer_id(), search.buyer_region());
  if (!filter) return {};
  const std::span<const MerchantId> named_ids(search.merchant_ids().data(),
                                              search.merchant_ids_size());
  if (!named_ids.empty()) filter->restrict_to(named_ids);
  for (const MerchantId merchant_id : search.excluded_merchant_ids()) {
    // An ordinal is never freed, so a search must not assign one.
    if (find_merchant_ordinal(merchant_id)) filter->remove_merchant(merchant_id);
  }
  merchant_index_.apply_filter(read_position, search.merchant_filter(), *filter);
  return *std::move(filter);
}

Status SegmentTable::replay_batch(ServedSegment& segment, const RecordBatch& records) {
  absl::flat_hash_set<ProductId> relisted_ids;
  RecordBatch part;
  for (const auto& record : records) {
    part.push_back(record);
    if (!add_relistings(*record, relisted_ids) && record != records.back()) continue;
    segment.apply_batch(std::exchange(part, {}), is_memory_full_);
    segment.expire_history(
        std::min(segment.get_applied_position(), get_oldest_readable_position()));
    relisted_ids.clear();
  }
  if (!segment.is_corrupt()) return {};
  return make_error(StatusCode::kDataLoss, "log replay failed: segment_id={} position={}",
                    segment.get_descriptor().id(), segment.get_applied_position());
}

Status SegmentTable::replay_from_log(ServedSegment& segment, LogPosition through_position,
                                     const std::stop_token& stop_token) {
  const log_client::RecordRange range{.after_position = segment.get_applied_position(),
                                      .through_position = through_position,
                                      .with_vectors = segment.get_appended_partition().has_value()};
  RecordBatch records;
  RETURN_IF_ERROR(replay_cache_.read_records(range, stop_token, [&](const pb::Record& record) {
    records.push_back(std::make_shared<DecodedRecord>(record));
    if (!is_batch_full(records)) return Status();
    RETURN_IF_ERROR(replay_batch(segment, std::exchange(records, {})));
    segment.link_first_rows();
    return Status();
  }));
  return replay_batch(segment, records);
}

void SegmentTable::apply_to_segments(const RecordBatch& records) {
  std::vector<ServedSegment*> segments;
  for (const auto& entry : *state_.segments) segments.push_back(entry.second.get());
  std::atomic<std::size_t> next_index = 0;
  const auto apply_to_next_segments = [&] {
    for (std::size_t index = 0; (index = next_index++) < segments.size();) {
      segments[index]->apply_batch(records, is_memory_full_);
    }
  };
  std::size_t work = 0;
  for (const auto& record : records) work += record->estimate_work() * segments.size();
  const std::size_t thread_count =
      std::min({get_apply_thread_count(options_), segments.size(), 1 + work / kWorkPerThread});
  const auto latch = std::make_shared<std::latch>(std::max<std::size_t>(thread_count, 1) - 1);
  for (std::size_t index = 1; index < thread_count; ++index) {
    // The queue has no limit, because it holds one task per thread at most.
    apply_pool_.try_submit([&apply_to_next_segments, latch] {
      apply_to_next_segments();
      latch->count_down();
    });
  }
  apply_to_next_segments();
  latch->wait();
}

void SegmentTable::publish_position(LogPosition position, TimeMs time_ms, std::uint64_t term) {
  const MutexLock lock(state_mutex_);
  state_.applied_position = position;
  state_.applied_time_ms = time_ms;
  state_.applied_term = term;
}

void SegmentTable::publish_segment(SegmentId segment_id, std::shared_ptr<ServedSegment> segment) {
  auto segments = std::make_shared<SegmentMap>(*state_.segments);
  if (segment) {
    (*segments)[segment_id] = std::move(segment);
  } else {
    segments->erase(segment_id);
  }
  const MutexLock lock(state_mutex_);
  state_.segments = std::move(segments);
}

void SegmentTable::retain_records(const RecordBatch& records) {
  recent_records_.insert(recent_records_.end(), records.begin(), records.end());
  while (recent_records_.front()->get_last_position() + kRetainedPositionCount <
         state_.applied_position) {
    recent_records_.pop_front();
  }
}

std::optional<RecordBatch> SegmentTable::find_unapplied_records(
    const ServedSegment& segment) const {
  const LogPosition position = segment.get_applied_position();
  if (const auto id = segment.get_appended_partition()) {
    if (position < subscription_.find_start_position(*id).value_or(UINT64_MAX)) return std::nullopt;
  }
  const LogPosition first_retained = recent_records_.empty()
                                         ? state_.applied_position + 1
                                         : recent_records_.front()->get_first_position();
  if (position + 1 < first_retained) return std::nullopt;
  const auto begin = std::ranges::partition_point(
      recent_records_, [&](const auto& record) { return record->get_last_position() <= position; });
  return RecordBatch(begin, recent_records_.end());
}

}  // namespace kestrel::search_node

#include "roles/log/archive/tail_writer.h"

#include "cluster/archive/checkpoint_needs.h"
#include "cluster/archive/record_history.h"
#include "cluster/manifest/expiry.h"
#include "cluster/manifest/feature_level.h"
#include "roles/log/archive/commit_marker.h"

namespace kestrel::log {
namespace {

constexpr std::chrono::seconds kTailWriteInterval{2};
constexpr std::chrono::seconds kChunkRetryDelay{10};
// The archiver ends a chunk early for this many tail objects, or for those of this age.
constexpr std::size_t kMaxTailObjectCount = 300;
constexpr std::chrono::minutes kMaxTailAge{10};
// More deletions in one step would delay the next write.
constexpr std::size_t kMaxTailDeletionCount = 8;

}  // namespace

TailWriter::TailWriter(config::Settings settings, const LogStateMachine& state_machine,
                       replica::Replica& replica, std::shared_ptr<store::ObjectStore> store,
                       archive::Archive& archive, Archiver& archiver)
    : settings_(std::move(settings)),
      state_machine_(state_machine),
      replica_(replica),
      store_(std::move(store)),
      archive_(archive),
      archiver_(archiver),
      reader_(state_machine.get_index(), replica, archive) {}

Result<bool> TailWriter::run_step(Clock::time_point now) {
  const replica::ReplicaStatus status = replica_.get_status();
  const StateSummary summary = state_machine_.get_summary();
  if (!status.is_leader || (session_ && session_->term != status.term)) session_.reset();
  if (!status.is_leader || !summary.is_open ||
      summary.state.manifest->feature_level() < manifest::kCheckpointLevel) {
    return false;
  }
  if (!session_) {
    RETURN_IF_ERROR(archive_.check_log_id(status.log_id, status.is_upgraded_log));
    ASSIGN_OR_RETURN(session_, begin_session(summary.state, now));
    session_->term = status.term;
    session_->covered_position =
        std::max(session_->covered_position, summary.state.manifest->expired_position());
  }
  Result<bool> is_behind = advance_session(*session_, summary.state.position, now);
  if (absl::IsFailedPrecondition(is_behind.status())) {
    session_.reset();
    publish_head({});
  }
  return is_behind;
}

LogPosition TailWriter::get_stored_position(std::uint64_t term) const {
  const MutexLock lock(mutex_);
  return published_head_.term == term ? published_head_.range.last_position : 0;
}

// Continues after the last intact head, as far as a forced recovery has kept its records.
Result<TailWriter::Session> TailWriter::begin_session(const LogState& state,
                                                      Clock::time_point now) {
  Session session{.next_compaction_time = now + kMaxTailAge};
  ASSIGN_OR_RETURN(session.keys, archive::list_tail_keys(*store_));
  for (auto key = session.keys.rbegin(); key != session.keys.rend(); ++key) {
    const Result<pb::TailObject> tail = archive::read_tail_object(*store_, *key);
    if (absl::IsDataLoss(tail.status()) || absl::IsNotFound(tail.status())) continue;
    RETURN_IF_ERROR(tail.status());
    // Its writer may have ended before the object was durable.
    RETURN_IF_ERROR(store_->sync_object(key->get_key()));
    session.covered_position = archive::find_common_position(
        tail->history(), state_machine_.get_index().get_history(state.position));
    return session;
  }
  // A restore needs no earlier record, and the archiver looks after those.
  RETURN_IF_ERROR(archive_.refresh_listing());
  const LogPosition needed_position = manifest::find_replay_position(*state.manifest);
  const std::vector<archive::ChunkRange> gaps = archive_.list_gaps(needed_position);
  const bool ends_earlier = !gaps.empty() && gaps.back().last_position == needed_position;
  session.covered_position = ends_earlier ? gaps.back().after_position : needed_position;
  session.max_start_position = archive::find_serving_position(*state.manifest);
  return session;
}

Result<bool> TailWriter::advance_session(Session& session, LogPosition position,
                                         Clock::time_point now) {
  // A backlog that chunks already hold is not written again.
  const bool has_read_chunk = verify_next_chunk(session, position, now);
  if (has_read_chunk && session.chunked_position > session.covered_position) {
    session.covered_position = session.chunked_position;
    if (!archive_.list_chunks_at(session.covered_position + 1).empty()) return true;
  }
  const bool is_head_current = session.head && session.head->range.last_position >= position;
  if (!is_head_current && now >= session.next_write_time) {
    RETURN_IF_ERROR(check_store(session, now));
    ASSIGN_OR_RETURN(const bool is_behind, write_head(session, position));
    if (is_behind) return true;
    session.next_write_time = now + kTailWriteInterval;
  } else if (now >= session.next_head_check_time) {
    RETURN_IF_ERROR(check_store(session, now));
  }
  // A deposed leader's put, or one that has timed out, may have arrived since the last listing.
  if (now >= session.next_listing_time) {
    ASSIGN_OR_RETURN(const auto keys, archive::list_tail_keys(*store_));
    session.keys.insert(keys.begin(), keys.end());
    session.next_listing_time = now + std::chrono::seconds(settings_.log_scrub_interval_s);
  }
  RETURN_IF_ERROR(delete_chunked_objects(session, now));
  if (session.keys.size() <= 1) session.next_compaction_time = now + kMaxTailAge;
  const bool is_compaction_due =
      session.keys.size() >= kMaxTailObjectCount || now >= session.next_compaction_time;
  // The previous request must be served, and its objects deleted.
  if (is_compaction_due && session.chunked_position >= archiver_.get_requested_position() &&
      session.chunked_position < session.keys.begin()->range.last_position) {
    archiver_.request_chunk(session.covered_position);
  }
  return false;
}

Status TailWriter::check_store(Session& session, Clock::time_point now) {
  RETURN_IF_ERROR(check_store_is_current(*store_, replica_.get_status()));
  if (session.head) {
    const std::string key = session.head->get_key();
    const Status status = store_->get_object_range(key, 0, 1).status();
    if (absl::IsNotFound(status) || absl::IsDataLoss(status))
      return make_error(StatusCode::kFailedPrecondition, "the store has lost key={}", key);
    RETURN_IF_ERROR(status);
  }
  session.next_head_check_time = now + std::chrono::seconds(settings_.log_scrub_interval_s);
  return {};
}

Result<bool> TailWriter::write_head(Session& session, LogPosition applied_position) {
  pb::TailObject tail;
  archive::TailKey key{session.term, {session.covered_position, session.covered_position}};
  std::size_t size_bytes = 0;
  while (key.range.last_position < applied_position && size_bytes < settings_.log_chunk_kb << 10) {
    Result<std::vector<pb::Record>> records = reader_.read_records(key.range.last_position);
    // The cluster can serve without records that only builders read.
    if (absl::IsDataLoss(records.status()) &&
        key.range.last_position < session.max_start_position) {
      session.covered_position = session.chunked_position = session.max_start_position;
      return true;
    }
    RETURN_IF_ERROR(records.status());
    for (pb::Record& record : *records) {
      if (tail.records().empty()) key.range.after_position = record.first_position() - 1;
      key.range.last_position = record.last_position();
      size_bytes += record.ByteSizeLong();
      *tail.add_records() = std::move(record);
    }
  }
  *tail.mutable_history() = state_machine_.get_index().get_history(key.range.last_position);
  tail.set_embedding_model(settings_.embedding_model);
  session.keys.insert(key);
  RETURN_IF_ERROR(archive::write_tail_object(*store_, key, tail));
  session.head = key;
  session.covered_position = key.range.last_position;
  publish_head(key);
  return key.range.last_position < applied_position;
}

// A failure only keeps tail objects, so it must not stop their writes.
bool TailWriter::verify_next_chunk(Session& session, LogPosition applied_position,
                                   Clock::time_point now) {
  LogPosition first_position = session.covered_position;
  for (const archive::TailKey& key : session.keys)
    first_position = std::min(first_position, key.range.after_position);
  session.chunked_position =
      std::max({session.chunked_position, first_position, expired_position_.load()});
  if (now < session.next_chunk_read_time) return false;
  const auto matches_index =
      std::bind_front(&RecordIndex::matches_record, &state_machine_.get_index());
  for (const archive::ChunkRange range : archive_.list_chunks_at(session.chunked_position + 1)) {
    if (range.last_position > applied_position) continue;
    const Result<pb::RecordList> chunk = archive_.read_chunk(range);
    const bool is_intact = chunk.ok() && std::ranges::all_of(chunk->records(), matches_index);
    if (is_intact && archive_.sync_chunk(range).ok()) {
      session.chunked_position = range.last_position;
      session.next_chunk_read_time = now;
      return true;
    }
    if (!is_intact && !absl::IsUnavailable(chunk.status())) archive_.reject_chunk(range);
    session.next_chunk_read_time = now + kChunkRetryDelay;
  }
  return false;
}

// A deposed leader leaves its successor's objects alone, because their keys follow its head's.
Status TailWriter::delete_chunked_objects(Session& session, Clock::time_point now) {
  std::vector<archive::TailKey> keys;
  for (const archive::TailKey& key : session.keys) {
    if (!session.head || key >= *session.head || keys.size() == kMaxTailDeletionCount) break;
    if (key.range.last_position <= session.chunked_position) keys.push_back(key);
  }
  if (keys.empty()) return {};
  RETURN_IF_ERROR(check_store(session, now));
  for (const archive::TailKey& key : keys) {
    RETURN_IF_ERROR(store_->delete_object(key.get_key()));
    session.keys.erase(key);
  }
  session.next_compaction_time = now + kMaxTailAge;
  return {};
}

void TailWriter::publish_head(archive::TailKey head) {
  const MutexLock lock(mutex_);
  published_head_ = head;
}

}  // namespace kestrel::log

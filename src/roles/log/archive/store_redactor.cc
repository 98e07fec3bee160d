#include "roles/log/archive/store_redactor.h"

#include "cluster/archive/markers.h"
#include "cluster/manifest/erasure.h"
#include "cluster/record/redaction.h"
#include "roles/log/archive/commit_marker.h"

namespace kestrel::log {
namespace {

constexpr std::size_t kRedactionStepBytes = 16 << 20;
constexpr std::size_t kRedactionStepChunkCount = 64;
constexpr std::chrono::seconds kRedactionRoundInterval{1};

}  // namespace

void StoreRedactor::run_step(Clock::time_point now) {
  const replica::ReplicaStatus status = replica_.get_status();
  const auto manifest = state_machine_.get_summary().state.manifest;
  const pb::ErasureProgress& progress = manifest->erasure();
  if (!status.is_leader || !manifest::is_purging(progress) ||
      (sweep_ && sweep_->term != status.term)) {
    sweep_.reset();
    return publish_report(0, "");
  }
  if (now < next_step_time_) return;
  // A node may have written an object until it reported the purge. A round is never interrupted, so
  // that frequent erasures cannot keep it from ending.
  const auto is_outdated = [&](const Sweep& sweep) {
    return sweep.erasures.get_active_position() < progress.rebuilt_position() ||
           sweep.purged_position < progress.purged_position();
  };
  if (!sweep_ || (!sweep_->cursor && is_outdated(*sweep_))) {
    sweep_ = {.term = status.term,
              .erasures = state_machine_.get_index().get_erasures(),
              .purged_position = progress.purged_position()};
  }
  if (sweep_->is_finished) return;
  const Result<bool> has_round_ended = advance_round(*sweep_);
  if (!has_round_ended.value_or(true)) return;
  Status result = has_round_ended.status();
  result.Update(sweep_->round_status);
  // After an outage, the round continues.
  if (has_round_ended.ok()) {
    sweep_->cursor.reset();
    sweep_->round_status = {};
  }
  sweep_->is_finished = result.ok();
  next_step_time_ = now + kRedactionRoundInterval;
  publish_report(result.ok() ? sweep_->purged_position : get_report().position(),
                 get_message(result));
}

pb::ErasureReport StoreRedactor::get_report() const {
  const MutexLock lock(mutex_);
  return report_;
}

Result<bool> StoreRedactor::advance_round(Sweep& sweep) {
  RETURN_IF_ERROR(check_authority());
  RETURN_IF_ERROR(archive_.finish_rewrites());
  if (!sweep.cursor) {
    RETURN_IF_ERROR(archive_.refresh_listing());
    // Before the chunks are examined, so that none arrives behind the cursor.
    const Status status = check_restore_finished();
    if (absl::IsUnavailable(status)) return status;
    sweep.round_status = status;
    sweep.cursor.emplace();
  }
  std::size_t size_bytes = 0;
  std::size_t chunk_count = 0;
  while (const std::optional<archive::ChunkRange> range = archive_.find_next_chunk(*sweep.cursor)) {
    if (!sweep.clean_chunks.contains(*range)) {
      if (size_bytes >= kRedactionStepBytes || ++chunk_count > kRedactionStepChunkCount) {
        publish_report(
            get_report().position(),
            fmt::format("the chunks from key={} on are being redacted", range->get_key()));
        return false;
      }
      const Status status = redact_chunk(sweep, *range, size_bytes);
      if (absl::IsUnavailable(status)) return status;
      if (status.ok()) sweep.clean_chunks.insert(*range);
      sweep.round_status.Update(status);
    }
    sweep.cursor = range;
  }
  sweep.round_status.Update(check_tail_objects(sweep));
  const Result<std::string> checkpoint_key = remove_checkpoints(sweep);
  sweep.round_status.Update(checkpoint_key.status());
  // An old version may be the only intact copy of an object.
  if (sweep.round_status.ok()) sweep.round_status = remove_remnants(sweep, *checkpoint_key);
  return true;
}

Status StoreRedactor::check_restore_finished() {
  const auto state = state_machine_.get_summary().state;
  const auto gaps = archive_.list_gaps(state.position, state.manifest->expired_position());
  // The newest records have no chunk yet.
  if (gaps.empty() || gaps[0].last_position == state.position) return {};
  ASSIGN_OR_RETURN(const LogPosition position, archive::read_origin_position(*store_));
  if (gaps[0].after_position >= position) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "records before position={} have yet to be copied; let `kestrel restore` end, "
                    "or repeat it",
                    position);
}

Status StoreRedactor::redact_chunk(const Sweep& sweep, archive::ChunkRange range,
                                   std::size_t& size_bytes) {
  Result<pb::RecordList> chunk = archive_.read_chunk(range);
  if (absl::IsNotFound(chunk.status())) return {};
  if (absl::IsDataLoss(chunk.status())) archive_.reject_chunk(range);  // The archiver repairs it.
  RETURN_IF_ERROR(chunk.status());
  size_bytes += chunk->ByteSizeLong();
  ASSIGN_OR_RETURN(const bool has_changed,
                   redact_records(sweep, range.get_key(), *chunk->mutable_records()));
  if (!has_changed) return {};
  RETURN_IF_ERROR(check_authority());
  return archive_.rewrite_chunk(*chunk);
}

Result<bool> StoreRedactor::redact_records(const Sweep& sweep, const std::string& key,
                                           archive::Records& records) const {
  bool has_changed = false;
  for (pb::Record& record : records) {
    const bool is_own = state_machine_.get_index().matches_record(record);
    if (is_own && record.last_position() >= sweep.erasures.get_active_position()) continue;
    const std::string original = record.SerializeAsString();
    // Positions do not order the records of two histories.
    const bool has_erased_data =
        is_own ? record::redact_record(sweep.erasures, record)
               : record::redact_write(sweep.erasures, {}, *record.mutable_write());
    if (!has_erased_data || record.SerializeAsString() == original) continue;
    if (!is_own) {
      return make_error(StatusCode::kFailedPrecondition,
                        "key={} holds records that are not the log's, at position={}; delete it if "
                        "`kestrel recover-log` gave them up",
                        key, record.first_position());
    }
    has_changed = true;
  }
  return has_changed;
}

// The tail writer deletes an object once a chunk holds its records.
Status StoreRedactor::check_tail_objects(const Sweep& sweep) {
  ASSIGN_OR_RETURN(const std::set<archive::TailKey> keys, archive::list_tail_keys(*store_));
  Status status;
  for (auto key = keys.rbegin(); key != keys.rend() && status.ok(); ++key) {
    if (key->term == sweep.term &&
        key->range.after_position >= sweep.erasures.get_active_position()) {
      continue;
    }
    Result<pb::TailObject> tail = archive::read_tail_object(*store_, *key);
    if (absl::IsNotFound(tail.status())) continue;
    const Result<bool> has_erased_data =
        tail.ok() ? redact_records(sweep, key->get_key(), *tail->mutable_records()) : tail.status();
    if (!has_erased_data.value_or(true)) continue;
    archiver_.request_chunk(state_machine_.get_summary().state.position);
    status = has_erased_data.status();
    status.Update(make_error(StatusCode::kAborted, "key={} awaits a chunk", key->get_key()));
  }
  return status;
}

Result<std::string> StoreRedactor::remove_checkpoints(const Sweep& sweep) {
  const std::optional<std::string> key =
      checkpoint_writer_.find_redacted_key(sweep.erasures.get_active_position());
  if (!key) return absl::AbortedError("the checkpoint awaits its successor");
  RETURN_IF_ERROR(check_authority());
  RETURN_IF_ERROR(archive::delete_earlier_checkpoints(*store_, *key));
  ASSIGN_OR_RETURN(const auto objects, store_->list_objects(archive::kCheckpointKeyPrefix));
  if (objects.empty() || objects.back().key < archive::format_checkpoint_key(sweep.term + 1, 0))
    return *key;
  return make_error(StatusCode::kFailedPrecondition,
                    "key={} is of a later term than the log's; delete it if `kestrel recover-log` "
                    "gave that term up",
                    objects.back().key);
}

// The conditions spare the writes in progress.
Status StoreRedactor::remove_remnants(const Sweep& sweep, const std::string& checkpoint_key) {
  const LogPosition position = sweep.erasures.get_active_position();
  const auto may_hold_erased_data = [&](const std::string& key) -> Result<bool> {
    if (key.starts_with(archive::kCheckpointKeyPrefix)) return key < checkpoint_key;
    if (const std::optional<archive::TailKey> tail = archive::parse_tail_key(key))
      return tail->term != sweep.term || tail->range.after_position < position;
    const std::optional<archive::ChunkRange> range = archive::parse_chunk_key(key);
    if (!range) return true;
    if (range->after_position >= position) return false;
    if (!is_only_copy(*range)) return true;
    return make_error(StatusCode::kFailedPrecondition,
                      "an old version of key={} may be the only copy of its records; restore it",
                      key);
  };
  for (const char* prefix :
       {archive::kChunkKeyPrefix, archive::kRewrittenChunkKeyPrefix, archive::kTailKeyPrefix,
        archive::kCheckpointKeyPrefix, archive::kRestoredPartKeyPrefix}) {
    ASSIGN_OR_RETURN(const std::vector<store::Remnant> remnants, store_->list_remnants(prefix));
    for (const store::Remnant& remnant : remnants) {
      ASSIGN_OR_RETURN(const bool is_affected, may_hold_erased_data(remnant.key));
      if (is_affected) RETURN_IF_ERROR(store_->delete_remnant(remnant));
    }
  }
  return {};
}

bool StoreRedactor::is_only_copy(archive::ChunkRange range) const {
  const LogPosition first_position = std::max(
      range.after_position, state_machine_.get_summary().state.manifest->expired_position());
  const RecordReader reader(state_machine_.get_index(), replica_, archive_);
  return std::ranges::any_of(archive_.list_gaps(range.last_position), [&](archive::ChunkRange gap) {
    const LogPosition after_position = std::max(gap.after_position, first_position);
    return after_position < gap.last_position && !reader.read_local_records(after_position).ok();
  });
}

// A replica that a forced recovery left out may know an erasure that the log has given up.
Status StoreRedactor::check_authority() {
  const replica::ReplicaStatus status = replica_.get_status();
  RETURN_IF_ERROR(archive_.check_log_id(status.log_id, status.is_upgraded_log));
  RETURN_IF_ERROR(check_store_is_current(*store_, status));
  if (replica_.is_current()) return {};
  return absl::UnavailableError("the log's leader is not in contact with a majority");
}

void StoreRedactor::publish_report(LogPosition position, std::string remaining) {
  const MutexLock lock(mutex_);
  report_.set_position(position);
  report_.set_remaining(std::move(remaining));
}

}  // namespace kestrel::log

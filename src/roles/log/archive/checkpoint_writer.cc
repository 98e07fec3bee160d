#include "roles/log/archive/checkpoint_writer.h"

#include "cluster/archive/checkpoint_needs.h"
#include "roles/log/archive/commit_marker.h"

namespace kestrel::log {
namespace {

// Bounds the records that a restore replays, unless the pace below permits no checkpoint sooner.
constexpr std::chrono::seconds kMaxCheckpointAge{60};
// Checkpoints take at most 4 MB/s of the store, on average.
constexpr std::uint64_t kCheckpointBytesPerMs = 4000;
constexpr std::chrono::milliseconds kMinCheckpointInterval{1000};
// More deletions in one step would delay the next checkpoint.
constexpr std::size_t kMaxExpiredDeletionCount = 500;

// The tail writer does not know the objects that a deposed leader has written late.
Result<std::vector<std::string>> list_expired_keys(const std::shared_ptr<store::ObjectStore>& store,
                                                   LogPosition expired_position) {
  archive::Archive chunks(store);
  RETURN_IF_ERROR(chunks.refresh_listing());
  ASSIGN_OR_RETURN(const std::set<archive::TailKey> tail_keys, archive::list_tail_keys(*store));
  std::vector<std::string> keys;
  const auto add_key = [&](archive::ChunkRange range, std::string key) {
    if (range.last_position <= expired_position) keys.push_back(std::move(key));
  };
  for (const archive::ChunkRange range : chunks.list_overlapping_chunks({expired_position, 0}))
    add_key(range, range.get_key());
  for (const archive::TailKey& key : tail_keys) add_key(key.range, key.get_key());
  return keys;
}

}  // namespace

CheckpointWriter::CheckpointWriter(config::Settings settings, const LogStateMachine& state_machine,
                                   Capture capture, const replica::Replica& replica,
                                   std::shared_ptr<store::ObjectStore> store,
                                   TailWriter& tail_writer, std::size_t part_bytes)
    : settings_(std::move(settings)),
      state_machine_(state_machine),
      capture_(std::move(capture)),
      replica_(replica),
      store_(std::move(store)),
      tail_writer_(tail_writer),
      part_bytes_(part_bytes) {}

Status CheckpointWriter::run_step(Clock::time_point now, const std::stop_token& stop_token) {
  const replica::ReplicaStatus status = replica_.get_status();
  // A head shows that the store is this log's, and that the feature level permits checkpoints.
  const LogPosition stored_position = tail_writer_.get_stored_position(status.term);
  if (!status.is_leader || stored_position == 0) {
    candidate_.reset();
    set_counting_checkpoint(nullptr);
    return {};
  }
  if (candidate_ && candidate_->term != status.term) candidate_.reset();
  const auto counting = get_counting_checkpoint();
  if (!candidate_ && (!counting || is_outdated(*counting, now))) {
    if (now >= next_write_time_) write_status_ = write_candidate(status.term, now, stop_token);
    RETURN_IF_ERROR(write_status_);
  }
  if (candidate_) return stored_position >= candidate_->position ? promote_candidate() : Status();
  if (!counting) return {};
  if (now < next_scrub_time_) return delete_expired_objects(*counting);
  next_scrub_time_ = now + std::chrono::seconds(settings_.log_scrub_interval_s);
  // A lagging replica, or a late put, may have archived expired records again.
  has_expired_objects_ = counting->needs.expired_position() > 0;
  Status result = scrub_checkpoint(*counting);
  if (!result.ok() && !absl::IsUnavailable(result)) set_counting_checkpoint(nullptr);
  return result;
}

std::optional<pb::CheckpointNeeds> CheckpointWriter::get_needs() const {
  const auto counting = get_counting_checkpoint();
  return counting ? std::optional(counting->needs) : std::nullopt;
}

LogPosition CheckpointWriter::get_position() const {
  const auto counting = get_counting_checkpoint();
  return counting ? counting->position : 0;
}

std::optional<std::string> CheckpointWriter::find_redacted_key(LogPosition position) const {
  const auto counting = get_counting_checkpoint();
  if (!counting || counting->redacted_position < position) return std::nullopt;
  return counting->key;
}

std::shared_ptr<const CheckpointWriter::StoredCheckpoint>
CheckpointWriter::get_counting_checkpoint() const {
  const std::uint64_t term = replica_.get_status().term;
  const MutexLock lock(mutex_);
  return counting_ && counting_->term == term ? counting_ : nullptr;
}

void CheckpointWriter::set_counting_checkpoint(std::shared_ptr<const StoredCheckpoint> checkpoint) {
  compared_manifest_.reset();
  const MutexLock lock(mutex_);
  counting_ = std::move(checkpoint);
}

// Garbage collection waits for a checkpoint with other needs.
bool CheckpointWriter::is_outdated(const StoredCheckpoint& checkpoint, Clock::time_point now) {
  const LogState state = state_machine_.get_summary().state;
  if (state.position > checkpoint.position && now >= checkpoint.time + kMaxCheckpointAge)
    return true;
  if (state.manifest->erasure().rebuilt_position() > checkpoint.redacted_position) return true;
  if (state.manifest == compared_manifest_) return false;
  if (archive::list_checkpoint_needs(*state.manifest).SerializeAsString() !=
      checkpoint.needs.SerializeAsString()) {
    return true;
  }
  compared_manifest_ = state.manifest;
  return false;
}

Status CheckpointWriter::write_candidate(std::uint64_t term, Clock::time_point now,
                                         const std::stop_token& stop_token) {
  next_write_time_ = now + kMinCheckpointInterval;
  RETURN_IF_ERROR(check_store_is_current(*store_, replica_.get_status()));
  const CapturedCheckpoint captured = capture_();
  pb::Checkpoint checkpoint;
  *checkpoint.mutable_history() = state_machine_.get_index().get_history(captured.state.position);
  checkpoint.set_time_ms(captured.state.time_ms);
  *checkpoint.mutable_manifest() = *captured.state.manifest;
  std::uint64_t size_bytes = checkpoint.ByteSizeLong();
  const auto write_state = [&](const archive::StateBlockSink& sink) {
    return captured.write_state([&](std::string_view block) {
      size_bytes += block.size();
      return stop_token.stop_requested() ? absl::CancelledError("the node is stopping")
                                         : sink(block);
    });
  };
  // A failed write may still arrive, so no key is used twice.
  const std::string key = archive::format_checkpoint_key(term, next_sequence_++);
  const Result<pb::Checkpoint> stored =
      archive::write_checkpoint(*store_, key, std::move(checkpoint), write_state, part_bytes_);
  next_write_time_ += std::chrono::milliseconds(size_bytes / kCheckpointBytesPerMs);
  if (!stored.ok()) {
    // Repeated failures must not fill the store. The next checkpoint deletes what this leaves.
    archive::delete_checkpoint(*store_, key).IgnoreError();
    return stored.status();
  }
  candidate_ = std::make_shared<StoredCheckpoint>(
      StoredCheckpoint{.term = term,
                       .key = key,
                       .position = captured.state.position,
                       .parts = {stored->parts().begin(), stored->parts().end()},
                       .needs = archive::list_checkpoint_needs(stored->manifest()),
                       .time = now,
                       .redacted_position = stored->manifest().erasure().rebuilt_position()});
  next_scrub_time_ = now + std::chrono::seconds(settings_.log_scrub_interval_s);
  return {};
}

Status CheckpointWriter::promote_candidate() {
  RETURN_IF_ERROR(check_store_is_current(*store_, replica_.get_status()));
  const std::string key = candidate_->key;
  const auto counting = std::exchange(candidate_, nullptr);
  set_counting_checkpoint(counting);
  has_expired_objects_ = counting->needs.expired_position() > 0;
  RETURN_IF_ERROR(archive::delete_earlier_checkpoints(*store_, key));
  tail_writer_.expire_records(counting->needs.expired_position());
  return delete_expired_objects(*counting);
}

Status CheckpointWriter::delete_expired_objects(const StoredCheckpoint& checkpoint) {
  if (!has_expired_objects_) return {};
  RETURN_IF_ERROR(check_store_is_current(*store_, replica_.get_status()));
  ASSIGN_OR_RETURN(const std::vector<std::string> keys,
                   list_expired_keys(store_, checkpoint.needs.expired_position()));
  for (std::size_t index = 0; index < keys.size(); ++index) {
    // After a forced recovery without this replica, the positions may stand for other records.
    if (index == kMaxExpiredDeletionCount || !replica_.is_current()) return {};
    RETURN_IF_ERROR(store_->delete_object(keys[index]));
  }
  has_expired_objects_ = false;
  return {};
}

Status CheckpointWriter::scrub_checkpoint(const StoredCheckpoint& checkpoint) {
  RETURN_IF_ERROR(archive::read_checkpoint(*store_, checkpoint.key).status());
  const pb::ObjectReference& part = checkpoint.parts[scrub_count_++ % checkpoint.parts.size()];
  return archive::read_checkpoint_part(*store_, part).status();
}

}  // namespace kestrel::log

#include "roles/log/archive/commit_marker.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "cluster/archive/envelope.h"
#include "cluster/archive/log_marker.h"
#include "io/store/directory_store.h"
#include "io/store/retry.h"

namespace kestrel::log {
namespace {

constexpr std::string_view kMagic = "KCMT";
constexpr std::chrono::seconds kUpdateInterval{2};
constexpr std::chrono::milliseconds kRecoveryReadInterval{500};
constexpr int kMaxReadErrorCount = 5;

std::string format_fixed_key(std::int64_t log_id) { return fmt::format("log/commit-{}", log_id); }

std::string format_ordered_key_prefix(std::int64_t log_id) {
  return fmt::format("{}{}-", kOrderedMarkerKeyPrefix, log_id);
}

std::string format_ordered_key(std::int64_t log_id, raft::Term term, std::uint64_t sequence) {
  return fmt::format("{}{:020}-{:020}", format_ordered_key_prefix(log_id), term, sequence);
}

// `key` is an ordered key, or a prefix of some.
std::string format_duplicate_key(std::string_view key) {
  return fmt::format("{}{}", kDuplicateMarkerKeyPrefix,
                     key.substr(std::strlen(kOrderedMarkerKeyPrefix)));
}

Result<std::vector<std::string>> list_ordered_keys(store::ObjectStore& store, std::int64_t log_id) {
  ASSIGN_OR_RETURN(const auto objects, store.list_objects(format_ordered_key_prefix(log_id)));
  std::vector<std::string> keys;
  keys.reserve(objects.size());
  for (const store::ObjectInfo& object : objects) keys.push_back(object.key);
  return keys;
}

Result<raft::wire::CommitMarker> read_marker_object(store::ObjectStore& store,
                                                    const std::string& key) {
  const Result<std::string> bytes = store.get_object(key);
  // An I/O error says nothing about the stored bytes.
  if (store::is_read_error(bytes.status())) return absl::UnknownError(bytes.status().message());
  RETURN_IF_ERROR(bytes.status());
  raft::wire::CommitMarker marker;
  RETURN_IF_ERROR(archive::decode_envelope(kMagic, key, *bytes, marker));
  return marker;
}

// Returns kNotFound if a leader has deleted the last of `ordered_keys` since they were listed.
Result<raft::wire::CommitMarker> read_last_marker(store::ObjectStore& store, std::int64_t log_id,
                                                  const std::vector<std::string>& ordered_keys) {
  if (!ordered_keys.empty()) return read_marker_object(store, ordered_keys.back());
  auto marker = read_marker_object(store, format_fixed_key(log_id));
  return absl::IsNotFound(marker.status()) ? raft::wire::CommitMarker() : marker;
}

// Returns an empty marker unless the last duplicate is intact.
Result<raft::wire::CommitMarker> read_last_duplicate(store::ObjectStore& store,
                                                     std::int64_t log_id) {
  ASSIGN_OR_RETURN(const auto objects,
                   store.list_objects(format_duplicate_key(format_ordered_key_prefix(log_id))));
  if (objects.empty()) return raft::wire::CommitMarker();
  auto marker = read_marker_object(store, objects.back().key);
  const bool is_damaged = absl::IsDataLoss(marker.status()) || absl::IsUnknown(marker.status());
  return is_damaged ? raft::wire::CommitMarker() : marker;
}

Status check_marker_is_current(const raft::wire::CommitMarker& marker,
                               const replica::ReplicaStatus& status, const std::string& url) {
  if (raft::get_entry_id(marker.entry()) >= status.min_marker_entry) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the object store at url={} is an outdated copy: its commit marker has term={} "
                    "index={}, but the log has written term={} index={}; use the current store, or "
                    "accept this one with `kestrel recover-log`",
                    url, marker.entry().term(), marker.entry().index(),
                    status.min_marker_entry.term, status.min_marker_entry.index);
}

raft::wire::CommitMarker make_marker(const replica::ReplicaStatus& status) {
  raft::wire::CommitMarker marker;
  *marker.mutable_entry() = raft::encode_entry_id(status.committed_entry);
  marker.set_leader_incarnation(status.leader_incarnation);
  for (const replica::Member& member : status.members) {
    if (!member.is_voter) continue;
    raft::wire::Member& voter = *marker.mutable_configuration()->add_members();
    voter.set_name(member.name);
    voter.set_address(member.address);
    voter.set_is_voter(true);
  }
  return marker;
}

}  // namespace

Result<raft::wire::CommitMarker> read_commit_marker(store::ObjectStore& store,
                                                    std::int64_t log_id) {
  ASSIGN_OR_RETURN(const std::vector<std::string> keys, list_ordered_keys(store, log_id));
  return read_last_marker(store, log_id, keys);
}

Status check_store_is_current(store::ObjectStore& store, const replica::ReplicaStatus& status) {
  if (status.min_marker_entry == raft::EntryId()) return {};
  ASSIGN_OR_RETURN(const auto marker,
                   read_commit_marker(store, status.tentative_log_id.value_or(0)));
  return check_marker_is_current(marker, status, store.get_url());
}

Status CommitMarkerUpdater::run_step(Clock::time_point now, bool is_open) {
  const replica::ReplicaStatus status = replica_.get_status();
  const bool may_write = status.is_leader && is_open;
  if (!may_write || status.term != written_entry_.term) own_key_.clear();
  if (!may_write) failure_timer_.record_result({}, /*is_finished=*/true);
  if (!status.tentative_log_id || (!status.is_recovering && !may_write)) return {};
  const std::pair request(status.marker_request_id, may_write);
  if (std::exchange(last_request_, request) == request && now < next_read_time_) return {};
  next_read_time_ = now + (may_write ? kUpdateInterval : kRecoveryReadInterval);
  if (may_write) failure_timer_.begin_attempt(now);
  Status result = update_marker(status, may_write, now);
  // A write that failed may still arrive, and must then not replace a later one.
  if (!result.ok()) own_key_.clear();
  // An update that is due again has not reached its write.
  failure_timer_.record_result(result, /*is_finished=*/next_read_time_ > now);
  return result;
}

std::string CommitMarkerUpdater::get_problem(Clock::time_point now) const {
  const std::optional<std::string> cause = failure_timer_.find_cause(now);
  if (!cause || !replica_.get_status().is_leader) return "";
  return "cannot update the commit marker, which detects lost log disks: " + *cause;
}

Status CommitMarkerUpdater::update_marker(const replica::ReplicaStatus& status, bool may_write,
                                          Clock::time_point now) {
  const std::int64_t log_id = status.tentative_log_id.value_or(0);
  // A listing is slow in a bucket with many deleted keys, so a leader with a key does without.
  Result<raft::wire::CommitMarker> stored = absl::NotFoundError("");
  if (!own_key_.empty()) stored = read_marker_object(*store_, own_key_);
  std::vector<std::string> keys;
  if (!stored.ok()) {
    own_key_.clear();
    ASSIGN_OR_RETURN(keys, list_ordered_keys(*store_, log_id));
    stored = read_last_marker(*store_, log_id, keys);
  }
  // A bad sector fails every read until the object is replaced. Recovery never assumes that.
  read_error_count_ = may_write && absl::IsUnknown(stored.status()) ? read_error_count_ + 1 : 0;
  const bool is_damaged =
      absl::IsDataLoss(stored.status()) || read_error_count_ > kMaxReadErrorCount;
  // A damaged marker may be that of an outdated copy, unless its duplicate shows otherwise.
  if (is_damaged && status.min_marker_entry != raft::EntryId()) {
    ASSIGN_OR_RETURN(const auto duplicate, read_last_duplicate(*store_, log_id));
    if (raft::get_entry_id(duplicate.entry()) < status.min_marker_entry) stored = duplicate;
  }
  if (!may_write || stored.ok() || !is_damaged || !status.verified_marker_entry) {
    RETURN_IF_ERROR(stored.status());
    replica_.observe_commit_marker(log_id, {*stored, status.marker_request_id});
    RETURN_IF_ERROR(check_marker_is_current(*stored, status, store_->get_url()));
    const raft::EntryId stored_entry = raft::get_entry_id(stored->entry());
    // After a failed write, the object may be readable but not durable.
    const bool is_written =
        stored_entry == status.committed_entry && stored_entry == written_entry_;
    if (!may_write || is_written || stored_entry > status.committed_entry) return {};
    if (status.verified_marker_entry != stored_entry) {
      // A log that lacks the stored entry must not erase the evidence.
      next_read_time_ = now;
      return {};
    }
  }
  if (!stored.ok() || !stored->has_entry()) {
    ASSIGN_OR_RETURN(
        const bool is_own_store,
        archive::match_log_marker(*store_, log_id, /*is_open=*/true, status.is_upgraded_log));
    if (!is_own_store) return {};
  }
  return write_marker(status, std::move(keys));
}

Status CommitMarkerUpdater::write_marker(const replica::ReplicaStatus& status,
                                         std::vector<std::string> stored_keys) {
  using enum raft::MarkerObservation::Source;
  const std::int64_t log_id = status.tentative_log_id.value_or(0);
  if (own_key_.empty() && (status.uses_ordered_marker_keys || !stored_keys.empty())) {
    own_key_ = format_ordered_key(log_id, status.term, next_key_sequence_++);
    own_key_write_count_ = 0;
  }
  const bool is_ordered = !own_key_.empty();
  const raft::wire::CommitMarker marker = make_marker(status);
  written_entry_ = {};
  const std::uint64_t retry_count = store::get_thread_retry_count();
  const std::string bytes = archive::encode_envelope(kMagic, marker);
  RETURN_IF_ERROR(store_->put_object(is_ordered ? own_key_ : format_fixed_key(log_id), bytes));
  if (is_ordered) RETURN_IF_ERROR(store_->put_object(format_duplicate_key(own_key_), bytes));
  const bool has_pending_attempt = store::get_thread_retry_count() != retry_count;
  written_entry_ = status.committed_entry;
  replica_.observe_commit_marker(log_id, {marker, status.marker_request_id,
                                          is_ordered ? kWriteOfOrderedKey : kWriteOfFixedKey});

  // The previous key stays, because a concurrent listing may have missed the new one.
  std::erase_if(stored_keys, [this](const std::string& key) { return key >= own_key_; });
  for (auto index = std::ssize(stored_keys) - 2; index >= 0; --index) {
    Status deletion = store_->delete_object(format_duplicate_key(stored_keys[index]));
    if (deletion.ok()) deletion = store_->delete_object(stored_keys[index]);
    if (deletion.ok()) continue;
    spdlog::warn("cannot delete an old commit marker: {}", get_message(deletion));
    break;
  }
  if (++own_key_write_count_ >= kMaxWritesPerKey || has_pending_attempt) own_key_.clear();
  return {};
}

}  // namespace kestrel::log

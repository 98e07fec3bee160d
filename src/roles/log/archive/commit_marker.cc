#include "roles/log/archive/commit_marker.h"

#include "cluster/archive/envelope.h"
#include "cluster/archive/log_marker.h"
#include "io/store/directory_store.h"

namespace kestrel::log {
namespace {

constexpr std::string_view kMagic = "KCMT";
constexpr std::chrono::seconds kUpdateInterval{2};
// Allows several attempts within the time that a recovery waits for the marker.
constexpr std::chrono::milliseconds kRecoveryReadInterval{500};
constexpr int kMaxReadErrorCount = 5;
constexpr std::chrono::seconds kProblemDelay{10};

raft::wire::Configuration encode_voters(const replica::ReplicaStatus& status) {
  raft::wire::Configuration configuration;
  for (const replica::Member& member : status.members) {
    if (!member.is_voter) continue;
    raft::wire::Member& voter = *configuration.add_members();
    voter.set_name(member.name);
    voter.set_address(member.address);
    voter.set_is_voter(true);
  }
  return configuration;
}

}  // namespace

std::string format_commit_marker_key(std::int64_t log_id) {
  return fmt::format("log/commit-{}", log_id);
}

Result<raft::wire::CommitMarker> read_commit_marker(store::ObjectStore& store,
                                                    std::int64_t log_id) {
  const std::string key = format_commit_marker_key(log_id);
  const Result<std::string> bytes = store.get_object(key);
  // An I/O error says nothing about the stored bytes.
  if (store::is_read_error(bytes.status())) {
    return absl::UnknownError(bytes.status().message());
  }
  raft::wire::CommitMarker marker;
  const Status status =
      bytes.ok() ? archive::decode_envelope(kMagic, key, *bytes, marker) : bytes.status();
  if (absl::IsNotFound(status) || absl::IsDataLoss(status)) return raft::wire::CommitMarker();
  RETURN_IF_ERROR(status);
  return marker;
}

Status CommitMarkerUpdater::run_step(Clock::time_point now, bool is_open) {
  const replica::ReplicaStatus status = replica_.get_status();
  const bool may_write = status.is_leader && is_open;
  if (!may_write) {
    const std::lock_guard lock(mutex_);
    pending_since_.reset();
  }
  if (status.tentative_log_id == 0 || (!status.is_recovering && !may_write)) return {};
  raft::wire::CommitMarker marker;
  if (may_write) *marker.mutable_configuration() = encode_voters(status);
  const std::string voters = marker.configuration().SerializeAsString();
  if (std::exchange(last_voters_, voters) == voters && now < next_read_time_) return {};
  next_read_time_ = now + (may_write ? kUpdateInterval : kRecoveryReadInterval);
  std::unique_lock lock(mutex_);
  if (may_write && !pending_since_) pending_since_ = now;
  lock.unlock();
  Status result = update_marker(status, may_write, std::move(marker), now);
  lock.lock();
  last_error_ = result;
  // An update that is due again has not reached its write.
  if (result.ok() && next_read_time_ > now) pending_since_.reset();
  return result;
}

std::string CommitMarkerUpdater::get_problem(Clock::time_point now) const {
  if (!replica_.get_status().is_leader) return "";
  const std::lock_guard lock(mutex_);
  if (!pending_since_ || now < *pending_since_ + kProblemDelay) return "";
  return fmt::format("cannot update the commit marker, which detects lost log disks: {}",
                     last_error_.ok() ? "the store does not answer" : get_message(last_error_));
}

Status CommitMarkerUpdater::update_marker(const replica::ReplicaStatus& status, bool may_write,
                                          raft::wire::CommitMarker marker, Clock::time_point now) {
  const std::int64_t log_id = status.tentative_log_id;
  Result<raft::wire::CommitMarker> read = read_commit_marker(*store_, log_id);
  // A bad sector fails every read until the object is replaced. Recovery never assumes that.
  read_error_count_ = may_write && absl::IsUnknown(read.status()) ? read_error_count_ + 1 : 0;
  if (read_error_count_ > kMaxReadErrorCount && status.verified_marker_entry) {
    read = raft::wire::CommitMarker();
  }
  ASSIGN_OR_RETURN(const raft::wire::CommitMarker stored, std::move(read));
  replica_.observe_commit_marker(log_id, stored);
  const raft::EntryId stored_entry = raft::get_entry_id(stored.entry());
  if (!may_write || stored_entry >= status.committed_entry) return {};
  if (status.verified_marker_entry != stored_entry) {
    // A log that lacks the stored entry must not erase the evidence.
    next_read_time_ = now;
    return {};
  }
  if (!stored.has_entry()) {
    ASSIGN_OR_RETURN(
        const bool is_own_store,
        archive::match_log_marker(*store_, log_id, /*is_open=*/true, status.is_upgraded_log));
    if (!is_own_store) return {};
  }
  *marker.mutable_entry() = raft::encode_entry_id(status.committed_entry);
  marker.set_leader_incarnation(status.leader_incarnation);
  RETURN_IF_ERROR(store_->put_object(format_commit_marker_key(log_id),
                                     archive::encode_envelope(kMagic, marker)));
  replica_.observe_commit_marker(log_id, std::move(marker));
  return {};
}

}  // namespace kestrel::log

#include "roles/log/replica/applier.h"

#include <utility>

namespace kestrel::replica {
namespace {

// Longer runs would delay heartbeats.
constexpr TimeMs kApplyTimeSliceMs = 10;
constexpr std::size_t kApplyBatchBytes = 1 << 20;

CommittedEntry make_committed_entry(const raft::wire::Entry& entry) {
  return {entry.index(), entry.time_ms(), entry.command(), entry.term()};
}

Status make_lost_leadership_error() {
  return absl::UnavailableError("the log leader lost its leadership during the operation");
}

}  // namespace

Status Applier::restore_snapshot(raft::Index index) {
  abandon_operations(0);
  unapplied_entries_.clear();
  {
    const std::lock_guard lock(mutex_);
    recent_entries_.clear();
    recent_bytes_ = 0;
    applied_index_ = index;
  }
  ASSIGN_OR_RETURN(const BlockSource source, storage_.get_snapshots().open_snapshot(index));
  return state_machine_.restore_snapshot(index, source);
}

bool Applier::apply_entries(const raft::Consensus& consensus) {
  const TimeMs deadline_ms = environment_.get_monotonic_time_ms() + kApplyTimeSliceMs;
  const raft::Index commit_index = consensus.get_commit_index();
  while (applied_index_ < commit_index) {
    if (unapplied_entries_.empty()) {
      const raft::Log& log = consensus.get_log();
      Result<raft::Entries> entries = log.get_cached_entries(applied_index_ + 1, kApplyBatchBytes);
      if (entries->empty()) {
        entries = storage_.get_segments().read_entries(applied_index_ + 1, log.get_durable_index(),
                                                       kApplyBatchBytes);
      }
      // The store has recorded the damage. Applying resumes after its repair.
      if (!entries.ok()) return false;
      for (raft::EntryPointer& entry : *entries) {
        if (entry->index() <= commit_index) unapplied_entries_.push_back(std::move(entry));
      }
    }
    apply_entry(unapplied_entries_.front(), consensus.get_log().get_durable_index());
    unapplied_entries_.pop_front();
    if (environment_.get_monotonic_time_ms() >= deadline_ms) return true;
  }
  return false;
}

void Applier::add_proposal(raft::EntryId id, rpc::Callback<std::string> done) {
  proposals_.push_back({id, std::move(done)});
}

void Applier::add_read(std::uint64_t read_id, rpc::Callback<ReadConfirmation> done) {
  reads_[read_id].done = std::move(done);
}

void Applier::confirm_read(const raft::ConfirmedRead& read) {
  const auto pending_read = reads_.find(read.read_id);
  if (pending_read != reads_.end()) pending_read->second.commit_index = read.commit_index;
}

void Applier::complete_reads(TimeMs time_ms) {
  while (!reads_.empty()) {
    const std::optional<raft::Index> commit_index = reads_.begin()->second.commit_index;
    if (!commit_index || *commit_index > applied_index_) return;
    reads_.extract(reads_.begin()).mapped().done(ReadConfirmation{applied_index_, time_ms});
  }
}

void Applier::abandon_operations(raft::Index commit_index) {
  for (auto& [read_id, read] : std::exchange(reads_, {})) read.done(make_lost_leadership_error());
  for (Proposal& proposal : std::exchange(proposals_, {})) {
    if (proposal.id.index <= commit_index) {
      proposals_.push_back(std::move(proposal));
    } else {
      proposal.done(make_lost_leadership_error());
    }
  }
}

Result<std::vector<CommittedEntry>> Applier::read_entries(raft::Index first_index,
                                                          std::size_t max_bytes) {
  raft::Entries entries;
  std::unique_lock lock(mutex_);
  const raft::Index applied_index = applied_index_;
  if (first_index > applied_index) return std::vector<CommittedEntry>();
  if (const std::size_t count = applied_index - first_index + 1; count <= recent_entries_.size()) {
    std::size_t total_bytes = 0;
    for (auto entry = recent_entries_.end() - count; entry != recent_entries_.end(); ++entry) {
      entries.push_back(*entry);
      total_bytes += raft::get_entry_bytes(**entry);
      if (total_bytes >= max_bytes) break;
    }
  }
  // The disk may still hold uncommitted entries in place of the recent ones.
  const raft::Index last_stored_index = applied_index - recent_entries_.size();
  lock.unlock();

  if (entries.empty()) {
    ASSIGN_OR_RETURN(
        entries, storage_.get_segments().read_entries(first_index, last_stored_index, max_bytes));
  }
  std::vector<CommittedEntry> committed_entries;
  committed_entries.reserve(entries.size());
  for (const auto& entry : entries) committed_entries.push_back(make_committed_entry(*entry));
  return committed_entries;
}

void Applier::apply_entry(const raft::EntryPointer& entry, raft::Index durable_index) {
  {
    const std::lock_guard lock(mutex_);
    applied_index_ = entry->index();
    recent_entries_.push_back(entry);
    recent_bytes_ += raft::get_entry_bytes(*entry);
    // An entry can be committed by its peers before it is on the local disk.
    while (recent_bytes_ > cached_entry_bytes_ &&
           recent_entries_.front()->index() <= durable_index) {
      recent_bytes_ -= raft::get_entry_bytes(*recent_entries_.front());
      recent_entries_.pop_front();
    }
  }
  applied_bytes_ += entry->command().size();
  std::string result = state_machine_.apply_entry(make_committed_entry(*entry));
  if (proposals_.empty() || proposals_.front().id.index != entry->index()) return;
  const Proposal proposal = std::move(proposals_.front());
  proposals_.pop_front();
  if (proposal.id.term != entry->term()) return proposal.done(make_lost_leadership_error());
  proposal.done(std::move(result));
}

}  // namespace kestrel::replica

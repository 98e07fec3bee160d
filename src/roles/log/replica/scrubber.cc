#include "roles/log/replica/scrubber.h"

#include <spdlog/spdlog.h>

namespace kestrel::replica {
namespace {

constexpr TimeMs kFileCheckIntervalMs = 1000;
// The scrubber reads about 10 MB/s, and waits between passes.
constexpr std::size_t kScrubStepBytes = 1 << 20;
constexpr TimeMs kScrubStepIntervalMs = 100;
constexpr TimeMs kScrubPassIntervalMs = 600'000;
constexpr TimeMs kScrubRetryDelayMs = 500;
constexpr raft::Index kRepairEntryCount = 256;
// One damaged range can hold many entries, which are found one after another.
constexpr TimeMs kLossAcceptanceMs = 60'000;

}  // namespace

void Scrubber::run_jobs() {
  if (snapshotter_.is_installing()) return;
  if (context_.jobs.is_due(file_job_)) check_files();
  if (context_.jobs.is_due(scrub_job_)) {
    scrub_index_ = std::max(scrub_index_, log_.get_first_index());
    scrub_index_ > log_.get_durable_index() ? scrub_snapshot() : scrub_entries();
  }
  if (context_.jobs.is_due(repair_job_)) repair_damaged_entries();
}

void Scrubber::accept_losses() {
  context_.jobs.delay_job(loss_acceptance_expiry_, kLossAcceptanceMs);
}

UnreadableEntry Scrubber::get_unreadable_entry() const {
  // A truncation removes an entry that was never committed.
  const bool is_stored = unreadable_entry_.index >= log_.get_first_index() &&
                         unreadable_entry_.index <= log_.get_durable_index();
  return is_stored ? unreadable_entry_ : UnreadableEntry();
}

// Appends to a deleted file still succeed, so the replica would keep counting toward quorums.
void Scrubber::check_files() {
  context_.jobs.run_job(
      file_job_, Thread::kRead,
      [this] { return context_.storage.get_segments().check_files_exist(); },
      [this](const Status& status) {
        if (absl::IsDataLoss(status)) return context_.jobs.stop_with_error(status);
        context_.jobs.delay_job(file_job_, kFileCheckIntervalMs);
      });
}

void Scrubber::scrub_entries() {
  context_.jobs.run_job(
      scrub_job_, Thread::kRead,
      [this, first_index = scrub_index_, last_index = log_.get_durable_index()] {
        const auto entries =
            context_.storage.get_segments().read_entries(first_index, last_index, kScrubStepBytes);
        return entries.ok() ? entries->size() : 0;
      },
      [this](std::size_t entry_count) {
        // Skipping a failed entry keeps one that no peer can supply from ending the pass.
        scrub_index_ += std::max<std::size_t>(entry_count, 1);
        context_.jobs.delay_job(scrub_job_,
                                entry_count > 0 ? kScrubStepIntervalMs : kScrubRetryDelayMs);
      });
}

void Scrubber::scrub_snapshot() {
  context_.jobs.run_job(
      scrub_job_, Thread::kSnapshot,
      [this] { return context_.storage.get_snapshots().find_newest_snapshot(); },
      [this, expected_index =
                 snapshotter_.get_snapshot_index()](const Result<raft::wire::LogSummary>& summary) {
        if (!summary.ok() || summary->last_index() < expected_index)
          snapshotter_.require_snapshot();
        scrub_index_ = 0;
        context_.jobs.delay_job(scrub_job_, kScrubPassIntervalMs);
      });
}

void Scrubber::repair_damaged_entries() {
  SegmentStore& segments = context_.storage.get_segments();
  if (const raft::Index index = segments.take_damaged_index(log_.get_first_index())) {
    damaged_index_ = index;
    if (index < log_.get_first_index()) snapshotter_.abandon_archived_entries(index);
  }
  if (damaged_index_ < log_.get_first_index() || damaged_index_ > log_.get_durable_index()) return;
  const raft::EntryId first_entry = log_.get_id(damaged_index_);
  const raft::EntryId last_entry = log_.get_id(
      std::min(damaged_index_ + kRepairEntryCount + extra_entry_count_, log_.get_durable_index()));
  // The entries, and whether every voter has answered.
  using Fetch = std::pair<Result<raft::Entries>, bool>;
  context_.jobs.run_job(
      repair_job_, Thread::kTransfer,
      [this, first_entry, last_entry, addresses = context_.peers.list_addresses(),
       voter_addresses = list_voter_addresses()]() -> Fetch {
        auto entries = context_.fetcher.fetch_entries(addresses, first_entry.index, last_entry);
        std::set<std::string> awaited_addresses = voter_addresses;
        // Each peer may have a corrupt entry of its own in the longer range.
        for (const std::string& address : addresses) {
          if (entries.ok()) break;
          entries = context_.fetcher.fetch_entries({address}, first_entry.index, first_entry);
          if (is_answer_of_peer(entries.status())) awaited_addresses.erase(address);
        }
        return {std::move(entries), awaited_addresses.empty()};
      },
      [this, index = first_entry.index](const Fetch& fetch) {
        const auto& [entries, has_every_answer] = fetch;
        unreadable_entry_ = {};
        entries.ok() ? overwrite_entries(*entries)
                     : report_unreadable_entry({index, has_every_answer}, entries.status());
      });
}

std::set<std::string> Scrubber::list_voter_addresses() const {
  std::set<std::string> addresses;
  for (const raft::wire::Member& member : log_.get_configuration().members()) {
    if (member.is_voter() && member.name() != context_.options.name)
      addresses.insert(context_.peers.get_address(member.name()));
  }
  return addresses;
}

void Scrubber::report_unreadable_entry(UnreadableEntry entry, const Status& fetch_status) {
  unreadable_entry_ = entry;
  if (context_.jobs.is_due(loss_acceptance_expiry_)) return finish_repair(fetch_status);
  context_.jobs.run_job(
      repair_job_, Thread::kWrite,
      [this, entry] { return context_.storage.get_segments().preserve_segment(entry.index); },
      [this, fetch_status](const Status& status) {
        unreadable_entry_.is_loss_accepted = status.ok();
        finish_repair(status.ok() ? fetch_status : status);
      });
}

void Scrubber::overwrite_entries(const raft::Entries& entries) {
  const raft::EntryId id = raft::get_entry_id(*entries.back());
  // A later truncation or installation reaches the write thread after the repair.
  if (snapshotter_.is_installing() || !log_.contains(id) || id.index > log_.get_durable_index())
    return;
  context_.jobs.run_job(
      repair_job_, Thread::kWrite,
      [this, entries] { return context_.storage.get_segments().overwrite_entries(entries); },
      [this, entries](const Status& status) {
        // Without a valid predecessor, the entries must reach the end of the damage or the segment.
        const bool needs_more_entries =
            absl::IsDataLoss(status) && context_.storage.get_segments().find_segment(
                                            entries.back()->index()) <= entries.front()->index();
        extra_entry_count_ = needs_more_entries ? 2 * entries.size() : 0;
        finish_repair(status);
      });
}

void Scrubber::finish_repair(const Status& status) {
  spdlog::error("log entry is corrupt: index={} repair_status={}", damaged_index_,
                status.ToString());
  if (status.ok()) {
    damaged_index_ = 0;
    return;
  }
  if (damaged_index_ < context_.peers.get_max_first_index()) {
    snapshotter_.abandon_archived_entries(damaged_index_);
  }
  context_.jobs.delay_job(repair_job_, kScrubRetryDelayMs);
}

}  // namespace kestrel::replica

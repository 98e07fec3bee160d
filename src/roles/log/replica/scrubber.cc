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
  context_.jobs.run_job(
      repair_job_, Thread::kTransfer,
      [this, first_entry, last_entry, addresses = context_.peers.list_addresses()] {
        auto entries = context_.fetcher.fetch_entries(addresses, first_entry.index, last_entry);
        // Each peer may have a corrupt entry of its own in the longer range.
        return entries.ok()
                   ? entries
                   : context_.fetcher.fetch_entries(addresses, first_entry.index, first_entry);
      },
      [this](const Result<raft::Entries>& entries) {
        entries.ok() ? overwrite_entries(*entries) : finish_repair(entries.status());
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
        const bool may_be_too_few =
            absl::IsDataLoss(status) && context_.storage.get_segments().find_segment(
                                            entries.back()->index()) <= entries.front()->index();
        extra_entry_count_ = may_be_too_few ? 2 * entries.size() : 0;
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

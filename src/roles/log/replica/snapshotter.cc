#include "roles/log/replica/snapshotter.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace kestrel::replica {
namespace {

constexpr TimeMs kSnapshotRetryDelayMs = 30'000;
constexpr TimeMs kFetchIntervalMs = 500;
constexpr TimeMs kTrimIntervalMs = 1000;

}  // namespace

Snapshotter::Snapshotter(Context& context, raft::Consensus& consensus, Applier& applier,
                         raft::Index snapshot_index)
    : context_(context),
      consensus_(consensus),
      applier_(applier),
      snapshot_index_(snapshot_index),
      snapshot_bytes_(context.storage.get_snapshots().get_size(snapshot_index)) {}

void Snapshotter::run_jobs(raft::Index trim_index) {
  if (is_installing_) return;
  if (context_.jobs.is_due(snapshot_job_)) take_snapshot();
  if (context_.jobs.is_due(trim_job_)) trim_log(std::min(trim_index, snapshot_index_));
}

void Snapshotter::abandon_archived_entries(raft::Index damaged_index) {
  if (snapshot_index_ < damaged_index) return require_snapshot();
  advance_first_index(std::min(context_.peers.get_max_first_index(), snapshot_index_ + 1));
}

void Snapshotter::abandon_prefix(raft::Index last_index) {
  if (snapshot_index_ < last_index) return require_snapshot();
  abandoned_index_ = last_index;
}

void Snapshotter::fetch_snapshot(const std::string& peer) {
  if (!context_.jobs.is_due(fetch_job_) || is_installing_) return;
  context_.jobs.run_job(
      fetch_job_, Thread::kTransfer,
      [this, address = context_.peers.get_address(peer)]() -> Result<Download> {
        const SnapshotStore& snapshots = context_.storage.get_snapshots();
        ASSIGN_OR_RETURN(const FilePointer file, snapshots.create_download_file());
        Download download;
        ASSIGN_OR_RETURN(download.source_term, context_.fetcher.download_snapshot(address, *file));
        ASSIGN_OR_RETURN(download.summary, snapshots.verify_file(snapshots.get_download_path()));
        return download;
      },
      [this, peer](const Result<Download>& download) {
        download.ok() ? fetch_unarchived_entries(peer, *download)
                      : report_fetch_failure(peer, download.status());
      });
}

Status Snapshotter::finish_installation(raft::Index index) {
  is_installing_ = false;
  snapshot_index_ = index;
  // A state that was captured before is obsolete.
  is_snapshot_required_ |= std::exchange(captured_snapshot_, nullptr) != nullptr;
  return applier_.restore_snapshot(index);
}

bool Snapshotter::is_snapshot_due() const {
  const raft::Index applied_index = applier_.get_applied_index();
  const std::uint64_t new_bytes = applier_.get_applied_bytes() - applied_bytes_at_snapshot_;
  const bool has_reached_interval =
      new_bytes >= context_.options.snapshot_interval_bytes ||
      applied_index >= snapshot_index_ + context_.options.snapshot_interval_entries;
  return applied_index > 0 &&
         (is_snapshot_required_ || (has_reached_interval && new_bytes >= snapshot_bytes_));
}

void Snapshotter::take_snapshot() {
  if (!captured_snapshot_) {
    if (!is_snapshot_due()) return;
    // A requirement that arises from here on needs a later state.
    is_snapshot_required_ = false;
    captured_snapshot_ = applier_.capture_snapshot();
    ++capture_count_;
    captured_index_ = applier_.get_applied_index();
    applied_bytes_at_snapshot_ = applier_.get_applied_bytes();
  }
  // A crash must not leave a snapshot that is ahead of the log.
  if (consensus_.get_log().get_durable_index() < captured_index_) return;
  raft::wire::LogSummary summary = consensus_.get_log().summarize_prefix(captured_index_);
  context_.jobs.run_job(
      snapshot_job_, Thread::kSnapshot,
      [this, summary = std::move(summary),
       writer = std::exchange(captured_snapshot_, nullptr)]() -> Result<std::uint64_t> {
        const SnapshotStore& snapshots = context_.storage.get_snapshots();
        RETURN_IF_ERROR(snapshots.write_snapshot(summary, writer));
        return snapshots.get_size(summary.last_index());
      },
      [this](const Result<std::uint64_t>& size) {
        is_snapshot_required_ |= !size.ok();
        if (!size.ok()) {
          spdlog::error("cannot write a log snapshot: {}", get_message(size.status()));
          return context_.jobs.delay_job(snapshot_job_, kSnapshotRetryDelayMs);
        }
        snapshot_index_ = std::max(snapshot_index_, captured_index_);
        snapshot_bytes_ = *size;
        stored_capture_ = capture_count_;
      });
}

// Once consensus adopts the snapshot, this replica counts as holding the entries before it. They
// are therefore on its disk first.
void Snapshotter::fetch_unarchived_entries(const std::string& peer, const Download& download) {
  const raft::Index end_index = download.summary.last_index() + 1;
  const raft::Index first_index = std::min(context_.peers.get_max_first_index(), end_index);
  context_.jobs.run_job(
      fetch_job_, Thread::kTransfer,
      [=, this, addresses = context_.peers.list_addresses(peer)] {
        return context_.fetcher.download_entries(addresses, download.summary, first_index,
                                                 end_index,
                                                 context_.storage.get_downloaded_segments());
      },
      [=, this](const Status& status) {
        if (!status.ok()) return report_fetch_failure(peer, status);
        context_.jobs.delay_job(fetch_job_, kFetchIntervalMs);
        is_installing_ = consensus_.install_snapshot(download.summary, download.source_term);
        if (is_installing_) consensus_.set_first_index(first_index);
      });
}

void Snapshotter::report_fetch_failure(const std::string& peer, const Status& status) {
  spdlog::warn("cannot fetch a log snapshot: peer={} {}", peer, get_message(status));
  context_.jobs.delay_job(fetch_job_, kFetchIntervalMs);
}

void Snapshotter::advance_first_index(raft::Index first_index) {
  if (!is_installing_ && first_index > consensus_.get_log().get_first_index()) {
    consensus_.set_first_index(first_index);
  }
}

void Snapshotter::trim_log(raft::Index last_index) {
  if (abandoned_index_ >= consensus_.get_log().get_first_index()) {
    return shorten_log([this, first_index = abandoned_index_ + 1]() -> Result<raft::Index> {
      RETURN_IF_ERROR(context_.storage.raise_first_required_index(first_index));
      return first_index;
    });
  }
  if (last_index < consensus_.get_log().get_first_index()) return;
  shorten_log([this, last_index]() -> Result<raft::Index> {
    RETURN_IF_ERROR(context_.storage.trim_prefix(last_index));
    return context_.storage.get_segments().get_first_index();
  });
}

void Snapshotter::shorten_log(std::function<Result<raft::Index>()> change_files) {
  context_.jobs.run_job(trim_job_, Thread::kWrite, std::move(change_files),
                        [this](const Result<raft::Index>& first_index) {
                          context_.jobs.delay_job(trim_job_, kTrimIntervalMs);
                          if (absl::IsResourceExhausted(first_index.status())) return;
                          if (!first_index.ok())
                            return context_.jobs.stop_with_error(first_index.status());
                          advance_first_index(*first_index);
                        });
}

}  // namespace kestrel::replica

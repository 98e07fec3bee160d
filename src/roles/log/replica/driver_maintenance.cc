// Recurring jobs: disk space, snapshots and trimming.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "roles/log/replica/driver.h"

namespace kestrel::replica {

using namespace std::chrono_literals;

void Driver::run_maintenance() {
  if (gap_) {
    if (repair_job_.is_due()) repair_gap(*gap_);
    return;
  }
  if (disk_job_.is_due()) check_disk_space();
  if (snapshot_job_.is_due()) take_snapshot();
  if (trim_job_.is_due()) trim_log();
  if (scrub_job_.is_due()) scrub_log();
  if (repair_job_.is_due()) repair_damaged_entries();
  if (!consensus_->is_recovering()) return;
  if (creation_job_.is_due()) check_cluster_creation();
  if (report_job_.is_due()) report_recovery();
}

void Driver::check_disk_space() {
  run_job(
      disk_job_, read_worker_,
      [this] { return storage_.check_disk_space(options_.low_disk_bytes); },
      [this](const Result<std::uint64_t>& free_bytes) {
        if (!free_bytes.ok()) return stop_with_error(free_bytes.status());
        free_disk_bytes_ = *free_bytes;
        log_bytes_ = storage_.get_segments().get_total_bytes();
        disk_job_.schedule_after(100ms);
      });
}

void Driver::check_cluster_creation() {
  if (consensus_->get_log().get_last_index() > 0) return;
  run_job(creation_job_, snapshot_worker_, options_.is_cluster_new, [this](bool is_cluster_new) {
    if (is_cluster_new) consensus_->allow_cluster_creation();
    creation_job_.schedule_after(1s);
  });
}

void Driver::report_recovery() {
  const bool is_first_run = report_job_.next_run_time == Deadline();
  report_job_.schedule_after(10s);
  if (is_first_run) return;
  const raft::Index last_index = consensus_->get_log().get_last_index();
  if (const auto peers = consensus_->get_awaited_peers(); !peers.empty() || last_index > 0) {
    spdlog::warn("log recovery is waiting: last_index={} leader={} silent_members=[{}]", last_index,
                 consensus_->get_leader_name(), fmt::join(peers, ", "));
  } else {
    spdlog::error(
        "every log replica is empty, but the cluster is not known to be new: restore the replicas' "
        "disks or a backup, or force recovery to start an empty log");
  }
}

void Driver::take_snapshot() {
  if (!captured_snapshot_) {
    const raft::Index applied_index = applier_.get_applied_index();
    const std::uint64_t new_bytes = applier_.get_applied_bytes() - applied_bytes_at_snapshot_;
    const bool has_reached_interval =
        new_bytes >= options_.snapshot_interval_bytes ||
        applied_index >= snapshot_index_ + options_.snapshot_interval_entries;
    const bool is_due =
        is_snapshot_required_ || (has_reached_interval && new_bytes >= snapshot_bytes_);
    if (!is_due || applied_index == 0 || is_installing_snapshot_) return;
    captured_snapshot_ = applier_.capture_snapshot();
    captured_index_ = applied_index;
    applied_bytes_at_snapshot_ += new_bytes;
  }
  // A crash must not leave a snapshot that is ahead of the log.
  if (consensus_->get_log().get_durable_index() < captured_index_) return;
  run_job(
      snapshot_job_, snapshot_worker_,
      [this, summary = consensus_->get_log().summarize_prefix(captured_index_),
       writer = std::exchange(captured_snapshot_, nullptr)]() -> Result<std::uint64_t> {
        RETURN_IF_ERROR(storage_.get_snapshots().write_snapshot(summary, writer));
        return storage_.get_snapshots().get_size(summary.last_index());
      },
      [this](const Result<std::uint64_t>& size) {
        is_snapshot_required_ = !size.ok();
        if (!size.ok()) {
          spdlog::error("cannot write a log snapshot: {}", get_message(size.status()));
          return snapshot_job_.schedule_after(30s);
        }
        snapshot_index_ = std::max(snapshot_index_, captured_index_);
        snapshot_bytes_ = *size;
      });
}

void Driver::fetch_snapshot(const std::string& peer) {
  if (!fetch_job_.is_due() || is_installing_snapshot_) return;
  using Download = std::pair<raft::wire::LogSummary, raft::Term>;
  run_job(
      fetch_job_, transfer_worker_,
      [this, address = transport_->get_address(peer)]() -> Result<Download> {
        const Path path = storage_.get_snapshots().get_download_path();
        Download download;
        ASSIGN_OR_RETURN(download.second, fetcher_.fetch_snapshot(address, path));
        ASSIGN_OR_RETURN(download.first, storage_.get_snapshots().verify_file(path));
        return download;
      },
      [this, peer](const Result<Download>& download) {
        fetch_job_.schedule_after(500ms);
        if (download.ok()) {
          is_installing_snapshot_ = consensus_->install_snapshot(download->first, download->second);
        } else {
          spdlog::warn("cannot fetch a log snapshot: peer={} {}", peer,
                       get_message(download.status()));
        }
      });
}

void Driver::trim_log() {
  const raft::Index last_index = std::min(requested_trim_index_, snapshot_index_);
  if (last_index < consensus_->get_log().get_first_index()) return;
  run_job(
      trim_job_, write_worker_,
      [this, last_index] { return storage_.get_segments().trim_prefix(last_index); },
      [this](const Status& status) {
        if (!status.ok()) return stop_with_error(status);
        consensus_->set_first_index(storage_.get_segments().get_first_index());
        trim_job_.schedule_after(1s);
      });
}

}  // namespace kestrel::replica

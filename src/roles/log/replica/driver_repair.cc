// Detects corrupt entries and fetches them again from peers.
#include <spdlog/spdlog.h>

#include "roles/log/replica/driver.h"

namespace kestrel::replica {
namespace {

using namespace std::chrono_literals;

// The scrubber reads about 10 MB/s, and waits between passes.
constexpr std::size_t kScrubStepBytes = 1 << 20;
constexpr auto kScrubStepInterval = 100ms;
constexpr auto kScrubPassInterval = 10min;
constexpr auto kRepairRetryDelay = 500ms;
constexpr raft::Index kRepairEntryCount = 256;

}  // namespace

// Discarding the entries after a gap is a rollback of this disk. Recovery tolerates that only if
// the peers hold every committed entry.
void Driver::observe_peer_during_repair(const raft::wire::Message& message) {
  if (!gap_) return;
  intact_peers_.insert(message.sender());
  may_discard_gap_ |= message.has_append_request() || intact_peers_.size() >= majority_size_;
}

void Driver::repair_gap(const LogGap& gap) {
  run_job(
      repair_job_, write_worker_,
      [this, gap, may_discard = may_discard_gap_, snapshot_index = snapshot_index_,
       addresses = transport_->get_peer_addresses()]() -> Result<LoadedState> {
        const auto entries =
            fetcher_.fetch_entries(addresses, gap.first_index, gap.next_known_entry);
        spdlog::error("log entries are corrupt: first_index={} next_known_index={} fetch_status={}",
                      gap.first_index, gap.next_known_entry.index, entries.status().ToString());
        if (!entries.ok() && !may_discard) return absl::UnavailableError("no peer has the entries");
        RETURN_IF_ERROR(entries.ok() ? storage_.get_segments().overwrite_entries(*entries)
                                     : storage_.discard_gap(gap, snapshot_index));
        return storage_.load_state();
      },
      [this](Result<LoadedState> loaded) {
        if (absl::IsUnavailable(loaded.status())) {
          return repair_job_.schedule_after(kRepairRetryDelay);
        }
        const Status status = loaded.ok() ? adopt_state(*std::move(loaded)) : loaded.status();
        if (!status.ok()) stop_with_error(status);
      });
}

void Driver::scrub_log() {
  const raft::Log& log = consensus_->get_log();
  scrub_index_ = std::max(scrub_index_, log.get_first_index());
  if (scrub_index_ > log.get_durable_index()) {
    return run_job(
        scrub_job_, snapshot_worker_,
        [this] { return storage_.get_snapshots().find_newest_snapshot(); },
        [this, expected_index = snapshot_index_](const Result<raft::wire::LogSummary>& summary) {
          is_snapshot_required_ |= summary.ok() && summary->last_index() < expected_index;
          scrub_index_ = 0;
          scrub_job_.schedule_after(kScrubPassInterval);
        });
  }
  run_job(
      scrub_job_, read_worker_,
      [this, first_index = scrub_index_, last_index = log.get_durable_index()] {
        const auto entries =
            storage_.get_segments().read_entries(first_index, last_index, kScrubStepBytes);
        return entries.ok() ? entries->size() : 0;
      },
      [this](std::size_t entry_count) {
        // Skipping a failed entry keeps one that no peer can supply from ending the pass.
        scrub_index_ += std::max<std::size_t>(entry_count, 1);
        scrub_job_.schedule_after(entry_count > 0 ? kScrubStepInterval : kRepairRetryDelay);
      });
}

void Driver::repair_damaged_entries() {
  const raft::Log& log = consensus_->get_log();
  if (const raft::Index index = storage_.get_segments().take_damaged_index())
    damaged_index_ = index;
  if (damaged_index_ < log.get_first_index() || damaged_index_ > log.get_durable_index()) return;
  const raft::EntryId first_entry = log.get_id(damaged_index_);
  const raft::EntryId last_entry =
      log.get_id(std::min(damaged_index_ + kRepairEntryCount, log.get_durable_index()));
  const auto finish_repair = [this](const Status& status) {
    spdlog::error("log entry is corrupt: index={} repair_status={}", damaged_index_,
                  status.ToString());
    if (!status.ok()) return repair_job_.schedule_after(kRepairRetryDelay);
    damaged_index_ = 0;
  };
  run_job(
      repair_job_, transfer_worker_,
      [this, first_entry, last_entry, addresses = transport_->get_peer_addresses()] {
        auto entries = fetcher_.fetch_entries(addresses, first_entry.index, last_entry);
        // Each peer may have a corrupt entry of its own in the longer range.
        return entries.ok() ? entries
                            : fetcher_.fetch_entries(addresses, first_entry.index, first_entry);
      },
      [this, finish_repair](const Result<raft::Entries>& entries) {
        if (!entries.ok()) return finish_repair(entries.status());
        const raft::EntryId id = raft::get_entry_id(*entries->back());
        const raft::Log& current_log = consensus_->get_log();
        // A later truncation reaches write_worker_ after the repair.
        if (!current_log.contains(id) || id.index > current_log.get_durable_index()) return;
        run_job(
            repair_job_, write_worker_,
            [this, entries] { return storage_.get_segments().overwrite_entries(*entries); },
            finish_repair);
      });
}

}  // namespace kestrel::replica

#include "roles/log/replica/storage.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/bytes.h"

namespace kestrel::replica {
namespace {

constexpr FrameFormat kTermFormat{"KTRM", 0};
constexpr std::string_view kTermFileName = "term";
constexpr std::string_view kReserveFileName = "reserve";
constexpr off_t kReserveBytes = 16 << 20;

}  // namespace

// Seeding checksums with the cluster ID keeps bytes inside a command from passing as a frame.
Storage::Storage(const ReplicaOptions& options)
    : directory_(options.directory),
      cluster_id_(options.cluster_id),
      segments_(directory_, compute_checksum(cluster_id_), options.segment_bytes),
      snapshots_(directory_, compute_checksum(cluster_id_)) {}

Result<LoadedState> Storage::load_state() {
  RETURN_IF_ERROR(create_directories_durably(directory_));
  RETURN_IF_ERROR(load_term());
  LoadedState loaded;
  loaded.state.term = term_;
  ASSIGN_OR_RETURN(loaded.state.summary, snapshots_.find_newest_snapshot());
  loaded.state.snapshot_index = loaded.state.summary.last_index();
  ASSIGN_OR_RETURN(loaded.gap, segments_.scan_entries(loaded.state.summary));
  loaded.state.first_index = segments_.get_first_index();
  return loaded;
}

Status Storage::discard_gap(const LogGap& gap, raft::Index snapshot_index) {
  return gap.first_index <= snapshot_index ? segments_.reset_entries(snapshot_index + 1)
                                           : segments_.truncate_suffix(gap.first_index);
}

Status Storage::write_batch(const raft::WriteBatch& batch) {
  Status status = write_batch_once(batch);
  if (absl::IsResourceExhausted(status) && ::unlink((directory_ / kReserveFileName).c_str()) == 0) {
    spdlog::warn("released the log's reserved disk space: {}", get_message(status));
    status = write_batch_once(batch);
  }
  return status;
}

Result<std::uint64_t> Storage::check_disk_space(std::uint64_t low_disk_bytes) const {
  std::error_code error;
  const std::uint64_t free_bytes =
      std::filesystem::space(directory_ / kTermFileName, error).available;
  if (error) return make_file_error(error.value(), "statvfs", directory_ / kTermFileName);
  const Path reserve_path = directory_ / kReserveFileName;
  if (free_bytes > low_disk_bytes + kReserveBytes &&
      !std::filesystem::exists(reserve_path, error)) {
    const Result<File> file = File::open(reserve_path, O_WRONLY | O_CREAT);
    if (file.ok() && ::posix_fallocate(file->get_descriptor(), 0, kReserveBytes) != 0) {
      ::unlink(reserve_path.c_str());
    }
  }
  return free_bytes;
}

Status Storage::load_term() {
  const Path path = directory_ / kTermFileName;
  ASSIGN_OR_RETURN(term_file_, File::open(path, O_WRONLY | O_CREAT));
  ASSIGN_OR_RETURN(FrameReader reader, FrameReader::open(path, kTermFormat));
  const Result<Frame> frame = reader.read_frame();
  // A missing or corrupt term is a rollback, which recovery tolerates.
  if (absl::IsDataLoss(frame.status())) return write_term(0);
  RETURN_IF_ERROR(frame.status());
  if (frame->payload != cluster_id_) {
    return make_error(StatusCode::kFailedPrecondition,
                      "directory={} belongs to cluster_id={}, not to cluster_id={}",
                      directory_.string(), frame->payload, cluster_id_);
  }
  term_ = frame->sequence;
  return term_file_.sync();
}

// The frame fits one sector and is overwritten in place, which also works on a full disk.
Status Storage::write_term(raft::Term term) {
  std::string bytes;
  append_frame(kTermFormat, {term, cluster_id_}, bytes);
  RETURN_IF_ERROR(term_file_.write_at(0, bytes));
  RETURN_IF_ERROR(term_file_.sync());
  term_ = term;
  return {};
}

Status Storage::write_batch_once(const raft::WriteBatch& batch) {
  if (batch.term != term_) RETURN_IF_ERROR(write_term(batch.term));
  if (const raft::Index index = batch.installed_snapshot_index; index > 0) {
    if (index != installed_snapshot_index_) {
      RETURN_IF_ERROR(snapshots_.publish_file(snapshots_.get_download_path(), index));
      installed_snapshot_index_ = index;
    }
    RETURN_IF_ERROR(segments_.reset_entries(index + 1));
  }
  return batch.entries.empty() ? Status() : segments_.append_entries(batch.entries);
}

}  // namespace kestrel::replica

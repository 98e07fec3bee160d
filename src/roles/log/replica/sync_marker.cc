#include "roles/log/replica/sync_marker.h"

#include <limits>

#include "roles/log/replica/frame.h"

namespace kestrel::replica {
namespace {

constexpr FrameFormat kFormat{"KSYN", 0};

}  // namespace

Result<raft::Index> SyncMarker::read_index() const {
  Result<FrameReader> reader = FrameReader::open(file_system_, path_, kFormat);
  const Result<Frame> frame = reader.ok() ? reader->read_frame() : reader.status();
  if (frame.ok()) return frame->sequence;
  if (!absl::IsNotFound(frame.status()) && !absl::IsDataLoss(frame.status())) return frame.status();
  return std::numeric_limits<raft::Index>::max();
}

Status SyncMarker::write_index(raft::Index index) {
  if (path_.empty()) return {};
  const auto write_frame = [&]() -> Status {
    if (file_ == nullptr) {
      ASSIGN_OR_RETURN(file_, file_system_.open_file(path_, O_WRONLY | O_CREAT));
    }
    std::string bytes;
    append_frame(kFormat, {index, ""}, bytes);
    return file_->write_at(0, bytes);
  };
  const Status status = write_frame();
  return absl::IsResourceExhausted(status) ? Status() : status;
}

Status SyncMarker::write_index_durably(raft::Index index) {
  RETURN_IF_ERROR(write_index(index));
  return file_ == nullptr ? Status() : file_->sync();
}

}  // namespace kestrel::replica

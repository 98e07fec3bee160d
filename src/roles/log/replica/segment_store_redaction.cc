// The methods of SegmentStore that replace a segment by a redacted copy.
#include "roles/log/replica/segment_store.h"

namespace kestrel::replica {
namespace {

// Syncing in steps keeps a copy from delaying the log's own fsync calls.
constexpr std::size_t kCopySyncBytes = 4 << 20;

Status write_verified_file(FileSystem& file_system, const Path& path, std::string_view bytes) {
  ASSIGN_OR_RETURN(const FilePointer file, file_system.open_file(path, O_RDWR | O_CREAT | O_TRUNC));
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCopySyncBytes) {
    RETURN_IF_ERROR(file->write_at(offset, bytes.substr(offset, kCopySyncBytes)));
    RETURN_IF_ERROR(file->sync());
  }
  std::string stored(bytes.size(), '\0');
  RETURN_IF_ERROR(file->read_at(0, stored.data(), stored.size()));
  if (stored == bytes) return {};
  return make_error(StatusCode::kDataLoss, "path={} differs from what was written", path.string());
}

}  // namespace

Result<SegmentCopy> SegmentStore::copy_segment(raft::Index segment,
                                               const CommandEditor& edit_command) {
  SegmentCopy copy{.segment = segment, .change_count = count_changes()};
  const std::optional<raft::Index> next_segment = find_next_segment(segment);
  {
    const std::lock_guard lock(mutex_);
    copy.end_index = next_segment.value_or(end_.index);
    if (!segments_.contains(segment) || (!next_segment && end_.segment != segment))
      return absl::AbortedError("the segments have changed");
  }
  ASSIGN_OR_RETURN(FrameReader reader, open_reader(segment, 0));
  std::string bytes;
  bool has_changed = false;
  for (raft::Index index = segment; index < copy.end_index; ++index) {
    Result<raft::wire::Entry> entry = parse_expected_entry(reader.read_frame(), index);
    if (count_changes() != copy.change_count) return absl::AbortedError("the log has changed");
    // This reports the entry to the scrubber, which repairs it.
    if (!entry.ok()) read_entries(index, index, 0).IgnoreError();
    RETURN_IF_ERROR(entry.status());
    if (entry->has_command()) {
      const std::string original = entry->command();
      RETURN_IF_ERROR(edit_command(index, *entry->mutable_command()));
      has_changed |= entry->command() != original;
    }
    append_frame(format_, {index, entry->SerializeAsString()}, bytes);
    if (bytes.size() != reader.get_offset())
      return make_error(StatusCode::kDataLoss, "log entry index={} would change its size", index);
  }
  copy.size_bytes = bytes.size();
  // A closed segment can end with stale frames, or with a copy of the next one.
  if (!has_changed && (!next_segment || reader.is_at_end())) return copy;
  copy.outcome = next_segment ? SegmentCopy::kWritten : SegmentCopy::kActive;
  if (!next_segment) return copy;
  const Status status = write_verified_file(files_.file_system, get_copy_path(), bytes);
  if (status.ok()) return copy;
  files_.file_system.remove_file(get_copy_path()).IgnoreError();
  return status;
}

Status SegmentStore::close_segment(raft::Index segment) {
  if (segment != end_.segment || end_.index == segment) return {};
  ASSIGN_OR_RETURN(const std::uint64_t reserved_bytes, measure_active_reserve());
  if (reserved_bytes > 0) return absl::ResourceExhaustedError("the log's disk is full");
  return create_segment(end_.index);
}

Status SegmentStore::adopt_copy(const SegmentCopy& copy) {
  // The segment may have been trimmed, repaired, or truncated and written again.
  if (count_changes() != copy.change_count || !segments_.contains(copy.segment))
    return absl::AbortedError("the segment has changed");
  const Status status =
      files_.file_system.rename_durably(get_copy_path(), files_.get_path(copy.segment));
  if (!status.ok()) return absl::DataLossError(status.message());
  const std::lock_guard lock(mutex_);
  segments_[copy.segment] = copy.size_bytes;
  return {};
}

std::optional<raft::Index> SegmentStore::find_next_segment(raft::Index segment) const {
  const std::lock_guard lock(mutex_);
  const auto next = segments_.upper_bound(segment);
  return next == segments_.end() ? std::nullopt : std::optional(next->first);
}

void SegmentStore::record_fetched_entries(raft::Index first_index) {
  const std::lock_guard lock(mutex_);
  ++fetch_count_;
  first_fetched_index_ = std::min(first_fetched_index_.value_or(first_index), first_index);
}

std::optional<raft::Index> SegmentStore::take_first_fetched_index() {
  const std::lock_guard lock(mutex_);
  return std::exchange(first_fetched_index_, std::nullopt);
}

}  // namespace kestrel::replica

#include "roles/log/replica/snapshot_store.h"

#include <spdlog/spdlog.h>

#include <limits>

namespace kestrel::replica {
namespace {

// The sequence of the empty frame that ends a snapshot.
constexpr std::uint64_t kEndSequence = std::numeric_limits<std::uint64_t>::max();
// Syncing in steps keeps a large snapshot from delaying the log's own fsync calls.
constexpr std::size_t kSyncIntervalBytes = 4 << 20;

Result<raft::wire::LogSummary> parse_summary(const BlockSource& source, const Path& path) {
  ASSIGN_OR_RETURN(const std::optional<std::string> block, source());
  raft::wire::LogSummary summary;
  if (block && summary.ParseFromString(*block)) return summary;
  return make_error(StatusCode::kDataLoss, "malformed snapshot summary: path={}", path.string());
}

}  // namespace

SnapshotStore::SnapshotStore(const Path& directory, std::uint64_t checksum_seed,
                             FileSystem& file_system)
    : files_{directory, ".snapshot", file_system}, format_{"KSNP", checksum_seed} {}

Result<raft::wire::LogSummary> SnapshotStore::find_newest_snapshot() const {
  ASSIGN_OR_RETURN(const std::set<raft::Index> indexes, files_.list_indexes());
  for (auto index = indexes.rbegin(); index != indexes.rend(); ++index) {
    Result<raft::wire::LogSummary> summary = verify_file(files_.get_path(*index));
    if (summary.ok() && summary->last_index() == *index) return summary;
    if (!summary.ok() && !absl::IsDataLoss(summary.status())) return summary;
    spdlog::error("ignoring corrupt log snapshot: index={} {}", *index,
                  get_message(summary.status()));
  }
  return raft::wire::LogSummary();
}

Status SnapshotStore::write_snapshot(const raft::wire::LogSummary& summary,
                                     const SnapshotWriter& writer) const {
  const Path path = files_.directory / "snapshot.tmp";
  Status status = write_file(path, summary, writer);
  if (status.ok()) return publish_file(path, summary.last_index());
  files_.file_system.remove_file(path).IgnoreError();
  return status;
}

Result<BlockSource> SnapshotStore::open_snapshot(raft::Index index) const {
  ASSIGN_OR_RETURN(BlockSource source, open_blocks(files_.get_path(index)));
  RETURN_IF_ERROR(source().status());
  return source;
}

Result<std::string> SnapshotStore::read_chunk(raft::Index index, std::uint64_t offset,
                                              std::uint64_t max_bytes) const {
  ASSIGN_OR_RETURN(const FilePointer file, files_.open_file(index, O_RDONLY));
  ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
  std::string bytes(std::min(max_bytes, size - std::min(size, offset)), '\0');
  RETURN_IF_ERROR(file->read_at(offset, bytes.data(), bytes.size()));
  return bytes;
}

Result<FilePointer> SnapshotStore::create_download_file() const {
  return files_.file_system.open_file(get_download_path(), O_WRONLY | O_CREAT | O_TRUNC);
}

Result<raft::wire::LogSummary> SnapshotStore::verify_file(const Path& path) const {
  ASSIGN_OR_RETURN(const BlockSource source, open_blocks(path));
  ASSIGN_OR_RETURN(raft::wire::LogSummary summary, parse_summary(source, path));
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<std::string> block, source());
    if (!block) return summary;
  }
}

Result<raft::wire::LogSummary> SnapshotStore::read_summary(const Path& path) const {
  ASSIGN_OR_RETURN(const BlockSource source, open_blocks(path));
  return parse_summary(source, path);
}

Status SnapshotStore::publish_file(const Path& path, raft::Index index) const {
  RETURN_IF_ERROR(files_.file_system.rename_durably(path, files_.get_path(index)));
  ASSIGN_OR_RETURN(const std::set<raft::Index> indexes, files_.list_indexes());
  for (const raft::Index other_index : indexes) {
    if (other_index < index) RETURN_IF_ERROR(files_.remove_file(other_index));
  }
  return {};
}

Status SnapshotStore::write_file(const Path& path, const raft::wire::LogSummary& summary,
                                 const SnapshotWriter& writer) const {
  ASSIGN_OR_RETURN(const FilePointer file,
                   files_.file_system.open_file(path, O_WRONLY | O_CREAT | O_TRUNC));
  std::string buffer;
  std::uint64_t offset = 0;
  const auto flush_buffer = [&] {
    RETURN_IF_ERROR(file->write_at(offset, buffer));
    offset += buffer.size();
    buffer.clear();
    return file->sync();
  };
  std::uint64_t sequence = 0;
  const BlockSink sink = [&](std::string_view block) {
    append_frame(format_, {sequence++, block}, buffer);
    return buffer.size() < kSyncIntervalBytes ? Status() : flush_buffer();
  };
  RETURN_IF_ERROR(sink(summary.SerializeAsString()));
  RETURN_IF_ERROR(writer(sink));
  append_frame(format_, {kEndSequence, ""}, buffer);
  return flush_buffer();
}

Result<BlockSource> SnapshotStore::open_blocks(const Path& path) const {
  ASSIGN_OR_RETURN(FrameReader opened_reader, FrameReader::open(files_.file_system, path, format_));
  return BlockSource([reader = std::make_shared<FrameReader>(std::move(opened_reader)), path,
                      sequence = std::uint64_t{0}]() mutable -> Result<std::optional<std::string>> {
    if (sequence == kEndSequence) return std::nullopt;
    ASSIGN_OR_RETURN(const Frame frame, reader->read_frame());
    if (frame.sequence == kEndSequence) {
      sequence = kEndSequence;
      return std::nullopt;
    }
    if (frame.sequence != sequence) {
      return make_error(StatusCode::kDataLoss, "misplaced block: path={} expected={} actual={}",
                        path.string(), sequence, frame.sequence);
    }
    ++sequence;
    return std::string(frame.payload);
  });
}

}  // namespace kestrel::replica

// State machine snapshots, as files named by their last entry's index. Every method blocks.
// Thread-safe, with at most one write_snapshot call and one download at a time.
#pragma once

#include "roles/log/raft/types.h"
#include "roles/log/replica/frame.h"
#include "roles/log/replica/indexed_files.h"
#include "roles/log/replica/state_machine.h"

namespace kestrel::replica {

class SnapshotStore {
 public:
  SnapshotStore(const Path& directory, std::uint64_t checksum_seed,
                FileSystem& file_system = get_local_file_system());

  // Returns the summary of the newest snapshot that verifies, or an empty summary.
  Result<raft::wire::LogSummary> find_newest_snapshot() const;
  // Durable on return. Removes older snapshots.
  Status write_snapshot(const raft::wire::LogSummary& summary, const SnapshotWriter& writer) const;
  Result<BlockSource> open_snapshot(raft::Index index) const;
  // Returns the file's bytes from `offset`: at most `max_bytes`, and none at the end.
  Result<std::string> read_chunk(raft::Index index, std::uint64_t offset,
                                 std::uint64_t max_bytes) const;
  std::uint64_t get_size(raft::Index index) const { return files_.get_size(index); }

  // Where a peer's snapshot file is copied to.
  Path get_download_path() const { return files_.directory / "download.tmp"; }
  Result<FilePointer> create_download_file() const;
  Status remove_download_file() const {
    return files_.file_system.remove_file(get_download_path());
  }
  Result<raft::wire::LogSummary> verify_file(const Path& path) const;
  // Returns kDataLoss unless the file begins with a whole summary. Ignores the rest.
  Result<raft::wire::LogSummary> read_summary(const Path& path) const;
  // Renames the synced file at `path` to snapshot `index`, and removes older snapshots.
  Status publish_file(const Path& path, raft::Index index) const;

 private:
  Status write_file(const Path& path, const raft::wire::LogSummary& summary,
                    const SnapshotWriter& writer) const;
  // The first block is the summary.
  Result<BlockSource> open_blocks(const Path& path) const;

  const IndexedFiles files_;
  const FrameFormat format_;
};

}  // namespace kestrel::replica

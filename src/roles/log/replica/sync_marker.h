// A file that tells a start which entries a power loss can have torn. Not thread-safe.
//
// Every entry before the stored index was synced. An append does not sync the marker, so after a
// power loss the index may lag by the kernel's writeback delay.
#pragma once

#include "roles/log/raft/types.h"
#include "roles/log/replica/file_system.h"

namespace kestrel::replica {

class SyncMarker {
 public:
  // With an empty `path`, nothing is stored.
  SyncMarker(FileSystem& file_system, Path path)
      : file_system_(file_system), path_(std::move(path)) {}

  // Returns the maximum index for a missing or corrupt file, so that no entry counts as torn.
  Result<raft::Index> read_index() const;
  // A full disk is no error, and leaves the previous index.
  Status write_index(raft::Index index);
  Status write_index_durably(raft::Index index);

 private:
  FileSystem& file_system_;
  const Path path_;
  FilePointer file_;
};

}  // namespace kestrel::replica

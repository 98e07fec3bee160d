#pragma once

#include <set>
#include <string>

#include "roles/log/raft/types.h"
#include "roles/log/replica/file_system.h"

namespace kestrel::replica {

// The files of one directory that are named by a 20-digit entry index and `extension`.
struct IndexedFiles {
  Path get_path(raft::Index index) const;
  Result<std::set<raft::Index>> list_indexes() const;
  Result<FilePointer> open_file(raft::Index index, int flags) const;
  // Returns 0 if the file is missing.
  std::uint64_t get_size(raft::Index index) const;
  // Durable on return. Succeeds if the file is missing.
  Status remove_file(raft::Index index) const;
  Status sync_directory() const { return file_system.sync_directory(directory); }

  Path directory;
  std::string extension;
  FileSystem& file_system = get_local_file_system();
};

}  // namespace kestrel::replica

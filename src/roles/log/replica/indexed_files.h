#pragma once

#include <set>
#include <string>

#include "base/file.h"
#include "roles/log/raft/types.h"

namespace kestrel::replica {

// The files of one directory that are named by a 20-digit entry index and `extension`.
struct IndexedFiles {
  Path get_path(raft::Index index) const;
  Result<std::set<raft::Index>> list_indexes() const;
  // Returns 0 if the file is missing.
  std::uint64_t get_size(raft::Index index) const;
  // Durable on return. Succeeds if the file is missing.
  Status remove_file(raft::Index index) const;

  Path directory;
  std::string extension;
};

}  // namespace kestrel::replica

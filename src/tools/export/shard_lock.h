// Gives one run the files of one shard in an output directory, and tells them from a user's files.
//
// The lock is an flock(2) on a file that stays until the shard is finished, so a stalled run
// excludes its successor and a dead one does not. Not thread-safe.
#pragma once

#include "base/file.h"

namespace kestrel::catalog_export {

class ShardLock {
 public:
  // Returns kFailedPrecondition if another run holds the lock.
  static Result<ShardLock> acquire(const Path& directory, std::uint64_t shard_index);

  // Equal for all runs of this shard into this directory.
  const std::string& get_output_id() const { return output_id_; }
  // Returns kAborted if the lock file was deleted, after which another run may own the files.
  Status check_held() const;
  // Removes what unfinished runs wrote. Returns kAlreadyExists if another file has one of the
  // shard's final names. Requires that the directory has no descriptor of the shard.
  Status remove_unfinished_files();
  // Must precede the first rename to a final name. Fails like remove_unfinished_files.
  Status begin_publishing();
  // Removes the lock file.
  Status release_lock();

 private:
  Result<std::vector<Path>> list_files(const std::string& name_pattern) const;
  Result<std::vector<Path>> list_final_files() const;
  Status check_final_names_unused() const;
  Status write_state(bool is_publishing);

  File file_;
  std::uint64_t shard_index_ = 0;
  std::string output_id_;
  bool is_publishing_ = false;  // The files with final names are the shard's own.
};

}  // namespace kestrel::catalog_export

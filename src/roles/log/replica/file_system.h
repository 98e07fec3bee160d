// The file operations of a replica, so that the simulation can replace them. Every method blocks,
// is thread-safe and has the errors of base/file.h.
#pragma once

#include <memory>
#include <vector>

#include "base/file.h"

namespace kestrel::replica {

// The methods are those of File.
class FileHandle {
 public:
  virtual ~FileHandle() = default;

  virtual Status read_at(std::uint64_t offset, void* buffer, std::size_t size) const = 0;
  virtual Status write_at(std::uint64_t offset, std::string_view bytes) = 0;
  virtual Status truncate(std::uint64_t size) = 0;
  virtual Status sync() = 0;
  virtual Result<std::uint64_t> get_size() const = 0;
};

using FilePointer = std::unique_ptr<FileHandle>;

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // `flags` are those of open(2).
  virtual Result<FilePointer> open_file(const Path& path, int flags) = 0;
  // Creates a file that occupies `size` bytes of the disk, or none at all.
  virtual Status allocate_file(const Path& path, std::uint64_t size) = 0;
  virtual Result<std::uint64_t> get_file_size(const Path& path) = 0;
  // Durable after sync_directory.
  virtual Status remove_file(const Path& path) = 0;
  virtual Status rename_durably(const Path& source, const Path& target) = 0;

  virtual Status create_directory_durably(const Path& directory) = 0;
  virtual Result<std::vector<std::string>> list_file_names(const Path& directory) = 0;
  virtual Status sync_directory(const Path& directory) = 0;
  // Of the disk that holds `path`, which must exist.
  virtual Result<std::uint64_t> get_free_bytes(const Path& path) = 0;
};

FileSystem& get_local_file_system();

}  // namespace kestrel::replica

// Blocking file I/O. Errors name the path. Only a missing file is kNotFound, a full disk is
// kResourceExhausted, and a read past the end of a file is kDataLoss.
#pragma once

#include <fcntl.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace kestrel {

using Path = std::filesystem::path;

inline constexpr std::string_view kTemporaryFileSuffix = ".tmp";

// Owns a file descriptor. Positional reads and writes are thread-safe.
class File {
 public:
  // `flags` are those of open(2). New files have mode 0600.
  static Result<File> open(const Path& path, int flags);

  File() = default;
  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  // Reads exactly `size` bytes.
  Status read_at(std::uint64_t offset, void* buffer, std::size_t size) const;
  Status write_at(std::uint64_t offset, std::string_view bytes) const;
  // Also waits for writeback, so a large file never accumulates dirty pages that would delay
  // another file's sync. Does not make the bytes durable.
  Status write_back_at(std::uint64_t offset, std::string_view bytes) const;
  Status truncate(std::uint64_t size) const;
  // After a failure the kernel may have dropped the dirty pages, so the caller must not retry.
  Status sync() const;
  Result<std::uint64_t> get_size() const;

  int get_descriptor() const { return descriptor_; }
  const Path& get_path() const { return path_; }

 private:
  int descriptor_ = -1;
  Path path_;
};

// Converts an errno value of `operation` on `path`.
Status make_file_error(int error_number, std::string_view operation, const Path& path);

Result<std::string> read_file(const Path& path);
// Returns every entry's path, in no particular order.
Result<std::vector<Path>> list_directory(const Path& directory);
// Writes a temporary file, syncs it and renames it. Durable on return. The mode is 0600.
Status create_file_atomically(const Path& path,
                              const std::function<Status(const File&)>& write_contents);
Status write_file_atomically(const Path& path, std::string_view bytes);
// Renames a synced file and syncs the target's directory.
Status rename_durably(const Path& source, const Path& target);
Status sync_directory(const Path& directory);
// Holds an exclusive lock until the result is destroyed. Fails if another process holds it.
Result<File> lock_directory(const Path& directory);
// Creates `directory` and its missing ancestors, and syncs the parent of each.
Status create_directories_durably(const Path& directory);

}  // namespace kestrel

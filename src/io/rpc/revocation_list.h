#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <set>
#include <span>

#include "base/file.h"

namespace kestrel::rpc {

// The serial numbers of the certificates that this process refuses. It only grows. Thread-safe.
class RevocationList {
 public:
  // Loads the serials that earlier processes stored in `directory`, and stores new ones there. Each
  // is an empty file with a decimal name. Call it before any other method.
  Status open_directory(const Path& directory);
  // The serials are refused even if storing them fails. The next call then stores them again.
  Status add_serials(std::span<const std::uint64_t> serials);

  bool contains(std::uint64_t serial) const;
  // Takes no lock. The result of `contains` changes only together with this value.
  std::size_t get_size() const { return size_; }

 private:
  mutable std::mutex mutex_;
  std::set<std::uint64_t> serials_;  // Guarded by mutex_.
  std::atomic<std::size_t> size_ = 0;

  // Held during file I/O, which must not delay `contains`.
  std::mutex storage_mutex_;
  Path directory_;
  std::set<std::uint64_t> stored_serials_;  // Guarded by storage_mutex_.
};

}  // namespace kestrel::rpc

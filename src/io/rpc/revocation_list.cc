#include "io/rpc/revocation_list.h"

#include <absl/strings/numbers.h>

namespace kestrel::rpc {

Status RevocationList::open_directory(const Path& directory) {
  directory_ = directory;
  const Result<std::vector<Path>> paths = list_directory(directory);
  if (absl::IsNotFound(paths.status())) return {};
  RETURN_IF_ERROR(paths.status());
  for (const Path& path : *paths) {
    if (std::uint64_t serial = 0; absl::SimpleAtoi(path.filename().string(), &serial)) {
      stored_serials_.insert(serial);
    }
  }
  serials_ = stored_serials_;
  size_ = serials_.size();
  return {};
}

Status RevocationList::add_serials(std::span<const std::uint64_t> serials) {
  {
    const std::lock_guard lock(mutex_);
    serials_.insert(serials.begin(), serials.end());
    size_ = serials_.size();
  }
  if (directory_.empty()) return {};
  const std::lock_guard lock(storage_mutex_);
  for (const std::uint64_t serial : serials) {
    if (stored_serials_.contains(serial)) continue;
    RETURN_IF_ERROR(create_directories_durably(directory_));
    RETURN_IF_ERROR(write_file_atomically(directory_ / std::to_string(serial), ""));
    stored_serials_.insert(serial);
  }
  return {};
}

bool RevocationList::contains(std::uint64_t serial) const {
  const std::lock_guard lock(mutex_);
  return serials_.contains(serial);
}

}  // namespace kestrel::rpc

#include "roles/log/replica/indexed_files.h"

#include <absl/strings/numbers.h>

namespace kestrel::replica {

Path IndexedFiles::get_path(raft::Index index) const {
  return directory / fmt::format("{:020}{}", index, extension);
}

Result<std::set<raft::Index>> IndexedFiles::list_indexes() const {
  std::set<raft::Index> indexes;
  std::error_code error;
  for (const auto& file : std::filesystem::directory_iterator(directory, error)) {
    raft::Index index = 0;
    if (absl::SimpleAtoi(file.path().stem().string(), &index) && file.path() == get_path(index)) {
      indexes.insert(index);
    }
  }
  if (error) return make_file_error(error.value(), "list", directory);
  return indexes;
}

std::uint64_t IndexedFiles::get_size(raft::Index index) const {
  std::error_code error;
  const std::uint64_t size = std::filesystem::file_size(get_path(index), error);
  return error ? 0 : size;
}

Status IndexedFiles::remove_file(raft::Index index) const {
  std::error_code error;
  std::filesystem::remove(get_path(index), error);
  if (error) return make_file_error(error.value(), "remove", get_path(index));
  return sync_directory(directory);
}

}  // namespace kestrel::replica

#include "roles/log/replica/indexed_files.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

namespace kestrel::replica {
namespace {

constexpr std::size_t kDigitCount = 20;

}  // namespace

Path IndexedFiles::get_path(raft::Index index) const {
  return directory / fmt::format("{:0{}}{}", index, kDigitCount, extension);
}

Result<std::set<raft::Index>> IndexedFiles::list_indexes() const {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, file_system.list_file_names(directory));
  std::set<raft::Index> indexes;
  for (const std::string& name : names) {
    if (name.size() != kDigitCount + extension.size() || !name.ends_with(extension)) continue;
    const std::string digits = name.substr(0, kDigitCount);
    raft::Index index = 0;
    if (std::ranges::all_of(digits, absl::ascii_isdigit) && absl::SimpleAtoi(digits, &index)) {
      indexes.insert(index);
    }
  }
  return indexes;
}

Result<FilePointer> IndexedFiles::open_file(raft::Index index, int flags) const {
  return file_system.open_file(get_path(index), flags);
}

std::uint64_t IndexedFiles::get_size(raft::Index index) const {
  return file_system.get_file_size(get_path(index)).value_or(0);
}

Status IndexedFiles::remove_file(raft::Index index) const {
  const Status status = file_system.remove_file(get_path(index));
  return status.ok() || absl::IsNotFound(status) ? sync_directory() : status;
}

}  // namespace kestrel::replica

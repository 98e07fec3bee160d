#include "tools/import/file/input_path.h"

#include <sys/stat.h>

#include <fstream>

#include "base/bytes.h"
#include "base/secrets.h"

namespace kestrel::import_file {
namespace {

Result<File> copy_to_unlinked_file(const Path& source) {
  const Path path =
      std::filesystem::temp_directory_path() / ("kestrel-import-" + generate_random_token(8));
  ASSIGN_OR_RETURN(File copy, File::open(path, O_RDWR | O_CREAT | O_EXCL));
  std::filesystem::remove(path);
  std::ifstream input(source, std::ios::binary);
  std::string buffer(1 << 20, '\0');
  for (std::uint64_t offset = 0; input; offset += input.gcount()) {
    input.read(buffer.data(), buffer.size());
    RETURN_IF_ERROR(copy.write_at(offset, std::string_view(buffer).substr(0, input.gcount())));
  }
  if (!input.eof()) return make_file_error(errno, "read", source);
  return copy;
}

Result<std::uint64_t> compute_metadata_checksum(const Path& path) {
  struct stat metadata = {};
  if (::stat(path.c_str(), &metadata) != 0) return make_file_error(errno, "open", path);
  return compute_checksum(view_object_bytes(metadata.st_mtim), metadata.st_size);
}

}  // namespace

Result<InputPath> open_input_path(const std::string& name) {
  InputPath input{name, name};
  std::error_code ignored_error;
  // Some file systems report a size of 0, so no read would fail.
  if (std::filesystem::is_directory(input.path, ignored_error)) {
    return make_error(StatusCode::kInvalidArgument, "{}: is a directory; name the files in it",
                      name);
  }
  if (std::filesystem::is_other(input.path, ignored_error)) {
    ASSIGN_OR_RETURN(input.copy, copy_to_unlinked_file(input.path));
    input.path = fmt::format("/proc/self/fd/{}", input.copy.get_descriptor());
  }
  ASSIGN_OR_RETURN(input.metadata_checksum, compute_metadata_checksum(input.path));
  return input;
}

Status check_file_unmodified(const InputPath& input) {
  ASSIGN_OR_RETURN(const std::uint64_t checksum, compute_metadata_checksum(input.path));
  if (checksum == input.metadata_checksum) return {};
  return make_error(StatusCode::kInvalidArgument,
                    "{}: changed after the command opened it; run the command again", input.name);
}

}  // namespace kestrel::import_file

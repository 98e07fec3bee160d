#pragma once

#include "base/file.h"

namespace kestrel::import_file {

// An input file that can be read repeatedly, even if the user named a pipe.
struct InputPath {
  std::string name;
  Path path;
  File copy;  // Of a pipe.
  // A checksum of the size and modification time that the file had when it was opened.
  std::uint64_t metadata_checksum = 0;
};

Result<InputPath> open_input_path(const std::string& name);

// Returns kInvalidArgument if the file was modified after open_input_path.
Status check_file_unmodified(const InputPath& input);

}  // namespace kestrel::import_file

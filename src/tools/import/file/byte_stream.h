#pragma once

#include <zlib.h>

#include <memory>

#include "base/file.h"

namespace kestrel::import_file {

// Streams a plain file, or the concatenated members of a gzip file. Unlike gzread, it reports data
// after the last member instead of dropping it. Not thread-safe.
class ByteStream {
 public:
  static Result<ByteStream> open(const Path& path);

  // Appends the next bytes to `output`. Returns false, and appends none, at the end of the file.
  Result<bool> append_bytes(std::string& output);

 private:
  static void destroy_inflater(z_stream* inflater);
  Status append_file_bytes(std::string& output);
  Result<bool> append_inflated_bytes(std::string& output);

  File file_;
  std::uint64_t size_ = 0;
  std::uint64_t offset_ = 0;
  // Null for a plain file.
  std::unique_ptr<z_stream, void (*)(z_stream*)> inflater_{nullptr, destroy_inflater};
  std::string compressed_;  // Read but not inflated.
  bool is_inside_member_ = false;
};

}  // namespace kestrel::import_file

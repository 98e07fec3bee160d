#pragma once

#include <optional>

#include "tools/import/file/byte_stream.h"

namespace kestrel::import_file {

// Streams the lines of a plain or gzip-compressed file. Lines end in LF, CRLF or CR.
class LineReader {
 public:
  static Result<LineReader> open(const Path& path);

  // Returns the next line without its terminator or a byte order mark, or nothing at the end of
  // the file. The view is valid until the next call.
  Result<std::optional<std::string_view>> read_line();
  // Of the last returned line, from 1.
  std::uint64_t get_line_number() const { return line_number_; }
  // False if the file ends within the last returned line.
  bool is_line_terminated() const { return is_line_terminated_; }

 private:
  Status fill_buffer();

  ByteStream stream_;
  std::string buffer_;
  std::size_t offset_ = 0;
  bool is_at_end_ = false;
  bool is_line_terminated_ = true;
  bool is_after_carriage_return_ = false;
  std::uint64_t line_number_ = 0;
};

}  // namespace kestrel::import_file

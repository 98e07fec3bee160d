#include "tools/import/file/line_reader.h"

#include <algorithm>
#include <utility>

#include "tools/import/file/file_format.h"

namespace kestrel::import_file {
namespace {

constexpr std::size_t kMaxLineBytes = 16 << 20;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Two memchr calls are much faster than find_first_of. The window keeps a file without line feeds
// from being searched to the end of the buffer for every line.
std::size_t find_line_end(std::string_view text) {
  constexpr std::size_t kWindowBytes = 1024;
  for (std::size_t offset = 0; offset < text.size(); offset += kWindowBytes) {
    const std::string_view window = text.substr(offset, kWindowBytes);
    const std::size_t line_feed = window.find('\n');
    const std::size_t end = std::min(line_feed, window.substr(0, line_feed).find('\r'));
    if (end != std::string_view::npos) return offset + end;
  }
  return std::string_view::npos;
}

bool is_control_character(unsigned char character) {
  return character < ' ' && character != '\t' && character != '\n' && character != '\r';
}

}  // namespace

Result<LineReader> LineReader::open(const Path& path) {
  LineReader reader;
  ASSIGN_OR_RETURN(reader.stream_, ByteStream::open(path));
  return reader;
}

Status LineReader::fill_buffer() {
  buffer_.erase(0, std::exchange(offset_, 0));
  const std::size_t size = buffer_.size();
  if (size > kMaxLineBytes) {
    return make_error(StatusCode::kInvalidArgument, "row {}: longer than {} bytes",
                      line_number_ + 1, kMaxLineBytes);
  }
  ASSIGN_OR_RETURN(const bool has_bytes, stream_.append_bytes(buffer_));
  is_at_end_ = !has_bytes;
  const auto format = line_number_ == 0 ? find_binary_format(buffer_) : std::nullopt;
  // A title row may start like a short magic number.
  if (format && std::ranges::any_of(buffer_, is_control_character)) {
    return make_error(StatusCode::kInvalidArgument,
                      "is {}; expected JSON Lines or CSV text, plain or in one layer of gzip",
                      *format);
  }
  if (buffer_.find('\0', size) == std::string::npos) return {};
  return absl::InvalidArgumentError("not UTF-8 text (it has NUL bytes); save it as UTF-8");
}

Result<std::optional<std::string_view>> LineReader::read_line() {
  while (true) {
    const std::string_view text = std::string_view(buffer_).substr(offset_);
    if (!text.empty() && std::exchange(is_after_carriage_return_, false) && text[0] == '\n') {
      ++offset_;
      continue;
    }
    std::string_view line = text.substr(0, find_line_end(text));
    if (line.size() == text.size() && !is_at_end_) {
      RETURN_IF_ERROR(fill_buffer());
      continue;
    }
    if (text.empty()) return std::nullopt;
    is_line_terminated_ = line.size() < text.size();
    is_after_carriage_return_ = text.substr(line.size()).starts_with('\r');
    offset_ += std::min(line.size() + 1, text.size());
    ++line_number_;
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    return line;
  }
}

}  // namespace kestrel::import_file

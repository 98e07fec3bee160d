#include "tools/import/file/line_reader.h"

#include <utility>

namespace kestrel::import_file {
namespace {

constexpr std::size_t kReadBytes = 64 << 10;
constexpr std::size_t kMaxLineBytes = 16 << 20;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// Two memchr calls are much faster than find_first_of.
std::size_t find_line_end(std::string_view text) {
  const std::size_t line_feed = text.find('\n');
  return std::min(line_feed, text.substr(0, line_feed).find('\r'));
}

}  // namespace

std::string_view trim_whitespace(std::string_view text) {
  const auto is_blank = [](char character) { return character == ' ' || character == '\t'; };
  while (!text.empty() && is_blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_blank(text.back())) text.remove_suffix(1);
  return text;
}

Result<LineReader> LineReader::open(const Path& path) {
  LineReader reader;
  reader.file_.reset(gzopen(path.c_str(), "rbe"));
  if (!reader.file_) return make_file_error(errno, "open", path);
  return reader;
}

Status LineReader::fill_buffer() {
  buffer_.erase(0, std::exchange(offset_, 0));
  const std::size_t size = buffer_.size();
  if (size > kMaxLineBytes) {
    return make_error(StatusCode::kInvalidArgument, "row {}: longer than {} bytes",
                      line_number_ + 1, kMaxLineBytes);
  }
  buffer_.resize(size + kReadBytes);
  const int byte_count = gzread(file_.get(), buffer_.data() + size, kReadBytes);
  int error_code = Z_OK;
  const char* message = gzerror(file_.get(), &error_code);
  if (error_code != Z_OK)
    return make_error(StatusCode::kInvalidArgument, "cannot read {}", message);
  buffer_.resize(size + byte_count);
  is_at_end_ = byte_count == 0;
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
    is_after_carriage_return_ = text.substr(line.size()).starts_with('\r');
    offset_ += std::min(line.size() + 1, text.size());
    ++line_number_;
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    return line;
  }
}

}  // namespace kestrel::import_file

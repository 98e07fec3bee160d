#include "tools/import/file/user_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <simdjson.h>

#include <algorithm>

namespace kestrel::import_file {

std::string_view trim_whitespace(std::string_view text) {
  const auto is_blank = [](char character) { return character == ' ' || character == '\t'; };
  while (!text.empty() && is_blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_blank(text.back())) text.remove_suffix(1);
  return text;
}

std::string normalize_name(std::string_view name) {
  std::string normalized;
  for (const char character : name) {
    if (!absl::ascii_isspace(character) && character != '-' && character != '_')
      normalized += absl::ascii_tolower(character);
  }
  return normalized;
}

std::string escape_text(std::string_view text) {
  const absl::string_view bytes(text.data(), text.size());
  return simdjson::validate_utf8(text.data(), text.size()) ? absl::Utf8SafeCHexEscape(bytes)
                                                           : absl::CHexEscape(bytes);
}

std::string quote_text(std::string_view text) {
  constexpr std::size_t kMaxQuotedBytes = 48;
  std::size_t size = std::min(text.size(), kMaxQuotedBytes);
  while (size > 0 && size < text.size() && (text[size] & 0xC0) == 0x80) --size;
  return '"' + escape_text(text.substr(0, size)) + '"';
}

}  // namespace kestrel::import_file

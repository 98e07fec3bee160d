#pragma once

#include <algorithm>
#include <charconv>
#include <cmath>
#include <string>
#include <string_view>
#include <utility>

#include "base/types.h"

namespace kestrel::http {

// Builds a JSON text and inserts its commas. Not thread-safe.
//   writer.begin_object().add_key("id").add_id(42).end_object();
class JsonWriter {
 public:
  explicit JsonWriter(std::size_t expected_bytes = 128) : text_(expected_bytes, '\0') {}

  JsonWriter& begin_object() { return add_literal("{", false); }
  JsonWriter& end_object() { return end_container("}"); }
  JsonWriter& begin_array() { return add_literal("[", false); }
  JsonWriter& end_array() { return end_container("]"); }

  // `key` must not need escaping.
  [[gnu::always_inline]] JsonWriter& add_key(std::string_view key) {
    char* cursor = begin_value(key.size() + 3);
    *cursor++ = '"';
    return end_token(copy_text("\":", copy_text(key, cursor)), false);
  }
  JsonWriter& add_escaped_key(std::string_view key);

  // Replaces the non-ASCII bytes of a `value` that is not UTF-8.
  JsonWriter& add_string(std::string_view value);
  JsonWriter& add_bool(bool value) { return add_literal(value ? "true" : "false"); }
  // A decimal string, because JavaScript numbers have only 53 bits.
  JsonWriter& add_id(std::uint64_t value);
  // RFC 3339 in UTC, clamped to the years 0000 to 9999.
  JsonWriter& add_time(TimeMs time_ms);
  // A value that is not finite becomes null.
  template <typename Number>
  JsonWriter& add_number(Number value) {
    if (!std::isfinite(value)) return add_literal("null");
    char* cursor = begin_value(kMaxNumberBytes);
    return end_token(std::to_chars(cursor, cursor + kMaxNumberBytes, value).ptr, true);
  }

  std::size_t get_size() const { return size_; }
  // Further output continues the same document.
  std::string take_text() {
    text_.resize(std::exchange(size_, 0));
    return std::exchange(text_, {});
  }

 private:
  static constexpr std::size_t kMaxNumberBytes = 32;

  static char* copy_text(std::string_view text, char* cursor) {
    return std::copy(text.begin(), text.end(), cursor);
  }

  // Writes the comma, if one is needed, and returns a cursor with space for `max_bytes`.
  char* begin_value(std::size_t max_bytes) {
    if (size_ + max_bytes >= text_.size()) [[unlikely]]
      text_.resize(2 * (size_ + max_bytes));
    text_[size_] = ',';
    return text_.data() + size_ + needs_comma_;
  }
  JsonWriter& end_token(const char* cursor, bool needs_comma) {
    size_ = cursor - text_.data();
    needs_comma_ = needs_comma;
    return *this;
  }
  JsonWriter& add_literal(std::string_view literal, bool needs_comma = true) {
    return end_token(copy_text(literal, begin_value(literal.size())), needs_comma);
  }
  JsonWriter& end_container(std::string_view delimiter) {
    needs_comma_ = false;
    return add_literal(delimiter);
  }

  std::string text_;  // The first size_ bytes are written.
  std::size_t size_ = 0;
  bool needs_comma_ = false;
};

}  // namespace kestrel::http

#pragma once

#include <charconv>
#include <cmath>
#include <string>
#include <string_view>

#include "base/types.h"

namespace kestrel::http {

// Builds a JSON text and inserts its commas. Not thread-safe.
//   writer.begin_object().add_key("id").add_id(42).end_object();
class JsonWriter {
 public:
  explicit JsonWriter(std::size_t expected_bytes = 128) { text_.reserve(expected_bytes); }

  JsonWriter& begin_object() { return begin_container('{'); }
  JsonWriter& end_object() { return end_container('}'); }
  JsonWriter& begin_array() { return begin_container('['); }
  JsonWriter& end_array() { return end_container(']'); }

  // `key` must not need escaping.
  JsonWriter& add_key(std::string_view key) {
    begin_container('"');
    text_ += key;
    text_ += "\":";
    return *this;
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
    char digits[32];
    return add_literal({digits, std::to_chars(digits, std::end(digits), value).ptr});
  }

  std::string take_text() { return std::move(text_); }

 private:
  JsonWriter& add_literal(std::string_view literal) {
    if (needs_comma_) text_ += ',';
    text_ += literal;
    needs_comma_ = true;
    return *this;
  }
  JsonWriter& begin_container(char delimiter) {
    add_literal({&delimiter, 1});
    needs_comma_ = false;
    return *this;
  }
  JsonWriter& end_container(char delimiter) {
    needs_comma_ = false;
    return add_literal({&delimiter, 1});
  }

  std::string text_;
  bool needs_comma_ = false;
};

}  // namespace kestrel::http

#include "io/http/json_writer.h"

#include <fmt/core.h>
#include <simdjson.h>

#include <optional>

namespace kestrel::http {
namespace {

// Writes `value` modulo 100.
void write_two_digits(unsigned value, char* cursor) {
  cursor[0] = static_cast<char>('0' + value / 10 % 10);
  cursor[1] = static_cast<char>('0' + value % 10);
}

}  // namespace

JsonWriter& JsonWriter::add_escaped_key(std::string_view key) {
  add_string(key);
  needs_comma_ = false;
  return add_literal(":", false);
}

JsonWriter& JsonWriter::add_string(std::string_view value) {
  constexpr std::string_view kReplacementCharacter = "\\ufffd";
  char* cursor = begin_value(value.size() * kReplacementCharacter.size() + 2);
  *cursor++ = '"';
  std::optional<bool> is_utf8;
  for (const char character : value) {
    const auto byte = static_cast<unsigned char>(character);
    if (byte >= 0x80 && !is_utf8) is_utf8 = simdjson::validate_utf8(value);
    if (character == '"' || character == '\\') *cursor++ = '\\';
    if (byte < 0x20) {
      cursor = fmt::format_to(cursor, "\\u{:04x}", byte);
    } else if (byte >= 0x80 && is_utf8 == false) {
      cursor = copy_text(kReplacementCharacter, cursor);
    } else {
      *cursor++ = character;
    }
  }
  return end_token(copy_text("\"", cursor), true);
}

JsonWriter& JsonWriter::add_id(std::uint64_t value) {
  char* cursor = copy_text("\"", begin_value(kMaxNumberBytes + 2));
  cursor = std::to_chars(cursor, cursor + kMaxNumberBytes, value).ptr;
  return end_token(copy_text("\"", cursor), true);
}

JsonWriter& JsonWriter::add_time(TimeMs time_ms) {
  constexpr TimeMs kMinTimeMs = -62'167'219'200'000;
  constexpr TimeMs kMaxTimeMs = 253'402'300'799'999;
  constexpr std::string_view kPattern = "\"YYYY-MM-DDThh:mm:ss.fffZ\"";
  const std::chrono::sys_time<std::chrono::milliseconds> time{
      std::chrono::milliseconds(std::clamp(time_ms, kMinTimeMs, kMaxTimeMs))};
  const auto day = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::year_month_day date(day);
  const std::chrono::hh_mm_ss clock(time - day);
  char* const text = begin_value(kPattern.size());
  end_token(copy_text(kPattern, text), true);
  write_two_digits(int{date.year()} / 100, text + 1);
  write_two_digits(int{date.year()}, text + 3);
  write_two_digits(unsigned{date.month()}, text + 6);
  write_two_digits(unsigned{date.day()}, text + 9);
  write_two_digits(clock.hours().count(), text + 12);
  write_two_digits(clock.minutes().count(), text + 15);
  write_two_digits(clock.seconds().count(), text + 18);
  write_two_digits(clock.subseconds().count() / 10, text + 21);
  write_two_digits(clock.subseconds().count(), text + 22);
  return *this;
}

}  // namespace kestrel::http

#include "http/json_writer.h"

#include <fmt/compile.h>
#include <simdjson.h>

#include <algorithm>

namespace kestrel::http {

JsonWriter& JsonWriter::add_escaped_key(std::string_view key) {
  add_string(key);
  needs_comma_ = false;
  return begin_container(':');
}

JsonWriter& JsonWriter::add_string(std::string_view value) {
  const bool is_utf8 = simdjson::validate_utf8(value);
  begin_container('"');
  for (const char character : value) {
    const auto byte = static_cast<unsigned char>(character);
    if (character == '"' || character == '\\') text_ += '\\';
    if (byte < 0x20) {
      text_ += fmt::format("\\u{:04x}", byte);
    } else if (byte >= 0x80 && !is_utf8) {
      text_ += "\\ufffd";
    } else {
      text_ += character;
    }
  }
  return end_container('"');
}

JsonWriter& JsonWriter::add_id(std::uint64_t value) {
  return begin_container('"').add_number(value).end_container('"');
}

JsonWriter& JsonWriter::add_time(TimeMs time_ms) {
  constexpr TimeMs kMinTimeMs = -62'167'219'200'000;
  constexpr TimeMs kMaxTimeMs = 253'402'300'799'999;
  const std::chrono::sys_time<std::chrono::milliseconds> time{
      std::chrono::milliseconds(std::clamp(time_ms, kMinTimeMs, kMaxTimeMs))};
  const auto day = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::year_month_day date(day);
  const std::chrono::hh_mm_ss clock(time - day);
  char text[32];
  return add_literal(
      {text, fmt::format_to(text, FMT_COMPILE("\"{:04}-{:02}-{:02}T{:02}:{:02}:{:02}.{:03}Z\""),
                            int{date.year()}, unsigned{date.month()}, unsigned{date.day()},
                            clock.hours().count(), clock.minutes().count(), clock.seconds().count(),
                            clock.subseconds().count())});
}

}  // namespace kestrel::http

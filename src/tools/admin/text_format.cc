#include "tools/admin/text_format.h"

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/core.h>

namespace kestrel::admin {

std::string format_table(const Table& table) {
  std::vector<std::size_t> widths(table.at(0).size());
  for (const auto& row : table) {
    for (std::size_t column = 0; column < widths.size(); ++column) {
      widths[column] = std::max(widths[column], row.at(column).size());
    }
  }
  std::string text;
  for (const auto& row : table) {
    for (std::size_t column = 0; column < widths.size(); ++column) {
      text += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    absl::StripTrailingAsciiWhitespace(&text);
    text += '\n';
  }
  return text;
}

std::string format_time(TimeMs time_ms) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(time_ms), absl::UTCTimeZone());
}

}  // namespace kestrel::admin

#include "tools/import/file/unknown_fields.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "tools/import/file/user_text.h"

namespace kestrel::import_file {
namespace {

constexpr std::size_t kMaxNameCount = 1000;

// Returns a word of bash that matches `name` as a value of --ignore-field.
std::string format_option_value(std::string name) {
  // Names match without these, and a value must not look like an option.
  name.erase(0, name.find_first_not_of("- "));
  std::ranges::replace(name, '\n', ' ');
  const auto is_plain = [](char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '.';
  };
  if (!name.empty() && std::ranges::all_of(name, is_plain)) return name;
  const std::string escaped = escape_text(name);
  return fmt::format("{}'{}'", escaped == name ? "" : "$", escaped);
}

}  // namespace

bool IgnoreOptions::has_name(std::string_view name) const {
  const std::string normalized = normalize_name(name);
  return std::ranges::any_of(ignored_names, [&](const std::string& ignored_name) {
    return (normalized + '.').starts_with(normalize_name(ignored_name) + '.');
  });
}

void UnknownFields::add_field(std::string_view name, const std::string& file_name,
                              std::uint64_t line_number) {
  const bool is_ignored = options_.ignores_other_fields || options_.has_name(name);
  const MutexLock lock(mutex_);
  if (is_ignored) {
    if (ignored_names_.size() < kMaxNameCount) ignored_names_.insert(quote_text(name));
  } else if (refused_names_.size() < kMaxNameCount) {
    const Location location(file_name, line_number);
    Location& first = refused_names_.emplace(name, location).first->second;
    first = std::min(first, location);
  }
}

std::vector<std::string> UnknownFields::list_ignored_names() const {
  const MutexLock lock(mutex_);
  return {ignored_names_.begin(), ignored_names_.end()};
}

Status UnknownFields::check_all_ignored() const {
  const MutexLock lock(mutex_);
  if (refused_names_.empty()) return {};
  std::map<Location, std::vector<std::string>> names_by_location;
  std::vector<std::string> option_values;
  for (const auto& [name, location] : refused_names_) {
    names_by_location[location].push_back(quote_text(name));
    option_values.push_back(format_option_value(name));
  }
  std::vector<std::string> groups;
  for (const auto& [location, names] : names_by_location) {
    const auto& [file_name, line_number] = location;
    groups.push_back(fmt::format("{}: {}: unknown field{} {}", file_name,
                                 line_number == 0 ? "path" : fmt::format("row {}", line_number),
                                 names.size() > 1 ? "s" : "", fmt::join(names, ", ")));
  }
  return make_error(StatusCode::kInvalidArgument,
                    "{}. Rename a field that means uploaded_at or category_id, or declare it as an "
                    "attribute (with --attribute in a dry run). The import stores no "
                    "other, so remove the rows that one hides, or hide them with --delisted or "
                    "--visibility. Then pass --ignore-other-fields, or --ignore-field {}",
                    fmt::join(groups, "; "), fmt::join(option_values, " "));
}

}  // namespace kestrel::import_file

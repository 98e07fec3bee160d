#include "tools/import/file/path_fields.h"

#include <charconv>

#include "base/file.h"

namespace kestrel::import_file {
namespace {

// Replaces escapes such as %3A, and returns an empty value for a null.
std::string decode_path_value(std::string_view text) {
  if (text == "__HIVE_DEFAULT_PARTITION__" || text == "NULL") return "";
  std::string value;
  while (!text.empty()) {
    const std::string_view digits = text.substr(1, 2);
    unsigned char byte = 0;
    const bool is_escape =
        text[0] == '%' && digits.size() == 2 &&
        std::from_chars(digits.begin(), digits.end(), byte, 16).ptr == digits.end();
    value += is_escape ? static_cast<char>(byte) : text[0];
    text.remove_prefix(is_escape ? 3 : 1);
  }
  return value;
}

}  // namespace

std::vector<PathField> list_path_fields(const std::string& path) {
  std::vector<PathField> fields;
  for (const Path& component : Path(path).lexically_normal()) {
    const std::string& text = component.native();
    const std::size_t separator = text.rfind('=');
    if (separator == 0 || separator == std::string::npos) continue;
    fields.push_back({text.substr(0, separator), decode_path_value(text.substr(separator + 1))});
  }
  return fields;
}

Status read_path_fields(const std::string& path, const IgnoreOptions& options,
                        const ImportSchema& schema, PathValues& values,
                        UnknownFields& unknown_fields) {
  for (const auto& [name, value] : list_path_fields(path)) {
    const std::optional<Field> field = schema.find_field(name);
    if (!field || field == kVector || options.has_name(name)) {
      unknown_fields.add_field(name, path, 0);
      continue;
    }
    if (const auto previous = std::exchange(values[*field], value); previous && previous != value) {
      return make_error(
          StatusCode::kInvalidArgument,
          "{}: path: {} is {}, but {} earlier in this path or in that of its CSV file", path,
          schema.get_field_name(*field), quote_text(value), quote_text(*previous));
    }
  }
  return {};
}

}  // namespace kestrel::import_file

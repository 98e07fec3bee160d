#include "tools/import/file/json_lines_file.h"

#include <simdjson.h>

#include <bitset>

#include "tools/import/file/line_reader.h"

namespace kestrel::import_file {
namespace {

namespace ondemand = simdjson::ondemand;

Status make_syntax_error() {
  return absl::InvalidArgumentError("expected one complete JSON object, in UTF-8, on each line");
}

// The On-Demand API keeps a number's text and reports which field is malformed.
class ObjectParser {
 public:
  // The result is valid until the next call.
  Result<RawRow> parse_line(std::string_view line) {
    padded_line_.reserve(line.size() + simdjson::SIMDJSON_PADDING);
    padded_line_ = line;
    ondemand::document document;
    ondemand::object object;
    if (!line.ends_with('}') ||
        parser_.iterate(padded_line_.data(), line.size(), padded_line_.capacity()).get(document) ||
        document.get(object)) {
      return make_syntax_error();
    }
    RawRow row;
    std::bitset<kFieldCount> is_seen;
    for (auto member : object) {
      std::string_view name;
      ondemand::value value;
      if (member.unescaped_key().get(name) || member.value().get(value)) return make_syntax_error();
      const std::optional<Field> field = find_field(name);
      if (!field) {
        row.unknown_field = name;
        continue;
      }
      const char* problem = is_seen[*field] ? "appears twice" : read_value(*field, value, row);
      if (problem != nullptr)
        return make_error(StatusCode::kInvalidArgument, "{}: {}", kFieldNames[*field], problem);
      is_seen[*field] = true;
    }
    // There is a location only if text follows the object.
    if (!document.current_location().error()) return make_syntax_error();
    if (!is_seen[kVector]) return absl::InvalidArgumentError("vector: missing");
    return row;
  }

 private:
  // Returns the problem, or nullptr.
  const char* read_value(Field field, ondemand::value value, RawRow& row) {
    if (field != kVector) {
      std::string_view text = trim_whitespace(value.raw_json_token());
      if (text == "null") text = "";
      if (text.starts_with('"') && value.get(text)) return "malformed string";
      row.texts[field] = text;
      return nullptr;
    }
    components_.clear();
    ondemand::array array;
    if (value.get(array)) return "expected an array of numbers";
    for (auto component : array) {
      if (component.get(components_.emplace_back()))
        return "a component is not a finite, unquoted number";
    }
    row.vector = components_;
    return nullptr;
  }

  ondemand::parser parser_;
  std::string padded_line_;
  std::vector<double> components_;
};

}  // namespace

Status read_json_lines_file(const Path& path, const RowVisitor& visit) {
  ASSIGN_OR_RETURN(LineReader lines, LineReader::open(path));
  ObjectParser parser;
  while (true) {
    ASSIGN_OR_RETURN(const auto line, lines.read_line());
    if (!line) return {};
    const std::string_view text = trim_whitespace(*line);
    if (text.empty()) continue;
    const Result<RawRow> row = parser.parse_line(text);
    const std::uint64_t row_number = lines.get_line_number();
    RETURN_IF_ERROR(add_row_context(row.ok() ? visit(*row, row_number) : row.status(), row_number));
  }
}

}  // namespace kestrel::import_file

#include "tools/import/file/json_lines_file.h"

#include <simdjson.h>

#include <bitset>
#include <set>

#include "io/http/json_reader.h"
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
  explicit ObjectParser(const FileContext& context) : context_(context) {}

  // The result is valid until the next call.
  Result<RawRow> parse_line(std::string_view line, std::uint64_t line_number) {
    RETURN_IF_ERROR(check_object_line(line));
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
    std::bitset<kMaxFieldCount> is_seen;
    for (auto member : object) {
      std::string_view name;
      ondemand::value value;
      if (member.unescaped_key().get(name) || member.value().get(value)) return make_syntax_error();
      const std::optional<Field> field = context_.find_imported_field(name);
      if (!field) {
        if (!unknown_names_.contains(name))
          context_.add_unknown_field(*unknown_names_.emplace(name).first, line_number);
        continue;
      }
      if (is_seen[*field])
        return make_error(StatusCode::kInvalidArgument, "{}: appears twice",
                          context_.schema.get_field_name(*field));
      is_seen[*field] = true;
      if (field == kVector) {
        RETURN_IF_ERROR(read_components(value));
        row.vector = components_;
      } else if (!read_text(value, row.texts[*field].emplace())) {
        return make_error(StatusCode::kInvalidArgument, "{}: malformed value",
                          context_.schema.get_field_name(*field));
      }
    }
    // There is a location only if text follows the object.
    if (!document.current_location().error()) return make_syntax_error();
    if (!is_seen[kVector]) return absl::InvalidArgumentError("vector: missing");
    return row;
  }

 private:
  // An object gives its first token. Returns false if a string or array is malformed.
  static bool read_text(ondemand::value value, std::string_view& text) {
    text = trim_whitespace(value.raw_json_token());
    if (text.starts_with('"')) return value.get(text) == simdjson::SUCCESS;
    if (text.starts_with('[')) {
      ondemand::array array;
      return value.get(array) == simdjson::SUCCESS &&
             array.raw_json().get(text) == simdjson::SUCCESS;
    }
    if (text == "null") text = "";
    return true;
  }

  // The HTTP API's reader parses the numbers, because the On-Demand API of simdjson 3.0 misreads
  // those with 20 or more digits.
  Status read_components(ondemand::value value) {
    ondemand::array array;
    std::string_view text;
    if (value.get(array)) return absl::InvalidArgumentError("vector: expected an array of numbers");
    if (array.raw_json().get(text)) return make_syntax_error();
    vector_json_.reserve(padded_line_.capacity());
    vector_json_.assign(R"({"vector":)").append(text).push_back('}');
    return vector_reader_.read_document(vector_json_, [&](const http::JsonValue& object) {
      object.read_object(
          {{"vector", http::kRequired, [&](auto& numbers) { numbers.read_numbers(components_); }}});
    });
  }

  const FileContext& context_;
  std::set<std::string, std::less<>> unknown_names_;
  ondemand::parser parser_;
  std::string padded_line_;
  http::JsonReader vector_reader_;
  std::string vector_json_;
  std::array<double, kDimension> components_ = {};
};

class JsonLinesReader final : public bulk_import::BlockReader {
 public:
  JsonLinesReader(LineReader lines, const FileContext& context)
      : lines_(std::move(lines)), context_(context) {}

  Result<bulk_import::RowBlock> read_block(std::size_t max_row_count) override {
    TextRecords records;
    while (!records.is_full(max_row_count)) {
      ASSIGN_OR_RETURN(const auto line, lines_.read_line());
      if (!line) break;
      const std::string_view text = trim_whitespace(*line);
      if (!text.empty()) records.add_record(text, lines_.get_line_number());
    }
    bulk_import::RowBlock block{records.get_count(), {}, records.get_last_line_number()};
    block.parse_rows = std::bind_front(&JsonLinesReader::parse_rows, this, std::move(records));
    return block;
  }

 private:
  Status parse_rows(const TextRecords& records, std::span<ImageRow> rows,
                    AttributeTable& attributes) const {
    AttributeParser attribute_parser(context_.schema, context_.path_values, attributes);
    ObjectParser parser(context_);
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const std::uint64_t line_number = records.get_line_number(index);
      const Result<RawRow> raw = parser.parse_line(records.get_text(index), line_number);
      const Result<ImageRow> row =
          raw.ok() ? context_.parse_row(*raw, attribute_parser) : raw.status();
      if (!row.ok()) return add_row_context(row.status(), line_number);
      rows[index] = *row;
    }
    return {};
  }

  LineReader lines_;
  const FileContext context_;
};

}  // namespace

Result<std::unique_ptr<bulk_import::BlockReader>> open_json_lines_file(const Path& path,
                                                                       const FileContext& context) {
  ASSIGN_OR_RETURN(LineReader lines, LineReader::open(path));
  return std::make_unique<JsonLinesReader>(std::move(lines), context);
}

Status check_object_line(std::string_view line) {
  if (!line.starts_with('{')) {
    return make_error(StatusCode::kInvalidArgument,
                      "starts with {}; expected one JSON object on each line, without an "
                      "enclosing array or comments",
                      quote_text(line));
  }
  if (line.ends_with(',')) {
    return absl::InvalidArgumentError("ends with a comma; expected one complete JSON object");
  }
  return {};
}

}  // namespace kestrel::import_file

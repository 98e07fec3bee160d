#include "io/http/json_reader.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/bytes.h"
#include "io/http/long_numbers.h"

namespace kestrel::http {
namespace {

namespace dom = simdjson::dom;
namespace ondemand = simdjson::ondemand;

constexpr std::size_t kMaxReportedKeyBytes = 64;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

std::string append_key(const std::string& path, std::string_view key) {
  return fmt::format("{}{}{}", path, path.empty() ? "" : ".", key.substr(0, kMaxReportedKeyBytes));
}

Status make_path_error(const std::string& path, std::string_view message) {
  return make_error(StatusCode::kInvalidArgument, "{}: {}", path.empty() ? "body" : path, message);
}

// The DOM parser reports no location, so a second parser finds the path of a token such as NaN.
class InvalidTokenFinder {
 public:
  // Returns the path within `value`, in which each key follows a dot. The result is
  // meaningless if has_reached_limit().
  std::optional<std::string> find_path(ondemand::value value, std::size_t depth) {
    ondemand::json_type type{};
    if (++value_count_ > kMaxValueCount || depth > JsonReader::kMaxDepth || value.type().get(type))
      return "";
    ondemand::value child;
    if (type == ondemand::json_type::array) {
      std::size_t index = 0;
      for (auto item : value.get_array()) {
        if (item.get(child)) return "";
        if (auto path = find_path(child, depth + 1)) return fmt::format("[{}]{}", index, *path);
        ++index;
      }
    } else if (type == ondemand::json_type::object) {
      for (auto field : value.get_object()) {
        std::string_view key;
        if (field.unescaped_key().get(key) || field.value().get(child)) return "";
        if (auto path = find_path(child, depth + 1)) return "." + append_key("", key) + *path;
      }
    } else if (const auto token = value.raw_json_token();
               token_parser_.parse(token.data(), token.size()).error()) {
      return "";
    }
    return std::nullopt;
  }

  bool has_reached_limit() const { return value_count_ > kMaxValueCount; }

 private:
  static constexpr std::size_t kMaxValueCount = 100'000;  // More than the largest upload has.

  dom::parser token_parser_;
  std::size_t value_count_ = 0;
};

Status describe_parse_error(const std::string& text, simdjson::error_code error) {
  if (error == simdjson::DEPTH_ERROR) {
    return make_path_error("",
                           fmt::format("JSON nesting exceeds {} levels", JsonReader::kMaxDepth));
  }
  const simdjson::padded_string padded_text(text);
  ondemand::parser parser;
  InvalidTokenFinder finder;
  ondemand::document document;
  ondemand::value root;
  std::string path;
  if (!parser.iterate(padded_text).get(document) && !document.get_value().get(root)) {
    path = finder.find_path(root, 0).value_or("");
    if (path.starts_with('.')) path.erase(0, 1);
    if (finder.has_reached_limit()) path.clear();
  }
  return make_path_error(
      path, fmt::format("invalid JSON: {}",
                        error == simdjson::NUMBER_ERROR ? "malformed or out-of-range number"
                        : error == simdjson::TAPE_ERROR ? "unexpected token or end of input"
                                                        : simdjson::error_message(error)));
}

template <typename Value>
std::uint64_t hash_value(Value value, std::uint64_t seed) {
  return compute_checksum(view_object_bytes(value), seed);
}

std::uint64_t hash_element(dom::element element, std::uint64_t seed) {
  constexpr std::uint64_t kMaxExactInteger = 1ULL << std::numeric_limits<double>::digits;
  const auto hash_integer = [&](std::uint64_t value) {
    return value > kMaxExactInteger ? hash_value(value, ~seed) : hash_value<double>(value, seed);
  };
  if (std::uint64_t integer = 0; !element.get(integer)) return hash_integer(integer);
  if (double number = 0; !element.get(number)) return hash_value(number, seed);
  if (std::string_view text; !element.get(text)) {
    const std::optional<std::uint64_t> integer = parse_decimal(text);
    // A leading zero is significant in a region.
    return integer && !has_leading_zero(text) ? hash_integer(*integer)
                                              : compute_checksum(text, seed + 1);
  }
  std::uint64_t hash = hash_value(static_cast<char>(element.type()), seed);
  if (dom::array array; !element.get(array)) {
    for (const dom::element item : array) hash = hash_element(item, hash);
    hash = mix_bits(hash);  // Marks the end.
  } else if (dom::object object; !element.get(object)) {
    for (const auto [key, value] : object) hash += hash_element(value, compute_checksum(key));
  } else if (bool value = false; !element.get(value)) {
    hash = hash_value(value, hash);
  }
  return hash;
}

}  // namespace

std::optional<std::uint64_t> parse_decimal(std::string_view text) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

bool has_leading_zero(std::string_view text) {
  return text.size() > 1 && text[0] == '0' && absl::ascii_isdigit(text[1]);
}

void JsonValue::read_object(std::initializer_list<JsonField> fields) const {
  dom::object object;
  if (element_.get(object)) return report_error("expected an object");
  std::uint64_t seen_bits = 0;
  const auto get_bit = [&](const JsonField* field) { return 1ULL << (field - fields.begin()); };
  for (const auto [key, element] : object) {
    if (has_error()) return;
    const JsonValue value(element, status_, this, key);
    const JsonField* field = std::ranges::find(fields, key, &JsonField::name);
    if (field == fields.end()) return value.report_error("unknown field");
    if (seen_bits & get_bit(field)) return value.report_error("duplicate field");
    if (element.is_null()) return value.report_error("must not be null");
    seen_bits |= get_bit(field);
    field->visit(value);
  }
  for (const JsonField& field : fields) {
    if (field.presence == kRequired && !(seen_bits & get_bit(&field))) {
      JsonValue(element_, status_, this, field.name).report_error("required field is missing");
    }
  }
}

void JsonValue::read_members(
    absl::FunctionRef<void(std::string_view key, const JsonValue&)> visit) const {
  dom::object object;
  if (element_.get(object)) return report_error("expected an object");
  for (const auto [key, element] : object) {
    if (has_error()) return;
    visit(key, JsonValue(element, status_, this, key));
  }
}

void JsonValue::read_array(std::size_t min_size, std::size_t max_size, JsonVisitor visit) const {
  dom::array array;
  if (element_.get(array)) return report_error("expected an array");
  if (array.size() < min_size || array.size() > max_size) {
    return report_error(
        fmt::format("expected {} to {} items, got {}", min_size, max_size, array.size()));
  }
  std::size_t index = 0;
  for (const dom::element element : array) {
    if (has_error()) return;
    visit(JsonValue(element, status_, this, std::nullopt, index++));
  }
}

void JsonValue::read_numbers(std::span<double> numbers) const {
  dom::array array;
  if (element_.get(array)) return report_error("expected an array of numbers");
  if (array.size() != numbers.size()) {
    return report_error(fmt::format("expected {} numbers, got {}", numbers.size(), array.size()));
  }
  std::size_t index = 0;
  for (const dom::element element : array) {
    if (element.get(numbers[index])) {
      return JsonValue(element, status_, this, std::nullopt, index)
          .report_error("expected a number");
    }
    ++index;
  }
}

std::uint64_t JsonValue::read_uint64() const {
  if (std::uint64_t value = 0; !element_.get(value)) return value;
  if (std::string_view text; !element_.get(text)) {
    if (const auto value = parse_decimal(text)) return *value;
  }
  report_error("expected an unsigned 64-bit integer or its decimal string");
  return 0;
}

std::uint64_t JsonValue::read_id() const {
  if (std::string_view text; !element_.get(text) && has_leading_zero(text)) {
    report_error(kLeadingZeroMessage);
  }
  return read_uint64();
}

std::uint32_t JsonValue::read_integer(std::uint32_t min_value, std::uint32_t max_value) const {
  double value = 0;
  if (!element_.get(value) && value >= min_value && value <= max_value &&
      value == std::floor(value)) {
    return static_cast<std::uint32_t>(value);
  }
  report_error(fmt::format("expected an integer from {} to {}", min_value, max_value));
  return min_value;
}

double JsonValue::read_number(double min_value, double max_value) const {
  double value = 0;
  if (!element_.get(value) && value >= min_value && value <= max_value) return value;
  report_error(fmt::format("expected a number from {} to {}", min_value, max_value));
  return min_value;
}

bool JsonValue::read_bool() const {
  bool value = false;
  if (element_.get(value)) report_error("expected true or false");
  return value;
}

std::string_view JsonValue::read_string() const {
  std::string_view value;
  if (element_.get(value)) report_error("expected a string");
  return value;
}

std::size_t JsonValue::read_choice(std::span<const std::string_view> choices) const {
  if (std::string_view value; !element_.get(value)) {
    const auto choice = std::ranges::find(choices, value);
    if (choice != choices.end()) return choice - choices.begin();
  }
  report_error(fmt::format("expected one of \"{}\"", fmt::join(choices, "\", \"")));
  return 0;
}

absl::Time JsonValue::read_time() const {
  const std::string text(read_string());
  absl::Time time;
  // Abseil also accepts "infinite-future", fields of any length, and text after a null byte.
  constexpr std::string_view kPattern = "0000-00-00T00:00:00";
  const auto classify_character = [](char character) {
    return absl::ascii_isdigit(character) ? '0' : absl::ascii_toupper(character);
  };
  const bool has_valid_form =
      text.find('\0') == std::string::npos &&
      std::ranges::equal(text.substr(0, kPattern.size()), kPattern, {}, classify_character);
  if (!has_valid_form || !absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) {
    report_error("expected an RFC 3339 time, such as 2027-01-08T19:00:00Z");
  }
  return time;
}

std::optional<std::int32_t> JsonValue::find_int32() const {
  double value = 0;
  if (element_.get(value) || value < INT32_MIN || value > INT32_MAX || value != std::floor(value))
    return std::nullopt;
  return static_cast<std::int32_t>(value);
}

std::optional<std::string_view> JsonValue::find_string_member(std::string_view key) const {
  std::string_view text;
  if (element_[key].get(text)) return std::nullopt;
  return text;
}

std::string JsonValue::format_excerpt() const {
  constexpr std::size_t kMaxExcerptBytes = 100;
  std::string text = simdjson::minify(element_);
  if (text.size() <= kMaxExcerptBytes) return text;
  std::size_t size = kMaxExcerptBytes;
  while ((text[size] & 0xC0) == 0x80) --size;  // Inside a UTF-8 sequence.
  return text.substr(0, size) + "...";
}

std::uint64_t JsonValue::compute_fingerprint() const { return hash_element(element_, 0); }

void JsonValue::report_error(std::string_view message) const {
  if (!has_error()) status_ = make_path_error(get_path(), message);
}

std::string JsonValue::get_path() const {
  if (parent_ == nullptr) return "";
  const std::string parent_path = parent_->get_path();
  return key_ ? append_key(parent_path, *key_) : fmt::format("{}[{}]", parent_path, index_);
}

JsonReader::JsonReader() {
  // simdjson counts the document as one level.
  const simdjson::error_code error = parser_.allocate(4096, kMaxDepth + 1);
  KESTREL_CHECK(!error, "{}", simdjson::error_message(error));
}

Status JsonReader::read_document(const std::string& text, JsonVisitor visit) {
  if (text.empty()) return read_document("{}", visit);
  const std::optional<std::string> shortened = shorten_long_numbers(text);
  const std::string& json = shortened ? *shortened : text;
  const std::size_t offset = json.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  const bool needs_copy = json.capacity() - json.size() < simdjson::SIMDJSON_PADDING;
  dom::element root;
  Status status;
  const auto error =
      parser_.parse(json.data() + offset, json.size() - offset, needs_copy).get(root);
  if (!error) visit(JsonValue(root, status));
  if (text.size() > kMaxReusedDocumentBytes) *this = JsonReader();
  return error ? describe_parse_error(json.substr(offset), error) : status;
}

}  // namespace kestrel::http

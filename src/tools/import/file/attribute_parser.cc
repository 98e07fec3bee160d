#include "tools/import/file/attribute_parser.h"

#include <absl/strings/ascii.h>

#include <charconv>
#include <cmath>

#include "base/bytes.h"

namespace kestrel::import_file {
namespace {

static_assert(attributes::kMaxAttributeCount == kAttributeSlotCount &&
              attributes::kMaxTagCount == kTagWordCount * kTagsPerWord);

// A column with missing values becomes one of floating-point numbers in pandas and R. R then writes
// 1e+05, and Spark 1.0E7. Without an exponent, "1.000" may mean a thousand.
std::optional<std::int32_t> parse_attribute_integer(std::string_view text) {
  if (text.find_first_of("eE") != std::string_view::npos) {
    double value = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
    if (error != std::errc() || end != text.end() || value != std::trunc(value) ||
        value < INT32_MIN || value > INT32_MAX) {
      return std::nullopt;
    }
    return static_cast<std::int32_t>(value);
  }
  std::int32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  const std::string_view suffix(end, text.end());
  const bool is_whole = suffix.empty() || suffix == ".0" || suffix == ".00";
  return error == std::errc() && is_whole ? std::optional(number) : std::nullopt;
}

// PostgreSQL writes t and f, and MySQL and SQLite 1 and 0.
std::optional<std::int32_t> parse_attribute_boolean(std::string_view text) {
  const std::string word = absl::AsciiStrToLower({text.data(), text.size()});
  if (word == "true" || word == "t") return 1;
  if (word == "false" || word == "f") return 0;
  const std::optional<std::int32_t> number = parse_attribute_integer(text);
  return number && *number >= 0 && *number <= 1 ? number : std::nullopt;
}

}  // namespace

ImportSchema::ImportSchema(attributes::SharedSchema schema)
    : declared_(schema), encoder_(std::move(schema)) {
  for (attributes::AttributeIndex index = 0; index < declared_->get_size(); ++index) {
    const pb::Attribute& attribute = declared_->get_attribute(index);
    if (attribute.target() != pb::ATTRIBUTE_TARGET_PRODUCT) continue;
    fields_.push_back(static_cast<Field>(kFieldCount + index));
    normalized_names_.push_back(normalize_name(attribute.name()));
  }
}

std::optional<Field> ImportSchema::find_field(std::string_view name) const {
  const auto match = std::ranges::find(fields_, trim_whitespace(name),
                                       std::bind_front(&ImportSchema::get_field_name, this));
  if (match != fields_.end()) return *match;
  if (const std::optional<Field> field = import_file::find_field(name)) return field;
  const std::string normalized = normalize_name(name);
  if (std::ranges::count(normalized_names_, normalized) != 1) return std::nullopt;
  return fields_[std::ranges::find(normalized_names_, normalized) - normalized_names_.begin()];
}

std::uint8_t ImportSchema::get_attribute_index(Field field) const {
  const MutexLock lock(mutex_);
  const attributes::Schema& schema = final_schema_ != nullptr ? *final_schema_ : *declared_;
  const auto index = schema.find_attribute(get_field_name(field));
  KESTREL_CHECK(index.has_value(), "the schema lacks attribute {}", get_field_name(field));
  return *index;
}

Result<attributes::TagIndex> ImportSchema::encode_tag(Field field, std::string_view tag) {
  const std::uint8_t attribute = get_attribute_index(field);
  const MutexLock lock(mutex_);
  if (final_schema_ != nullptr) {
    if (const auto index = final_schema_->find_tag(attribute, tag)) return *index;
    return absl::InvalidArgumentError("the file has changed since it was first read");
  }
  std::string bitmap;
  RETURN_IF_ERROR(encoder_.add_tag(attribute, tag, bitmap));
  return attributes::list_tags(bitmap)[0];
}

pb::AttributeSchema ImportSchema::list_new_tags() const {
  pb::AttributeSchema addition;
  const MutexLock lock(mutex_);
  for (const Field field : fields_) {
    pb::Attribute attribute = get_attribute(field);
    attribute.clear_tags();
    for (const pb::NewTag& tag : encoder_.get_new_tags()) {
      if (kFieldCount + tag.attribute() == field) attribute.add_tags(tag.name());
    }
    if (!attribute.tags().empty()) *addition.add_attributes() = std::move(attribute);
  }
  return addition;
}

void ImportSchema::set_final_schema(attributes::SharedSchema schema) {
  const MutexLock lock(mutex_);
  final_schema_ = std::move(schema);
}

AttributeParser::AttributeParser(ImportSchema& schema, const PathValues& path_values,
                                 AttributeTable& table)
    : schema_(schema), path_values_(path_values), table_(table) {
  for (const Field field : schema.get_fields())
    indexed_fields_.emplace_back(schema.get_attribute_index(field), field);
  std::ranges::sort(indexed_fields_);
}

Result<std::uint64_t> AttributeParser::parse_number(std::uint8_t attribute, Field field,
                                                    std::string_view text,
                                                    AttributeValues& values) {
  const bool is_integer = schema_.get_attribute(field).type() == pb::ATTRIBUTE_TYPE_INTEGER;
  const std::optional<std::int32_t> number =
      is_integer ? parse_attribute_integer(text) : parse_attribute_boolean(text);
  if (!number) {
    return make_error(StatusCode::kInvalidArgument, "{} is not {}", quote_text(text),
                      is_integer ? "an integer from -2147483648 to 2147483647" : "true or false");
  }
  values.push_back({attribute, is_integer ? AttributeKind::kInteger : AttributeKind::kBoolean, 0,
                    static_cast<std::uint32_t>(*number)});
  return values.back().bits;
}

Result<std::uint64_t> AttributeParser::parse_tags(std::uint8_t attribute, Field field,
                                                  std::string_view text, AttributeValues& values) {
  const auto make_syntax_error = [&] {
    return make_error(StatusCode::kInvalidArgument,
                      R"({} is not a JSON array of strings, such as ["red","blue"])",
                      quote_text(text));
  };
  simdjson::dom::array array;
  if (json_parser_.parse(text.data(), text.size()).get(array) != simdjson::SUCCESS)
    return make_syntax_error();
  std::array<std::uint32_t, kTagWordCount> words{};
  std::uint64_t checksum = 0;
  for (const simdjson::dom::element item : array) {
    std::string_view tag;
    if (item.get(tag) != simdjson::SUCCESS) return make_syntax_error();
    auto known = tags_[attribute].find(absl::string_view(tag.data(), tag.size()));
    if (known == tags_[attribute].end()) {
      const Result<attributes::TagIndex> index = schema_.encode_tag(field, tag);
      if (!index.ok()) {
        return make_error(StatusCode::kInvalidArgument, "tag {}: {}", quote_text(tag),
                          get_message(index.status()));
      }
      known = tags_[attribute].emplace(std::string(tag), *index).first;
    }
    std::uint32_t& word = words[known->second / kTagsPerWord];
    const std::uint32_t bit = 1U << known->second % kTagsPerWord;
    if ((std::exchange(word, word | bit) & bit) == 0) checksum += compute_checksum(tag);
  }
  for (std::uint16_t index = 0; const std::uint32_t bits : words) {
    if (bits != 0) values.push_back({attribute, AttributeKind::kTags, index, bits});
    ++index;
  }
  return checksum;
}

Status AttributeParser::parse_values(const RawRow& raw, ImageRow& row) {
  AttributeValues values;
  for (const auto& [index, field] : indexed_fields_) {
    std::string_view text = trim_value(raw.texts[field]);
    if (text.empty()) text = trim_value(path_values_[field]);
    if (text.empty()) continue;
    const pb::Attribute& attribute = schema_.get_attribute(field);
    const std::size_t word_count = values.size();
    const Result<std::uint64_t> checksum = attribute.type() == pb::ATTRIBUTE_TYPE_TAGS
                                               ? parse_tags(index, field, text, values)
                                               : parse_number(index, field, text, values);
    if (!checksum.ok()) {
      return make_error(StatusCode::kInvalidArgument, "{}: {}", attribute.name(),
                        get_message(checksum.status()));
    }
    if (values.size() > word_count) row.position += compute_checksum(attribute.name(), *checksum);
  }
  row.attribute_id = table_.add_values(values);
  return {};
}

}  // namespace kestrel::import_file

#include "tools/export/attribute_columns.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

namespace kestrel::catalog_export {
namespace {

// No backslash precedes a quote, which some CSV readers would take for an escape of their own.
std::string format_tag(std::string_view tag) {
  std::string text = R"("")";
  for (const char character : tag) {
    const auto code = static_cast<unsigned char>(character);
    const bool needs_escape = code < ' ' || character == '"' || character == '\\';
    text += needs_escape ? fmt::format("\\u{:04x}", code) : std::string(1, character);
  }
  return text + R"("")";
}

}  // namespace

AttributeColumns::AttributeColumns(const pb::AttributeSchema& schema) {
  for (int index = 0; index < schema.attributes_size(); ++index) {
    const pb::Attribute& attribute = schema.attributes(index);
    if (attribute.target() != pb::ATTRIBUTE_TARGET_PRODUCT) continue;
    header_ += ',' + attribute.name();
    Column& column = columns_.emplace_back(Column{.attribute = static_cast<std::size_t>(index)});
    std::vector<std::string>& tags = column.sorted_tags;
    tags.assign(attribute.tags().begin(), attribute.tags().end());
    std::ranges::sort(tags);
    for (const std::string& tag : attribute.tags())
      column.tag_ranks.push_back(std::ranges::lower_bound(tags, tag) - tags.begin());
    std::ranges::transform(tags, tags.begin(), format_tag);
  }
}

void AttributeColumns::append_tags(const Column& column, AttributeSpan words, std::string& text) {
  absl::InlinedVector<std::size_t, 16> ranks;
  for (const AttributeWord& word : words) {
    for (std::uint32_t bits = word.bits; bits != 0; bits &= bits - 1)
      ranks.push_back(column.tag_ranks.at(word.word_index * kTagsPerWord + std::countr_zero(bits)));
  }
  std::ranges::sort(ranks);
  text += "\"[";
  for (const std::size_t rank : ranks) text.append(column.sorted_tags[rank]) += ',';
  text.back() = ']';
  text += '"';
}

void AttributeColumns::append_cells(AttributeSpan values, std::string& text) const {
  for (const Column& column : columns_) {
    text += ',';
    const AttributeSpan words = find_attribute_words(values, column.attribute);
    if (words.empty()) continue;
    if (words[0].kind == AttributeKind::kTags) {
      append_tags(column, words, text);
    } else if (words[0].kind == AttributeKind::kBoolean) {
      text += words[0].bits != 0 ? "true" : "false";
    } else {
      text += std::to_string(static_cast<std::int32_t>(words[0].bits));
    }
  }
}

}  // namespace kestrel::catalog_export

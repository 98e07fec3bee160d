#include "cluster/attributes/values.h"

#include <algorithm>
#include <bit>

namespace kestrel::attributes {
namespace {

unsigned get_byte(std::string_view bitmap, std::size_t index) {
  return index < bitmap.size() ? static_cast<unsigned char>(bitmap[index]) : 0;
}

bool has_type_of(const pb::AttributeValue& value, const pb::Attribute& attribute) {
  if (value.has_integer()) return attribute.type() == pb::ATTRIBUTE_TYPE_INTEGER;
  if (value.has_boolean()) return attribute.type() == pb::ATTRIBUTE_TYPE_BOOLEAN;
  const std::string& bitmap = value.tags();
  if (bitmap.empty() || bitmap.back() == 0) return false;
  const std::size_t last_byte = bitmap.size() - 1;
  return std::cmp_less_equal(8 * last_byte + std::bit_width(get_byte(bitmap, last_byte)),
                             attribute.tags_size());
}

Status check_list(const Schema& schema, const ValueList& values, pb::AttributeTarget target,
                  bool may_unset) {
  AttributeIndex min_index = 0;
  for (const pb::AttributeValue& value : values) {
    const AttributeIndex index = value.attribute();
    if (index < min_index || index >= schema.get_size() ||
        schema.get_attribute(index).target() != target ||
        !(is_set(value) ? has_type_of(value, schema.get_attribute(index)) : may_unset)) {
      return make_error(StatusCode::kInvalidArgument,
                        "a value does not fit the schema: attribute={} attribute_count={}", index,
                        schema.get_size());
    }
    min_index = index + 1;
  }
  return {};
}

bool satisfies_tag_condition(std::string_view bitmap, const pb::TagCondition& condition) {
  bool has_any = condition.any().empty();
  const std::size_t byte_count = std::max(bitmap.size(), condition.all().size());
  for (std::size_t index = 0; index < byte_count; ++index) {
    const unsigned bits = get_byte(bitmap, index);
    if ((get_byte(condition.all(), index) & ~bits) != 0) return false;
    if ((get_byte(condition.none(), index) & bits) != 0) return false;
    has_any |= (get_byte(condition.any(), index) & bits) != 0;
  }
  return has_any;
}

}  // namespace

void insert_tag(TagIndex index, std::string& bitmap) {
  if (bitmap.size() <= index / 8) bitmap.resize(index / 8 + 1);
  bitmap[index / 8] = static_cast<char>(get_byte(bitmap, index / 8) | 1U << index % 8);
}

std::vector<TagIndex> list_tags(std::string_view bitmap) {
  std::vector<TagIndex> indexes;
  for (std::size_t offset = 0; offset < bitmap.size(); ++offset) {
    for (unsigned bits = get_byte(bitmap, offset); bits != 0; bits &= bits - 1)
      indexes.push_back(8 * offset + std::countr_zero(bits));
  }
  return indexes;
}

std::vector<std::string_view> decode_tags(const pb::Attribute& attribute, std::string_view bitmap) {
  std::vector<std::string_view> tags;
  for (const TagIndex index : list_tags(bitmap))
    tags.emplace_back(attribute.tags().at(static_cast<int>(index)));
  std::ranges::sort(tags);
  return tags;
}

Status TagEncoder::add_tag(AttributeIndex attribute, std::string_view tag, std::string& bitmap) {
  if (const std::optional<TagIndex> index = schema_->find_tag(attribute, tag)) {
    insert_tag(*index, bitmap);
    return {};
  }
  auto& indexes = new_indexes_[attribute];
  auto found = indexes.find(absl::string_view(tag.data(), tag.size()));
  if (found == indexes.end()) {
    RETURN_IF_ERROR(check_tag(tag));
    const std::size_t index = schema_->get_attribute(attribute).tags_size() + indexes.size();
    if (index >= kMaxTagCount) {
      return make_error(StatusCode::kInvalidArgument,
                        "an attribute has at most {} distinct tags over its lifetime",
                        kMaxTagCount);
    }
    found = indexes.emplace(std::string(tag), index).first;
    pb::NewTag& new_tag = *new_tags_.Add();
    new_tag.set_attribute(attribute);
    new_tag.set_index(index);
    new_tag.set_name(found->first);
  }
  insert_tag(found->second, bitmap);
  return {};
}

void remove_unused_tags(pb::AttributeChanges& changes,
                        google::protobuf::RepeatedPtrField<pb::NewTag>& new_tags) {
  absl::flat_hash_map<std::pair<AttributeIndex, TagIndex>, pb::NewTag> tags;
  absl::flat_hash_map<AttributeIndex, TagIndex> next_indexes;
  for (pb::NewTag& tag : new_tags) {
    next_indexes.try_emplace(tag.attribute(), tag.index());
    pb::NewTag& entry = tags[{tag.attribute(), tag.index()}];
    entry = std::move(tag);
    entry.set_index(kMaxTagCount);  // Until its first use.
  }
  new_tags.Clear();
  const auto renumber_tag = [&](AttributeIndex attribute, TagIndex index) {
    const auto entry = tags.find(std::pair(attribute, index));
    if (entry == tags.end()) return index;
    pb::NewTag& tag = entry->second;
    if (tag.index() == kMaxTagCount) {
      tag.set_index(next_indexes[attribute]++);
      *new_tags.Add() = tag;
    }
    return tag.index();
  };
  for (pb::AttributeChange& change : *changes.mutable_changes()) {
    for (pb::AttributeValue& value : *change.mutable_values()) {
      std::string bitmap;
      for (const TagIndex index : list_tags(value.tags()))
        insert_tag(renumber_tag(value.attribute(), index), bitmap);
      if (value.has_tags()) value.set_tags(std::move(bitmap));
    }
  }
}

void translate_changes(const Schema& source, const Schema& target, pb::AttributeChanges& changes) {
  for (pb::AttributeChange& change : *changes.mutable_changes()) {
    for (pb::AttributeValue& value : *change.mutable_values()) {
      const pb::Attribute& attribute = source.get_attribute(value.attribute());
      const std::optional<AttributeIndex> index = target.find_attribute(attribute.name());
      KESTREL_CHECK(index.has_value(), "the schema lacks attribute {}", attribute.name());
      std::string bitmap;
      for (const std::string_view tag : decode_tags(attribute, value.tags())) {
        const std::optional<TagIndex> tag_index = target.find_tag(*index, tag);
        KESTREL_CHECK(tag_index.has_value(), "attribute {} lacks a tag", attribute.name());
        insert_tag(*tag_index, bitmap);
      }
      value.set_attribute(*index);
      if (value.has_tags()) value.set_tags(std::move(bitmap));
    }
    sort_values(*change.mutable_values());
  }
}

const pb::AttributeValue* find_value(const ValueList& values, AttributeIndex attribute) {
  const auto found = std::ranges::find(values, attribute, &pb::AttributeValue::attribute);
  return found == values.end() ? nullptr : &*found;
}

void sort_values(ValueList& values) {
  std::sort(values.pointer_begin(), values.pointer_end(), [](const auto* left, const auto* right) {
    return left->attribute() < right->attribute();
  });
}

void apply_changes(const ValueList& changes, ValueList& values) {
  ValueList result;
  auto old_value = values.begin();
  for (const pb::AttributeValue& change : changes) {
    for (; old_value != values.end() && old_value->attribute() <= change.attribute(); ++old_value) {
      if (old_value->attribute() != change.attribute()) result.Add(std::move(*old_value));
    }
    if (is_set(change)) *result.Add() = change;
  }
  for (; old_value != values.end(); ++old_value) result.Add(std::move(*old_value));
  values = std::move(result);
}

Status check_values(const Schema& schema, const pb::Write& write) {
  const pb::ImageUpload& upload = write.upload_images();
  if (!upload.attributes().empty() && upload.attributes_size() != upload.image_ids_size()) {
    return make_error(StatusCode::kInvalidArgument, "{} lists of attributes for image_count={}",
                      upload.attributes_size(), upload.image_ids_size());
  }
  for (const pb::AttributeValues& list : upload.attributes())
    RETURN_IF_ERROR(check_list(schema, list.values(), pb::ATTRIBUTE_TARGET_PRODUCT, false));
  for (const pb::AttributeChange& change : write.change_product_attributes().changes())
    RETURN_IF_ERROR(check_list(schema, change.values(), pb::ATTRIBUTE_TARGET_PRODUCT, true));
  for (const pb::AttributeChange& change : write.change_merchant_attributes().changes())
    RETURN_IF_ERROR(check_list(schema, change.values(), pb::ATTRIBUTE_TARGET_MERCHANT, true));
  return {};
}

bool satisfies_condition(const pb::AttributeValue* value, const pb::AttributeCondition& condition) {
  if (condition.has_tags()) {
    return satisfies_tag_condition(value == nullptr ? std::string_view() : value->tags(),
                                   condition.tags());
  }
  if (value == nullptr || !is_set(*value)) return false;
  const std::int32_t number = get_number(*value);
  const pb::RangeCondition& range = condition.range();
  return number >= range.min() && number <= range.max() &&
         (range.values().empty() || std::ranges::binary_search(range.values(), number));
}

bool satisfies_filter(const ValueList& values, const pb::AttributeFilter& filter) {
  return std::ranges::all_of(filter.conditions(), [&](const pb::AttributeCondition& condition) {
    return satisfies_condition(find_value(values, condition.attribute()), condition);
  });
}

}  // namespace kestrel::attributes

// Attribute values and the writes that carry them.
#pragma once

#include <fmt/ranges.h>

#include "cluster/attributes/values.h"

namespace kestrel::attributes {

inline pb::AttributeValue make_unset_value(AttributeIndex attribute) {
  pb::AttributeValue value;
  value.set_attribute(attribute);
  return value;
}

inline pb::AttributeValue make_integer_value(AttributeIndex attribute, std::int32_t number) {
  pb::AttributeValue value = make_unset_value(attribute);
  value.set_integer(number);
  return value;
}

inline pb::AttributeValue make_tag_value(AttributeIndex attribute,
                                         const std::vector<TagIndex>& tags) {
  pb::AttributeValue value = make_unset_value(attribute);
  for (const TagIndex tag : tags) insert_tag(tag, *value.mutable_tags());
  return value;
}

inline pb::AttributeChange make_attribute_change(std::uint64_t id,
                                                 const std::vector<pb::AttributeValue>& values,
                                                 std::optional<std::uint64_t> version = {}) {
  pb::AttributeChange change;
  change.set_id(id);
  change.mutable_values()->Add(values.begin(), values.end());
  if (version) change.set_version(*version);
  return change;
}

inline pb::Write make_attribute_write(pb::AttributeTarget target,
                                      const std::vector<pb::AttributeChange>& changes) {
  pb::Write write;
  (target == pb::ATTRIBUTE_TARGET_PRODUCT ? write.mutable_change_product_attributes()
                                          : write.mutable_change_merchant_attributes())
      ->mutable_changes()
      ->Add(changes.begin(), changes.end());
  return write;
}

inline pb::Write make_declaration(const std::string& name, pb::AttributeType type,
                                  pb::AttributeTarget target = pb::ATTRIBUTE_TARGET_PRODUCT) {
  pb::Write write;
  pb::Attribute& attribute = *write.mutable_declare_attributes()->add_attributes();
  attribute.set_name(name);
  attribute.set_type(type);
  attribute.set_target(target);
  return write;
}

// Returns a text such as "0=5 1=unset 2=[0, 9]".
inline std::string format_values(const ValueList& values) {
  std::string text;
  for (const pb::AttributeValue& value : values) {
    text += fmt::format("{}{}=", text.empty() ? "" : " ", value.attribute());
    text += value.has_tags() ? fmt::format("{}", list_tags(value.tags()))
            : is_set(value)  ? std::to_string(get_number(value))
                             : "unset";
  }
  return text;
}

}  // namespace kestrel::attributes

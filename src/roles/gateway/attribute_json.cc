#include "roles/gateway/attribute_json.h"

#include <algorithm>

namespace kestrel::gateway {
namespace {

using attributes::AttributeIndex;
using attributes::ValueList;
using http::JsonValue;
using http::kOptional;
using http::kRequired;

constexpr std::size_t kMaxListedValueCount = 1000;
constexpr std::string_view kMerchantPrefix = "merchant.";
// Element i is the name of pb::AttributeType i + 1, and of pb::AttributeTarget i.
constexpr std::string_view kTypeNames[] = {"integer", "boolean", "tags"};
constexpr std::string_view kTargetNames[] = {"product", "merchant"};

void report_value(const JsonValue& value, std::string_view expectation) {
  value.report_error(fmt::format("expected {}, got {}", expectation, value.format_excerpt()));
}

std::int32_t read_attribute_integer(const JsonValue& value) {
  const std::optional<std::int32_t> number = value.find_int32();
  if (!number) report_value(value, fmt::format("an integer from {} to {}", INT32_MIN, INT32_MAX));
  return number.value_or(0);
}

bool read_attribute_boolean(const JsonValue& value) {
  if (!value.is_bool()) report_value(value, "true or false");
  return value.read_bool();
}

// Reports the error that add_tag returns.
void read_tag_list(const JsonValue& list, absl::FunctionRef<Status(std::string_view)> add_tag) {
  if (!list.is_array()) return report_value(list, "an array of strings");
  list.read_array(0, kMaxListedValueCount, [&](const JsonValue& item) {
    if (!item.is_string()) return report_value(item, "a string");
    if (const Status status = add_tag(item.read_string()); !status.ok())
      item.report_error(fmt::format("{}: {}", item.format_excerpt(), get_message(status)));
  });
}

// Returns false if the condition imposes nothing.
bool read_range_condition(const JsonValue& object, pb::AttributeType type,
                          pb::RangeCondition& range, bool& matches_nothing) {
  std::int64_t min = INT32_MIN;
  std::int64_t max = INT32_MAX;
  bool has_operator = false;
  const auto narrow_range = [&](std::int64_t lower, std::int64_t upper) {
    min = std::max(min, lower);
    max = std::min(max, upper);
    has_operator = true;
  };
  const auto read_number = [&](const JsonValue& value) -> std::int64_t {
    if (type == pb::ATTRIBUTE_TYPE_INTEGER) return read_attribute_integer(value);
    return read_attribute_boolean(value) ? 1 : 0;
  };
  const auto read_equality = [&](const JsonValue& value) {
    const std::int64_t number = read_number(value);
    narrow_range(number, number);
  };
  const auto read_list = [&](const JsonValue& list) {
    auto& values = *range.mutable_values();
    if (!list.is_array()) return report_value(list, "an array of integers");
    list.read_array(0, kMaxListedValueCount,
                    [&](const JsonValue& item) { values.Add(read_attribute_integer(item)); });
    std::sort(values.begin(), values.end());
    values.erase(std::unique(values.begin(), values.end()), values.end());
    values.empty() ? narrow_range(1, 0) : narrow_range(values[0], *values.rbegin());
  };
  if (type == pb::ATTRIBUTE_TYPE_BOOLEAN) {
    if (!object.is_object()) report_value(object, "an object with eq");
    object.read_object({{"eq", kOptional, read_equality}});
  } else {
    if (!object.is_object()) report_value(object, "an object with eq, gt, gte, lt, lte or in");
    object.read_object({
        {"eq", kOptional, read_equality},
        {"gt", kOptional, [&](auto& value) { narrow_range(read_number(value) + 1, max); }},
        {"gte", kOptional, [&](auto& value) { narrow_range(read_number(value), max); }},
        {"lt", kOptional, [&](auto& value) { narrow_range(min, read_number(value) - 1); }},
        {"lte", kOptional, [&](auto& value) { narrow_range(min, read_number(value)); }},
        {"in", kOptional, read_list},
    });
  }
  matches_nothing |= min > max;
  range.set_min(static_cast<std::int32_t>(min));
  range.set_max(static_cast<std::int32_t>(max));
  return has_operator;
}

}  // namespace

std::optional<AttributeIndex> AttributeReader::find_attribute(const JsonValue& location,
                                                              std::string_view name,
                                                              pb::AttributeTarget target) {
  const std::optional<AttributeIndex> index = schema_->find_attribute(name);
  if (index && schema_->get_attribute(*index).target() == target) return index;
  if (!index) {
    has_undeclared_name_ |= !location.has_error();
    location.report_error(fmt::format("attribute {:.64} is not declared (value: {})", name,
                                      location.format_excerpt()));
  } else if (target == pb::ATTRIBUTE_TARGET_MERCHANT) {
    location.report_error(fmt::format("attribute {} belongs to products", name));
  } else {
    location.report_error(fmt::format(
        "attribute {0} belongs to merchants, and a filter names it merchant.{0}", name));
  }
  return std::nullopt;
}

void AttributeReader::read_members(const JsonValue& object, pb::AttributeTarget target,
                                   ValueList& values) {
  object.read_members([&](std::string_view name, const JsonValue& member) {
    const std::optional<AttributeIndex> index = find_attribute(member, name, target);
    if (!index) return;
    if (attributes::find_value(values, *index) != nullptr)
      return member.report_error("duplicate field");
    pb::AttributeValue& value = *values.Add();
    value.set_attribute(*index);
    const pb::AttributeType type = schema_->get_attribute(*index).type();
    if (type == pb::ATTRIBUTE_TYPE_INTEGER)
      return value.set_integer(read_attribute_integer(member));
    if (type == pb::ATTRIBUTE_TYPE_BOOLEAN)
      return value.set_boolean(read_attribute_boolean(member));
    read_tag_list(member, [&](std::string_view tag) {
      return tags_.add_tag(*index, tag, *value.mutable_tags());
    });
  });
}

void AttributeReader::read_values(const JsonValue& object, pb::AttributeTarget target,
                                  ValueList& values) {
  read_members(object, target, values);
  values.erase(std::remove_if(values.begin(), values.end(), std::not_fn(attributes::is_set)),
               values.end());
  attributes::sort_values(values);
}

void AttributeReader::read_change(const JsonValue& object, pb::AttributeTarget target,
                                  pb::AttributeChange& change) {
  ValueList& values = *change.mutable_values();
  std::vector<AttributeIndex> unset_indexes;
  const auto read_unset_name = [&](const JsonValue& item) {
    if (!item.is_string()) return report_value(item, "the name of an attribute");
    if (const auto index = find_attribute(item, item.read_string(), target))
      unset_indexes.push_back(*index);
  };
  object.read_object({
      {target == pb::ATTRIBUTE_TARGET_PRODUCT ? "product_id" : "merchant_id", kRequired,
       [&](auto& value) { change.set_id(value.read_id()); }},
      {"set", kOptional, [&](auto& value) { read_members(value, target, values); }},
      {"unset", kOptional,
       [&](auto& value) { value.read_array(0, kMaxListedValueCount, read_unset_name); }},
      {"version", kOptional, [&](auto& value) { change.set_version(value.read_uint64()); }},
  });
  std::ranges::sort(unset_indexes);
  unset_indexes.erase(std::unique(unset_indexes.begin(), unset_indexes.end()), unset_indexes.end());
  for (const AttributeIndex index : unset_indexes) {
    if (attributes::find_value(values, index) != nullptr) {
      object.report_error(
          fmt::format("set and unset both contain {}", schema_->get_attribute(index).name()));
    }
    values.Add()->set_attribute(index);
  }
  attributes::sort_values(values);
}

bool AttributeReader::read_tag_condition(const JsonValue& object, pb::AttributeCondition& condition,
                                         ParsedFilter& filter) const {
  // Returns whether the schema has every tag.
  const auto read_bitmap = [&](const JsonValue& list, std::string& bitmap) {
    const std::size_t unknown_count = filter.unknown_tags.size();
    read_tag_list(list, [&](std::string_view tag) {
      if (const auto index = schema_->find_tag(condition.attribute(), tag)) {
        attributes::insert_tag(*index, bitmap);
      } else {
        filter.unknown_tags.emplace_back(condition.attribute(), tag);
      }
      return attributes::check_tag(tag);
    });
    return filter.unknown_tags.size() == unknown_count;
  };
  pb::TagCondition& tags = *condition.mutable_tags();
  if (!object.is_object()) report_value(object, "an object with any, all or none");
  object.read_object({
      {"any", kOptional,
       [&](auto& list) {
         read_bitmap(list, *tags.mutable_any());
         filter.matches_nothing |= tags.any().empty();
       }},
      {"all", kOptional,
       [&](auto& list) { filter.matches_nothing |= !read_bitmap(list, *tags.mutable_all()); }},
      {"none", kOptional, [&](auto& list) { read_bitmap(list, *tags.mutable_none()); }},
  });
  return !tags.any().empty() || !tags.all().empty() || !tags.none().empty();
}

void AttributeReader::read_filter(const JsonValue& object, ParsedFilter& filter) {
  std::array<std::optional<pb::AttributeCondition>, attributes::kMaxAttributeCount> conditions;
  object.read_members([&](std::string_view name, const JsonValue& member) {
    const bool names_merchant = name.starts_with(kMerchantPrefix);
    const std::optional<AttributeIndex> index = find_attribute(
        member, name.substr(names_merchant ? kMerchantPrefix.size() : 0),
        names_merchant ? pb::ATTRIBUTE_TARGET_MERCHANT : pb::ATTRIBUTE_TARGET_PRODUCT);
    if (!index) return;
    if (conditions[*index]) return member.report_error("duplicate field");
    pb::AttributeCondition& condition = conditions[*index].emplace();
    condition.set_attribute(*index);
    const pb::AttributeType type = schema_->get_attribute(*index).type();
    const bool is_restrictive = type == pb::ATTRIBUTE_TYPE_TAGS
                                    ? read_tag_condition(member, condition, filter)
                                    : read_range_condition(member, type, *condition.mutable_range(),
                                                           filter.matches_nothing);
    if (!is_restrictive) condition.clear_kind();
  });
  for (std::optional<pb::AttributeCondition>& condition : conditions) {
    if (!condition || condition->kind_case() == pb::AttributeCondition::KIND_NOT_SET) continue;
    const bool names_merchant =
        schema_->get_attribute(condition->attribute()).target() == pb::ATTRIBUTE_TARGET_MERCHANT;
    *(names_merchant ? filter.merchant_filter : filter.product_filter).add_conditions() =
        *std::move(condition);
  }
}

void read_declaration(const JsonValue& object, pb::Attribute& declaration, bool may_have_tags) {
  google::protobuf::RepeatedPtrField<std::string> tags;
  const auto read_tags = [&](const JsonValue& list) {
    if (!may_have_tags) return list.report_error("unknown field");
    read_tag_list(list, [&](std::string_view tag) {
      tags.Add(std::string(tag));
      return attributes::check_tag(tag);
    });
  };
  object.read_object({
      {"tags", kOptional, read_tags},
      {"name", kRequired,
       [&](auto& value) { declaration.set_name(std::string(value.read_string())); }},
      {"type", kRequired,
       [&](auto& value) {
         declaration.set_type(static_cast<pb::AttributeType>(value.read_choice(kTypeNames) + 1));
       }},
      {"target", kOptional,
       [&](auto& value) {
         declaration.set_target(static_cast<pb::AttributeTarget>(value.read_choice(kTargetNames)));
       }},
  });
  if (const Status status = attributes::check_declaration(declaration); !status.ok())
    object.report_error(get_message(status));
  *declaration.mutable_tags() = std::move(tags);
}

void write_declaration_fields(const pb::Attribute& attribute, http::JsonWriter& writer) {
  writer.add_key("name").add_string(attribute.name());
  writer.add_key("type").add_string(attributes::get_type_name(attribute.type()));
  writer.add_key("target").add_string(attributes::get_target_name(attribute.target()));
}

void write_attribute_values(const attributes::Schema& schema, const ValueList& values,
                            http::JsonWriter& writer) {
  writer.begin_object();
  for (const pb::AttributeValue& value : values) {
    if (!attributes::is_set(value)) continue;
    const pb::Attribute& attribute = schema.get_attribute(value.attribute());
    writer.add_key(attribute.name());
    if (value.has_integer()) {
      writer.add_number(value.integer());
    } else if (value.has_boolean()) {
      writer.add_bool(value.boolean());
    } else {
      writer.begin_array();
      for (const std::string_view tag : attributes::decode_tags(attribute, value.tags()))
        writer.add_string(tag);
      writer.end_array();
    }
  }
  writer.end_object();
}

void write_image_attributes(const attributes::Schema& schema, const pb::AttributeValues* values,
                            http::JsonWriter& writer) {
  if (std::ranges::count(schema.get_message().attributes(), pb::ATTRIBUTE_TARGET_PRODUCT,
                         &pb::Attribute::target) == 0) {
    return;
  }
  const pb::AttributeValues& list =
      values != nullptr ? *values : pb::AttributeValues::default_instance();
  write_attribute_values(schema, list.values(), writer.add_key("attributes"));
}

}  // namespace kestrel::gateway

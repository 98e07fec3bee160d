// The JSON form of attributes: declarations, values, changes and filters.
#pragma once

#include "cluster/attributes/values.h"
#include "io/http/json_reader.h"
#include "io/http/json_writer.h"

namespace kestrel::gateway {

// The attribute and name of each tag that a filter names, and that its schema lacks.
using UnknownTags = std::vector<std::pair<attributes::AttributeIndex, std::string>>;

struct ParsedFilter {
  pb::AttributeFilter product_filter;
  pb::AttributeFilter merchant_filter;
  bool matches_nothing = false;
  // The filter holds only at positions at which no write has used these tags.
  UnknownTags unknown_tags;
};

// Encodes the attributes of one request or file with one schema. Errors go to the JsonValue, and
// name the attribute and the value. Not thread-safe.
class AttributeReader {
 public:
  explicit AttributeReader(attributes::SharedSchema schema = std::make_shared<attributes::Schema>())
      : schema_(schema), tags_(std::move(schema)) {}

  // Reads an object of values. Omits an empty set of tags.
  void read_values(const http::JsonValue& object, pb::AttributeTarget target,
                   attributes::ValueList& values);
  // Reads an object with the target's ID, and optionally `set`, `unset` and `version`.
  void read_change(const http::JsonValue& object, pb::AttributeTarget target,
                   pb::AttributeChange& change);
  void read_filter(const http::JsonValue& object, ParsedFilter& filter);

  const attributes::Schema& get_schema() const { return *schema_; }
  // Whether an error was a name that a later schema may declare.
  bool has_undeclared_name() const { return has_undeclared_name_; }
  // The value of pb::Write.new_tags.
  const auto& get_new_tags() const { return tags_.get_new_tags(); }

 private:
  // Reports an error to `location` and returns nothing unless `name` is declared for `target`.
  std::optional<attributes::AttributeIndex> find_attribute(const http::JsonValue& location,
                                                           std::string_view name,
                                                           pb::AttributeTarget target);
  // Adds an empty set of tags as an unset value.
  void read_members(const http::JsonValue& object, pb::AttributeTarget target,
                    attributes::ValueList& values);
  // Returns false if the condition imposes nothing.
  bool read_tag_condition(const http::JsonValue& object, pb::AttributeCondition& condition,
                          ParsedFilter& filter) const;

  attributes::SharedSchema schema_;
  attributes::TagEncoder tags_;
  bool has_undeclared_name_ = false;
};

void read_declaration(const http::JsonValue& object, pb::Attribute& declaration,
                      bool may_have_tags = false);
// Writes `name`, `type` and `target` into an open object.
void write_declaration_fields(const pb::Attribute& attribute, http::JsonWriter& writer);
// Writes an object of the values that are set. `schema` must describe them.
void write_attribute_values(const attributes::Schema& schema, const attributes::ValueList& values,
                            http::JsonWriter& writer);
// Writes the field "attributes" of an image, if `schema` declares any for products.
void write_image_attributes(const attributes::Schema& schema, const pb::AttributeValues* values,
                            http::JsonWriter& writer);

}  // namespace kestrel::gateway

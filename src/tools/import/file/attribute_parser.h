// Reads the product attributes of rows from their text.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <simdjson.h>

#include "base/mutex.h"
#include "base/row_batch.h"
#include "cluster/attributes/values.h"
#include "tools/import/file/row_parser.h"

namespace kestrel::import_file {

// The attributes of an import, and the numbers of their tags. Thread-safe.
class ImportSchema {
 public:
  explicit ImportSchema(attributes::SharedSchema schema);

  // Extends import_file::find_field to product attributes. An attribute's exact name takes
  // precedence, and another spelling names nothing if it fits several attributes.
  std::optional<Field> find_field(std::string_view name) const;
  // Requires field >= kFieldCount.
  const pb::Attribute& get_attribute(Field field) const {
    return declared_->get_attribute(field - kFieldCount);
  }
  std::string_view get_field_name(Field field) const {
    return field < kFieldCount ? kFieldNames[field] : get_attribute(field).name();
  }
  std::span<const Field> get_fields() const { return fields_; }

  // Returns the index that the values of `field` have now.
  std::uint8_t get_attribute_index(Field field) const;
  // Until set_final_schema, a new tag gets a number that only this process knows.
  Result<attributes::TagIndex> encode_tag(Field field, std::string_view tag);
  // Returns the declarations of the attributes with such tags, and those tags.
  pb::AttributeSchema list_new_tags() const;
  // `schema` must have the attributes of the first one, and every tag of the later rows.
  void set_final_schema(attributes::SharedSchema schema);

 private:
  const attributes::SharedSchema declared_;
  std::vector<Field> fields_;
  std::vector<std::string> normalized_names_;  // Of fields_.
  mutable Mutex mutex_;
  attributes::TagEncoder encoder_ ABSL_GUARDED_BY(mutex_);
  attributes::SharedSchema final_schema_ ABSL_GUARDED_BY(mutex_);
};

// Parses the rows of one block. Borrows its arguments. Not thread-safe.
class AttributeParser {
 public:
  AttributeParser(ImportSchema& schema, const PathValues& path_values, AttributeTable& table);

  // Sets row.attribute_id and row.position as bulk_import::RowBlock specifies. An error names the
  // attribute and its value.
  Status parse_values(const RawRow& raw, ImageRow& row);

 private:
  // Both append the value's words, and return its checksum.
  Result<std::uint64_t> parse_number(std::uint8_t attribute, Field field, std::string_view text,
                                     AttributeValues& values);
  Result<std::uint64_t> parse_tags(std::uint8_t attribute, Field field, std::string_view text,
                                   AttributeValues& values);

  ImportSchema& schema_;
  const PathValues& path_values_;
  AttributeTable& table_;
  simdjson::dom::parser json_parser_;
  std::vector<std::pair<std::uint8_t, Field>> indexed_fields_;  // By ascending attribute index.
  std::array<absl::flat_hash_map<std::string, attributes::TagIndex>, kAttributeSlotCount> tags_;
};

}  // namespace kestrel::import_file

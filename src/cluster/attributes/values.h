// Attribute values in their encoded form, and conditions on them.
#pragma once

#include <span>

#include "cluster/attributes/schema.h"

namespace kestrel::attributes {

// By strictly ascending attribute.
using ValueList = google::protobuf::RepeatedPtrField<pb::AttributeValue>;

inline bool is_set(const pb::AttributeValue& value) {
  return value.kind_case() != pb::AttributeValue::KIND_NOT_SET;
}
// The value of an integer, or 0 or 1 for a boolean.
inline std::int32_t get_number(const pb::AttributeValue& value) {
  return value.boolean() ? 1 : value.integer();
}

// `bitmap` is a set of tags as in pb::AttributeValue.
void insert_tag(TagIndex index, std::string& bitmap);
std::vector<TagIndex> list_tags(std::string_view bitmap);
// Returns the names in ascending byte order. `attribute` must have every tag of `bitmap`.
std::vector<std::string_view> decode_tags(const pb::Attribute& attribute, std::string_view bitmap);

// Turns names of tags into bitmaps for one write or import. Not thread-safe.
class TagEncoder {
 public:
  explicit TagEncoder(SharedSchema schema) : schema_(std::move(schema)) {}

  // Inserts the tag into `bitmap`, with the next free index if the attribute lacks it. Returns
  // kInvalidArgument for an invalid tag, and for one beyond kMaxTagCount.
  Status add_tag(AttributeIndex attribute, std::string_view tag, std::string& bitmap);
  // The value of pb::Write.new_tags.
  const google::protobuf::RepeatedPtrField<pb::NewTag>& get_new_tags() const { return new_tags_; }

 private:
  SharedSchema schema_;
  google::protobuf::RepeatedPtrField<pb::NewTag> new_tags_;
  absl::flat_hash_map<AttributeIndex, absl::flat_hash_map<std::string, TagIndex>> new_indexes_;
};

// Removes the `new_tags` of a TagEncoder that `changes` lack, and numbers the others without gaps.
void remove_unused_tags(pb::AttributeChanges& changes,
                        google::protobuf::RepeatedPtrField<pb::NewTag>& new_tags);

// Encodes the values again. `target` must have every attribute and tag of `source`, by name.
void translate_changes(const Schema& source, const Schema& target, pb::AttributeChanges& changes);

// Returns null if the attribute is not in `values`.
const pb::AttributeValue* find_value(const ValueList& values, AttributeIndex attribute);
void sort_values(ValueList& values);
// Sets and unsets what `changes` names.
void apply_changes(const ValueList& changes, ValueList& values);

// Returns kInvalidArgument unless the values of `write` are ordered and fit `schema`, which must
// have the write's new tags.
Status check_values(const Schema& schema, const pb::Write& write);

// `value` may be null for an unset attribute.
bool satisfies_condition(const pb::AttributeValue* value, const pb::AttributeCondition& condition);
bool satisfies_filter(const ValueList& values, const pb::AttributeFilter& filter);

}  // namespace kestrel::attributes

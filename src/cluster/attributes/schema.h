// The declared attributes and their tags. See cluster/proto/attributes.proto.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "cluster/proto/record.pb.h"

namespace kestrel::attributes {

using AttributeIndex = std::uint32_t;
using TagIndex = std::uint32_t;

inline constexpr std::size_t kMaxAttributeCount = 32;  // Of both targets together.
inline constexpr std::size_t kMaxTagCount = 256;       // Of one attribute.
inline constexpr std::size_t kMaxTagBytes = 32;

// Both return the name that the API uses.
std::string_view get_type_name(pb::AttributeType type);
std::string_view get_target_name(pb::AttributeTarget target);

// Returns kInvalidArgument for an invalid or reserved name, an unknown type or target, or tags.
Status check_declaration(const pb::Attribute& declaration);
// Returns kInvalidArgument unless `tag` is 1 to kMaxTagBytes bytes of UTF-8.
Status check_tag(std::string_view tag);

// Immutable, so any thread reads it without locks.
class Schema {
 public:
  Schema() = default;
  explicit Schema(pb::AttributeSchema message);

  const pb::AttributeSchema& get_message() const { return message_; }
  std::size_t get_size() const { return message_.attributes_size(); }
  // Requires index < get_size().
  const pb::Attribute& get_attribute(AttributeIndex index) const {
    return message_.attributes().at(static_cast<int>(index));
  }
  std::optional<AttributeIndex> find_attribute(std::string_view name) const;
  // Bit i is set if attribute i is one of products.
  std::uint32_t get_product_attribute_mask() const;
  std::optional<TagIndex> find_tag(AttributeIndex index, std::string_view tag) const;

 private:
  pb::AttributeSchema message_;
  std::vector<absl::flat_hash_map<std::string, TagIndex>> tag_indexes_;  // One per attribute.
};

using SharedSchema = std::shared_ptr<const Schema>;

// Returns the schema after the declarations and then the new tags of `write`, which is `schema`
// itself if it has them all. Errors:
//   kInvalidArgument     A malformed declaration or tag.
//   kFailedPrecondition  A name has another declaration, or there are too many attributes.
//   kAborted             A tag's index is taken. The sender must encode with a later schema.
Result<SharedSchema> extend_schema(const SharedSchema& schema, const pb::Write& write);

}  // namespace kestrel::attributes

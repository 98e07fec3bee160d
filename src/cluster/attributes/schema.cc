#include "cluster/attributes/schema.h"

#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <array>

namespace kestrel::attributes {
namespace {

constexpr std::size_t kMaxNameLength = 32;
// The fields of import files, in which an attribute is a field too.
constexpr std::array<std::string_view, 6> kReservedNames = {
    "image_id", "product_id", "merchant_id", "category_id", "uploaded_at", "vector"};

bool is_valid_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameLength && name[0] >= 'a' && name[0] <= 'z' &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string_view::npos;
}

// Both return whether `message` has changed.
Result<bool> add_declaration(const pb::Attribute& declaration, pb::AttributeSchema& message) {
  RETURN_IF_ERROR(check_declaration(declaration));
  const auto known =
      std::ranges::find(message.attributes(), declaration.name(), &pb::Attribute::name);
  if (known != message.attributes().end()) {
    if (known->type() == declaration.type() && known->target() == declaration.target())
      return false;
    return make_error(StatusCode::kFailedPrecondition,
                      "attribute {} is already declared with type={} and target={}", known->name(),
                      get_type_name(known->type()), get_target_name(known->target()));
  }
  if (std::cmp_greater_equal(message.attributes_size(), kMaxAttributeCount)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot declare {}: the cluster has the maximum of {} attributes",
                      declaration.name(), kMaxAttributeCount);
  }
  *message.add_attributes() = declaration;
  return true;
}

Result<bool> add_tag(const pb::NewTag& tag, pb::AttributeSchema& message) {
  RETURN_IF_ERROR(check_tag(tag.name()));
  const int index = static_cast<int>(tag.attribute());
  if (std::cmp_greater_equal(tag.attribute(), message.attributes_size()) ||
      message.attributes(index).type() != pb::ATTRIBUTE_TYPE_TAGS || tag.index() >= kMaxTagCount) {
    return make_error(StatusCode::kInvalidArgument, "invalid new tag: attribute={} index={}",
                      tag.attribute(), tag.index());
  }
  pb::Attribute& attribute = *message.mutable_attributes(index);
  const auto known = std::ranges::find(attribute.tags(), tag.name());
  if (known - attribute.tags().begin() != tag.index()) {
    return make_error(StatusCode::kAborted, "another write has added tags to attribute {}",
                      attribute.name());
  }
  if (known != attribute.tags().end()) return false;
  attribute.add_tags(tag.name());
  return true;
}

}  // namespace

std::string_view get_type_name(pb::AttributeType type) {
  if (type == pb::ATTRIBUTE_TYPE_INTEGER) return "integer";
  return type == pb::ATTRIBUTE_TYPE_BOOLEAN ? "boolean" : "tags";
}

std::string_view get_target_name(pb::AttributeTarget target) {
  return target == pb::ATTRIBUTE_TARGET_MERCHANT ? "merchant" : "product";
}

Status check_declaration(const pb::Attribute& declaration) {
  const std::string& name = declaration.name();
  if (!is_valid_name(name)) {
    return make_error(StatusCode::kInvalidArgument,
                      "name: \"{:.64}\" does not match [a-z][a-z0-9_]{{0,31}}", name);
  }
  if (std::ranges::find(kReservedNames, name) != kReservedNames.end())
    return make_error(StatusCode::kInvalidArgument, "name: {} is a field of import files", name);
  if (declaration.type() == pb::ATTRIBUTE_TYPE_UNSPECIFIED ||
      !pb::AttributeType_IsValid(declaration.type()) ||
      !pb::AttributeTarget_IsValid(declaration.target()) || !declaration.tags().empty()) {
    return make_error(StatusCode::kInvalidArgument, "malformed declaration of attribute {}", name);
  }
  return {};
}

Status check_tag(std::string_view tag) {
  if (tag.empty() || tag.size() > kMaxTagBytes) {
    return make_error(StatusCode::kInvalidArgument, "a tag has 1 to {} bytes, not {}", kMaxTagBytes,
                      tag.size());
  }
  if (!google::protobuf::internal::IsStructurallyValidUTF8(tag.data(), std::ssize(tag)))
    return absl::InvalidArgumentError("a tag must be valid UTF-8");
  return {};
}

Schema::Schema(pb::AttributeSchema message) : message_(std::move(message)) {
  for (const pb::Attribute& attribute : message_.attributes()) {
    auto& indexes = tag_indexes_.emplace_back();
    for (int index = 0; index < attribute.tags_size(); ++index)
      indexes.emplace(attribute.tags(index), index);
  }
}

std::optional<AttributeIndex> Schema::find_attribute(std::string_view name) const {
  const auto found = std::ranges::find(message_.attributes(), name, &pb::Attribute::name);
  if (found == message_.attributes().end()) return std::nullopt;
  return found - message_.attributes().begin();
}

std::uint32_t Schema::get_product_attribute_mask() const {
  static_assert(kMaxAttributeCount <= 32);
  std::uint32_t mask = 0;
  for (AttributeIndex index = 0; index < get_size(); ++index) {
    if (get_attribute(index).target() == pb::ATTRIBUTE_TARGET_PRODUCT) mask |= 1U << index;
  }
  return mask;
}

std::optional<TagIndex> Schema::find_tag(AttributeIndex index, std::string_view tag) const {
  const auto found = tag_indexes_[index].find(absl::string_view(tag.data(), tag.size()));
  if (found == tag_indexes_[index].end()) return std::nullopt;
  return found->second;
}

Result<SharedSchema> extend_schema(const SharedSchema& schema, const pb::Write& write) {
  if (!write.has_declare_attributes() && write.new_tags().empty()) return schema;
  pb::AttributeSchema message = schema->get_message();
  bool has_changed = false;
  for (const pb::Attribute& declaration : write.declare_attributes().attributes()) {
    ASSIGN_OR_RETURN(const bool is_new, add_declaration(declaration, message));
    has_changed |= is_new;
  }
  for (const pb::NewTag& tag : write.new_tags()) {
    ASSIGN_OR_RETURN(const bool is_new, add_tag(tag, message));
    has_changed |= is_new;
  }
  return has_changed ? std::make_shared<const Schema>(std::move(message)) : schema;
}

}  // namespace kestrel::attributes

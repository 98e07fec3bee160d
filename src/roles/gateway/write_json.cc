#include "roles/gateway/write_json.h"

#include <absl/container/flat_hash_set.h>

#include "base/bytes.h"
#include "cluster/record/versions.h"
#include "roles/gateway/api_values.h"

namespace kestrel::gateway {
namespace {

using http::JsonValue;
using http::kOptional;
using http::kRequired;

constexpr std::size_t kMaxBuyerCount = 1'000'000;
// Lets each of 1,000 merchants exclude every country. A region costs several times a buyer.
constexpr std::size_t kMaxRegionCountPerWrite = 250'000;

auto make_buyer_reader(IdField* buyer_ids) {
  return [=](const JsonValue& value) { read_ids(value, 0, kMaxBuyerCount, *buyer_ids); };
}

auto make_region_reader(google::protobuf::RepeatedPtrField<std::string>* regions,
                        std::size_t max_count = kMaxItemCount) {
  return [=](const JsonValue& value) {
    value.read_array(0, max_count, [&](auto& item) { regions->Add(read_region(item)); });
  };
}

auto make_mode_reader(pb::VisibilityChange& change) {
  return [&](const JsonValue& value) {
    change.set_mode(static_cast<pb::MerchantMode>(value.read_choice(kModeNames) + 1));
  };
}

template <typename List>
void check_disjoint(const JsonValue& item, const List& added, const List& removed,
                    std::string_view field_names) {
  if (removed.empty()) return;
  const absl::flat_hash_set<typename List::value_type> added_set(added.begin(), added.end());
  for (const auto& element : removed) {
    if (added_set.contains(element))
      return item.report_error(fmt::format("{} both contain {}", field_names, element));
  }
}

auto make_version_reader(pb::Write& write) {
  return [&](const JsonValue& value) { write.add_versions(value.read_uint64()); };
}

// `change` is the last one of `write`.
void read_change(const JsonValue& item, pb::VisibilityChange& change, pb::Write& write) {
  item.read_object({
      {"merchant_id", kRequired, [&](auto& value) { change.set_merchant_id(value.read_id()); }},
      {"mode", kOptional, make_mode_reader(change)},
      {"approve_buyers", kOptional, make_buyer_reader(change.mutable_approve_buyers())},
      {"revoke_buyers", kOptional, make_buyer_reader(change.mutable_revoke_buyers())},
      {"block_buyers", kOptional, make_buyer_reader(change.mutable_block_buyers())},
      {"unblock_buyers", kOptional, make_buyer_reader(change.mutable_unblock_buyers())},
      {"exclude_regions", kOptional, make_region_reader(change.mutable_exclude_regions())},
      {"include_regions", kOptional, make_region_reader(change.mutable_include_regions())},
      {"version", kOptional, make_version_reader(write)},
  });
  if (!write.versions().empty()) {
    if (write.versions_size() != write.change_visibility().changes_size())
      item.report_error("expected a version in every change, or in none");
    if (!record::changes_only_mode(change))
      item.report_error("version requires a mode, and no buyers or regions");
  }
  check_disjoint(item, change.approve_buyers(), change.revoke_buyers(),
                 "approve_buyers and revoke_buyers");
  check_disjoint(item, change.block_buyers(), change.unblock_buyers(),
                 "block_buyers and unblock_buyers");
  check_disjoint(item, change.exclude_regions(), change.include_regions(),
                 "exclude_regions and include_regions");
}

template <typename... OtherFields>
void read_rules(const JsonValue& body, http::Presence mode_presence, std::size_t max_region_count,
                pb::VisibilityChange& change, const OtherFields&... other_fields) {
  body.read_object({
      other_fields...,
      {"mode", mode_presence, make_mode_reader(change)},
      {"approved_buyers", kOptional, make_buyer_reader(change.mutable_approve_buyers())},
      {"blocked_buyers", kOptional, make_buyer_reader(change.mutable_block_buyers())},
      {"excluded_regions", kOptional,
       make_region_reader(change.mutable_exclude_regions(), max_region_count)},
  });
}

// pb::ImageUpload lists no categories while all are 0.
void append_category(CategoryId category_id, pb::ImageUpload& upload) {
  if (category_id == 0 && upload.category_ids().empty()) return;
  upload.mutable_category_ids()->Resize(upload.image_ids_size(), 0);
  upload.set_category_ids(upload.image_ids_size() - 1, category_id);
}

auto make_vector_reader(pb::ImageUpload& upload) {
  return [&](const JsonValue& value) {
    *upload.mutable_vectors() += view_array_bytes(encode_half_vector(read_vector(value)));
  };
}

auto make_attribute_reader(AttributeReader& attributes, pb::AttributeValues& list) {
  return [&](const JsonValue& value) {
    attributes.read_values(value, pb::ATTRIBUTE_TARGET_PRODUCT, *list.mutable_values());
  };
}

// pb::ImageUpload lists no attributes while no image has any.
void append_attributes(pb::AttributeValues list, pb::ImageUpload& upload) {
  if (list.values().empty() && upload.attributes().empty()) return;
  while (upload.attributes_size() + 1 < upload.image_ids_size()) upload.add_attributes();
  *upload.add_attributes() = std::move(list);
}

void read_image(const JsonValue& item, AttributeReader& attributes, pb::ImageUpload& upload) {
  CategoryId category_id = 0;
  pb::AttributeValues values;
  item.read_object({
      {"image_id", kRequired, [&](auto& value) { upload.add_image_ids(value.read_id()); }},
      {"product_id", kRequired, [&](auto& value) { upload.add_product_ids(value.read_id()); }},
      {"merchant_id", kRequired, [&](auto& value) { upload.add_merchant_ids(value.read_id()); }},
      {"vector", kRequired, make_vector_reader(upload)},
      {"category_id", kOptional, [&](auto& value) { category_id = read_category_id(value); }},
      {"attributes", kOptional, make_attribute_reader(attributes, values)},
  });
  if (item.has_error()) return;
  append_category(category_id, upload);
  append_attributes(std::move(values), upload);
}

void read_product_images(const JsonValue& items, pb::ImageUpload& upload) {
  absl::flat_hash_set<ImageId> image_ids;
  const auto read_image_id = [&](const JsonValue& value) {
    const ImageId image_id = value.read_id();
    upload.add_image_ids(image_id);
    if (!image_ids.insert(image_id).second)
      value.report_error(fmt::format("{} is also the ID of an earlier image", image_id));
  };
  items.read_array(0, kMaxItemCount, [&](const JsonValue& item) {
    CategoryId category_id = 0;
    item.read_object({
        {"image_id", kRequired, read_image_id},
        {"vector", kRequired, make_vector_reader(upload)},
        {"category_id", kOptional, [&](auto& value) { category_id = read_category_id(value); }},
    });
    if (!item.has_error()) append_category(category_id, upload);
  });
}

void read_items(const JsonValue& body, std::string_view field_name, http::JsonVisitor read_item) {
  body.read_object({
      {field_name, kRequired, [&](auto& items) { items.read_array(1, kMaxItemCount, read_item); }},
  });
}

}  // namespace

void read_image_upload(const JsonValue& body, AttributeReader& attributes,
                       pb::ImageUpload& upload) {
  const auto read_item = [&](const JsonValue& item) { read_image(item, attributes, upload); };
  body.read_object({
      {"images", kRequired, [&](auto& items) { items.read_array(1, kMaxItemCount, read_item); }},
      {"model", kOptional, check_model_name},
  });
}

void read_product_replacement(const JsonValue& body, ProductId product_id,
                              AttributeReader& attributes, pb::Write& write) {
  pb::ImageUpload& upload = *write.mutable_upload_images();
  pb::AttributeValues values;
  MerchantId merchant_id = 0;
  bool keeps_unchanged = false;
  body.read_object({
      {"merchant_id", kRequired, [&](auto& value) { merchant_id = value.read_id(); }},
      {"images", kRequired, [&](auto& items) { read_product_images(items, upload); }},
      {"attributes", kOptional, make_attribute_reader(attributes, values)},
      {"keep_unchanged", kOptional, [&](auto& value) { keeps_unchanged = value.read_bool(); }},
      {"model", kOptional, check_model_name},
      {"version", kOptional, make_version_reader(write)},
  });
  if (upload.image_ids().empty()) return write.mutable_delete_products()->add_ids(product_id);
  upload.mutable_product_ids()->Resize(upload.image_ids_size(), product_id);
  upload.mutable_merchant_ids()->Resize(upload.image_ids_size(), merchant_id);
  upload.set_replaces_product(true);
  if (keeps_unchanged) {
    upload.mutable_kept_images()->set_attribute_mask(
        attributes.get_schema().get_product_attribute_mask());
  }
  while (!values.values().empty() && upload.attributes_size() < upload.image_ids_size())
    *upload.add_attributes() = values;
}

void read_attribute_changes(const JsonValue& body, pb::AttributeTarget target,
                            AttributeReader& attributes, pb::AttributeChanges& changes) {
  read_items(body, "changes",
             [&](auto& item) { attributes.read_change(item, target, *changes.add_changes()); });
}

void read_id_list(const JsonValue& body, std::string_view field_name,
                  pb::IdList* (pb::Write::*get_list)(), pb::Write& write) {
  pb::IdList& list = *(write.*get_list)();
  body.read_object({
      {field_name, kRequired,
       [&](auto& value) { read_ids(value, 1, kMaxItemCount, *list.mutable_ids()); }},
      {"versions", kOptional,
       [&](auto& value) { value.read_array(1, kMaxItemCount, make_version_reader(write)); }},
  });
  if (body.has_error() || write.versions().empty() || write.versions_size() == list.ids_size())
    return;
  body.report_error(fmt::format("versions has {} elements, expected one for each of {} {}",
                                write.versions_size(), list.ids_size(), field_name));
}

void read_erasure(const JsonValue& body, pb::Write& write) {
  pb::Erasure& erasure = *write.mutable_erase();
  const auto make_reader = [](IdField* ids) {
    return [=](const JsonValue& value) { read_ids(value, 0, kMaxItemCount, *ids); };
  };
  body.read_object({
      {"merchant_ids", kOptional, make_reader(erasure.mutable_merchant_ids())},
      {"product_ids", kOptional, make_reader(erasure.mutable_product_ids())},
      {"image_ids", kOptional, make_reader(erasure.mutable_image_ids())},
  });
  if (body.has_error() || erasure.ByteSizeLong() > 0) return;
  body.report_error("expected at least one ID in merchant_ids, product_ids or image_ids");
}

void read_visibility_changes(const JsonValue& body, pb::Write& write) {
  std::size_t region_count = 0;
  read_items(body, "changes", [&](const JsonValue& item) {
    pb::VisibilityChange& change = *write.mutable_change_visibility()->add_changes();
    read_change(item, change, write);
    region_count += change.exclude_regions_size() + change.include_regions_size();
    if (region_count <= kMaxRegionCountPerWrite) return;
    item.report_error(fmt::format("brings the request to {} regions, expected at most {}",
                                  region_count, kMaxRegionCountPerWrite));
  });
}

void read_visibility_replacement(const JsonValue& body, MerchantId merchant_id, pb::Write& write) {
  pb::VisibilityChange& change = *write.mutable_change_visibility()->add_changes();
  change.set_merchant_id(merchant_id);
  change.set_replace(true);
  const auto check_id = [&](const JsonValue& value) {
    if (value.read_id() != merchant_id) value.report_error("differs from the ID in the path");
  };
  read_rules(body, kRequired, kMaxItemCount, change,
             http::JsonField{"merchant_id", kOptional, check_id},
             http::JsonField{"version", kOptional, make_version_reader(write)});
}

void read_merchant_rules(const JsonValue& body, pb::VisibilityChange& change) {
  const auto read_id = [&](const JsonValue& value) { change.set_merchant_id(value.read_id()); };
  read_rules(body, kOptional, kMaxRegionCountPerWrite, change,
             http::JsonField{"merchant_id", kRequired, read_id});
}

}  // namespace kestrel::gateway

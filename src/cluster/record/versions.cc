#include "cluster/record/versions.h"

#include <algorithm>

#include "base/vector.h"
#include "cluster/record/kept_images.h"

namespace kestrel::record {
namespace {

template <typename Values>
void remove_elements(std::span<const std::uint32_t> indexes, Values& values) {
  int kept_count = 0;
  for (int index = 0; index < values.size(); ++index) {
    if (!std::ranges::binary_search(indexes, static_cast<std::uint32_t>(index)))
      values.SwapElements(kept_count++, index);
  }
  values.erase(values.begin() + kept_count, values.end());
}

}  // namespace

bool changes_only_mode(const pb::VisibilityChange& change) {
  return change.mode() != pb::MERCHANT_MODE_UNSPECIFIED && !change.replace() &&
         change.approve_buyers().empty() && change.revoke_buyers().empty() &&
         change.block_buyers().empty() && change.unblock_buyers().empty() &&
         change.exclude_regions().empty() && change.include_regions().empty();
}

bool is_removal(const pb::Write& write) {
  if (write.has_change_visibility()) {
    return std::ranges::all_of(write.change_visibility().changes(), [](const auto& change) {
      return change.mode() == pb::MERCHANT_MODE_SUSPENDED;
    });
  }
  return write.has_delete_images() || write.has_delete_products() || write.has_delete_merchants() ||
         write.has_delist_products();
}

std::vector<std::uint64_t> list_versioned_ids(const pb::Write& write) {
  if (write.versions().empty() || write.has_import_origin()) return {};
  std::vector<std::uint64_t> ids;
  const pb::ImageUpload& upload = write.upload_images();
  if (upload.replaces_product() && !upload.product_ids().empty()) ids = {upload.product_ids(0)};
  const auto& changes = write.change_visibility().changes();
  if (changes.size() == 1 && changes[0].replace()) ids = {changes[0].merchant_id()};
  if (std::ranges::all_of(changes, changes_only_mode)) {
    for (const pb::VisibilityChange& change : changes) ids.push_back(change.merchant_id());
  }
  for (const pb::IdList* list :
       {&write.delete_images(), &write.delete_products(), &write.delete_merchants(),
        &write.delist_products(), &write.relist_products()}) {
    ids.insert(ids.end(), list->ids().begin(), list->ids().end());
  }
  if (std::ssize(ids) != write.versions_size()) return {};
  return ids;
}

pb::VersionKind get_version_kind(const pb::Write& write) {
  if (write.has_upload_images() || write.has_delete_products()) return pb::VERSION_KIND_IMAGES;
  if (write.has_delete_images()) return pb::VERSION_KIND_IMAGE_DELETION;
  if (write.has_delete_merchants()) return pb::VERSION_KIND_MERCHANT_DELETION;
  const auto& changes = write.change_visibility().changes();
  if (changes.empty()) return pb::VERSION_KIND_LISTING;
  return changes[0].replace() ? pb::VERSION_KIND_RULES : pb::VERSION_KIND_MODE;
}

bool is_valid_version_list(const pb::VersionList& list) {
  return pb::VersionKind_IsValid(list.kind()) && list.versions_size() == list.ids_size() &&
         list.ages_hours_size() == list.ids_size() &&
         std::ranges::adjacent_find(list.ids(), std::greater_equal()) == list.ids().end();
}

const pb::AttributeChanges* find_attribute_changes(const pb::Write& write) {
  if (write.has_change_product_attributes()) return &write.change_product_attributes();
  return write.has_change_merchant_attributes() ? &write.change_merchant_attributes() : nullptr;
}

void remove_stale_items(std::span<const std::uint32_t> indexes, pb::Write& write) {
  if (indexes.empty()) return;
  if (write.has_change_product_attributes())
    return remove_elements(indexes, *write.mutable_change_product_attributes()->mutable_changes());
  if (write.has_change_merchant_attributes())
    return remove_elements(indexes, *write.mutable_change_merchant_attributes()->mutable_changes());
  remove_elements(indexes, *write.mutable_versions());
  if (write.has_change_visibility())
    return remove_elements(indexes, *write.mutable_change_visibility()->mutable_changes());
  pb::IdList& list = *(write.has_delete_images()      ? write.mutable_delete_images()
                       : write.has_delete_products()  ? write.mutable_delete_products()
                       : write.has_delete_merchants() ? write.mutable_delete_merchants()
                       : write.has_delist_products()  ? write.mutable_delist_products()
                                                      : write.mutable_relist_products());
  remove_elements(indexes, *list.mutable_ids());
}

void remove_stale_values(const google::protobuf::RepeatedField<std::uint32_t>& indexes,
                         pb::Write& write) {
  pb::AttributeChanges& list = write.has_change_product_attributes()
                                   ? *write.mutable_change_product_attributes()
                                   : *write.mutable_change_merchant_attributes();
  for (const std::uint32_t index : indexes) {
    pb::AttributeChange& change = list.mutable_changes()->at(static_cast<int>(index));
    change.set_is_stale(true);
    change.clear_values();
  }
  attributes::remove_unused_tags(list, *write.mutable_new_tags());
}

void remove_superseded_parts(std::span<const std::uint32_t> indexes, pb::Write& write) {
  const int superseded_count = std::ssize(indexes);
  if (superseded_count == 0) return;
  if (write.has_change_visibility())
    return write.mutable_change_visibility()->mutable_changes(0)->clear_mode();
  pb::ImageUpload& upload = *write.mutable_upload_images();
  if (superseded_count == upload.image_ids_size()) {
    const std::uint64_t product_id = upload.product_ids(0);
    return write.mutable_delete_products()->add_ids(product_id);
  }
  if (upload.has_kept_images()) {
    const std::size_t added_count = list_added_images(upload).size();
    upload.mutable_kept_images()->set_count(
        upload.kept_images().count() -
        (indexes.end() - std::ranges::lower_bound(indexes, added_count)));
  }
  std::string vectors;
  for (std::uint32_t index = 0; index < upload.vectors().size() / sizeof(HalfVector); ++index) {
    if (!std::ranges::binary_search(indexes, index))
      vectors.append(upload.vectors(), index * sizeof(HalfVector), sizeof(HalfVector));
  }
  upload.set_vectors(std::move(vectors));
  for (auto* ids :
       {upload.mutable_image_ids(), upload.mutable_product_ids(), upload.mutable_merchant_ids()}) {
    remove_elements(indexes, *ids);
  }
  remove_elements(indexes, *upload.mutable_category_ids());
  remove_elements(indexes, *upload.mutable_attributes());
}

void keep_newer_attributes(const attributes::ValueList& changes, pb::Write& write) {
  if (changes.empty()) return;
  pb::ImageUpload& upload = *write.mutable_upload_images();
  while (upload.attributes_size() < upload.image_ids_size()) upload.add_attributes();
  for (pb::AttributeValues& list : *upload.mutable_attributes())
    attributes::apply_changes(changes, *list.mutable_values());
}

}  // namespace kestrel::record

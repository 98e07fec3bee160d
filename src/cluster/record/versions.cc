#include "cluster/record/versions.h"

#include <algorithm>

namespace kestrel::record {

std::vector<std::uint64_t> list_versioned_ids(const pb::Write& write) {
  if (write.versions().empty() || write.has_import_origin()) return {};
  std::vector<std::uint64_t> ids;
  const pb::ImageUpload& upload = write.upload_images();
  if (upload.replaces_product() && !upload.product_ids().empty()) ids = {upload.product_ids(0)};
  const auto& changes = write.change_visibility().changes();
  if (changes.size() == 1 && changes[0].replace()) ids = {changes[0].merchant_id()};
  for (const pb::IdList* list :
       {&write.delete_products(), &write.delist_products(), &write.relist_products()}) {
    ids.insert(ids.end(), list->ids().begin(), list->ids().end());
  }
  if (std::ssize(ids) != write.versions_size()) return {};
  return ids;
}

pb::VersionKind get_version_kind(const pb::Write& write) {
  if (write.has_upload_images() || write.has_delete_products()) return pb::VERSION_KIND_IMAGES;
  return write.has_change_visibility() ? pb::VERSION_KIND_RULES : pb::VERSION_KIND_LISTING;
}

bool is_valid_version_list(const pb::VersionList& list) {
  return pb::VersionKind_IsValid(list.kind()) && list.versions_size() == list.ids_size() &&
         list.ages_hours_size() == list.ids_size() &&
         std::ranges::adjacent_find(list.ids(), std::greater_equal()) == list.ids().end();
}

void remove_stale_items(std::span<const std::uint32_t> indexes, pb::Write& write) {
  if (indexes.empty()) return;
  pb::IdList& list = *(write.has_delete_products()   ? write.mutable_delete_products()
                       : write.has_delist_products() ? write.mutable_delist_products()
                                                     : write.mutable_relist_products());
  for (auto* values : {list.mutable_ids(), write.mutable_versions()}) {
    int kept_count = 0;
    for (int index = 0; index < values->size(); ++index) {
      if (!std::ranges::binary_search(indexes, static_cast<std::uint32_t>(index)))
        (*values)[kept_count++] = (*values)[index];
    }
    values->Truncate(kept_count);
  }
}

}  // namespace kestrel::record

#include "cluster/record/row_overrides.h"

#include <algorithm>

#include "cluster/record/decoding.h"
#include "cluster/record/kept_images.h"

namespace kestrel::record {

IdFlags::IdFlags(std::vector<std::uint64_t> ids) : ids_(std::move(ids)) {
  std::ranges::sort(ids_);
  ids_.erase(std::unique(ids_.begin(), ids_.end()), ids_.end());
  ids_.shrink_to_fit();
  flags_.resize(ids_.size());
}

void IdFlags::set_flags(std::span<const std::uint64_t> ids, bool value) {
  for (const std::uint64_t id : ids) {
    const auto match = std::ranges::lower_bound(ids_, id);
    if (match != ids_.end() && *match == id) flags_[match - ids_.begin()] = value;
  }
}

bool IdFlags::get_flag(std::uint64_t id) const {
  const auto match = std::ranges::lower_bound(ids_, id);
  return match != ids_.end() && *match == id && flags_[match - ids_.begin()];
}

bool IdFlags::contains(std::uint64_t id) const { return std::ranges::binary_search(ids_, id); }

RowOverrides::RowOverrides(std::vector<ImageId> image_ids, std::vector<ProductId> product_ids,
                           std::vector<MerchantId> merchant_ids, LogPosition start_position)
    : images_(std::move(image_ids)),
      products_(std::move(product_ids)),
      changed_products_(products_),
      merchants_(std::move(merchant_ids)),
      start_position_(start_position) {}

void RowOverrides::add_write(const pb::Write& write, TimeMs time_ms) {
  if (write.has_import_origin() && write.import_origin().start_position() < start_position_) return;
  // The finished_scan overrides the merchant's rows, and no row of another merchant.
  if (write.has_scan_page()) return;
  for (const pb::AttributeChange& change : write.change_product_attributes().changes()) {
    const ProductId id = change.id();
    changed_products_.set_flags({&id, 1}, true);
  }
  if (write.has_delete_merchants() || (write.has_delete_images() && !write.versions().empty())) {
    const pb::IdList& list =
        write.has_delete_images() ? write.delete_images() : write.delete_merchants();
    for (int index = 0; const std::uint64_t id : list.ids())
      add_deletion(write, id, write.versions().empty() ? UINT64_MAX : write.versions(index++),
                   time_ms);
    return;
  }
  for (const auto& [change, ids] : list_row_changes(write)) {
    if (change == RowChange::kMaskProduct) products_.set_flags(ids, true);
    if (change == RowChange::kMaskImage) images_.set_flags(ids, true);
  }
  images_.set_flags(list_kept_images(write.upload_images()), true);
}

void RowOverrides::add_deletion(const pb::Write& write, std::uint64_t id, std::uint64_t version,
                                TimeMs time_ms) {
  if (write.has_delete_images() && images_.contains(id)) {
    std::uint64_t& max_version = image_deletion_versions_[id];
    max_version = std::max(max_version, version);
  } else if (write.has_delete_merchants() && merchants_.contains(id)) {
    const std::span<const ProductId> kept_ids = find_kept_products(write.kept_products(), id);
    merchant_deletions_[id].push_back(
        {version,
         {kept_ids.begin(), kept_ids.end()},
         write.has_finished_scan() ? std::optional(time_ms) : std::nullopt});
  }
}

bool RowOverrides::contains(ImageId image_id, ProductId product_id, MerchantId merchant_id,
                            const ProductVersion& stored, TimeMs time_ms) const {
  if (contains_image(image_id, stored.get_version(time_ms)) || products_.get_flag(product_id))
    return true;
  const auto deletions = merchant_deletions_.find(merchant_id);
  return deletions != merchant_deletions_.end() &&
         std::ranges::any_of(deletions->second, [&](const MerchantDeletion& deletion) {
           return deletion.version >= stored.get_version(deletion.scan_time_ms.value_or(time_ms)) &&
                  !std::ranges::binary_search(deletion.kept_product_ids, product_id);
         });
}

bool RowOverrides::contains_image(ImageId image_id, std::uint64_t version) const {
  const auto deletion = image_deletion_versions_.find(image_id);
  return images_.get_flag(image_id) ||
         (deletion != image_deletion_versions_.end() && deletion->second >= version);
}

bool is_imported_row_write(const pb::Write& write) {
  return write.has_import_origin() && (write.has_upload_images() || write.has_delete_images());
}

pb::Write extract_row_overrides(const pb::Write& write) {
  pb::Write extract;
  if (write.has_delete_images() || write.has_delete_products() || write.has_delete_merchants()) {
    extract = write;
    extract.clear_versions();
  } else if (write.has_change_product_attributes()) {
    for (const pb::AttributeChange& change : write.change_product_attributes().changes())
      extract.mutable_change_product_attributes()->add_changes()->set_id(change.id());
  } else if (write.has_upload_images()) {
    pb::ImageUpload& upload = *extract.mutable_upload_images();
    *upload.mutable_image_ids() = write.upload_images().image_ids();
    upload.set_replaces_product(write.upload_images().replaces_product());
    if (upload.replaces_product()) upload.add_product_ids(write.upload_images().product_ids(0));
    if (const std::uint32_t kept_count = write.upload_images().kept_images().count())
      upload.mutable_kept_images()->set_count(kept_count);
    if (write.has_import_origin()) *extract.mutable_import_origin() = write.import_origin();
  }
  return extract;
}

}  // namespace kestrel::record

#include "cluster/record/decoding.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>

#include "cluster/record/attribute_words.h"
#include "cluster/record/kept_images.h"

namespace kestrel::record {

RowChangeList list_row_changes(const pb::Write& write, std::uint64_t import_id) {
  const std::uint64_t staged_id = write.import_origin().import_id();
  if (staged_id != 0 && staged_id != import_id) return {};
  const auto make_changes = [](RowChange change, const auto& ids) {
    return RowChangeList{{change, {ids.data(), static_cast<std::size_t>(ids.size())}}};
  };
  switch (write.kind_case()) {
    case pb::Write::kUploadImages: {
      const pb::ImageUpload& upload = write.upload_images();
      RowChangeList changes = make_changes(RowChange::kMaskImage, list_added_images(upload));
      if (upload.replaces_product()) {
        changes.insert(changes.begin(),
                       {RowChange::kMaskProduct, {upload.product_ids().data(), 1}});
      }
      return changes;
    }
    case pb::Write::kDeleteImages:
      return make_changes(RowChange::kMaskImage, write.delete_images().ids());
    case pb::Write::kDeleteProducts:
      return make_changes(RowChange::kMaskProduct, write.delete_products().ids());
    case pb::Write::kDeleteMerchants:
      if (write.has_finished_scan()) break;
      return make_changes(RowChange::kMaskMerchant, write.delete_merchants().ids());
    case pb::Write::kDelistProducts:
      return make_changes(RowChange::kDelistProduct, write.delist_products().ids());
    case pb::Write::kRelistProducts:
      return make_changes(RowChange::kRelistProduct, write.relist_products().ids());
    case pb::Write::kChangeMerchantAttributes:
    case pb::Write::kChangeProductAttributes:
    case pb::Write::kChangeVisibility:
    case pb::Write::kDeclareAttributes:
    case pb::Write::kErase:
    case pb::Write::kImportVersions:
    case pb::Write::kUpdateManifest:
    case pb::Write::KIND_NOT_SET:
      break;
  }
  return {};
}

std::span<const MerchantId> list_import_masks(const pb::Write& write) {
  if (!write.has_finished_scan()) return {};
  const auto& ids = write.delete_merchants().ids();
  return {ids.data(), static_cast<std::size_t>(ids.size())};
}

std::vector<AttributeChange> list_attribute_changes(const pb::Record& record) {
  const pb::ImageUpload& upload = record.write().upload_images();
  if (const auto values = list_kept_image_values(upload); !values.empty())
    return {{upload.product_ids(0), record.last_position(), pack_attributes(values)}};
  std::vector<AttributeChange> changes;
  absl::flat_hash_map<ProductId, std::size_t> indexes;
  LogPosition position = record.first_position();
  for (const pb::AttributeChange& item : record.write().change_product_attributes().changes()) {
    const auto [entry, is_first] = indexes.try_emplace(item.id(), changes.size());
    if (is_first) changes.push_back({.product_id = item.id()});
    AttributeChange& change = changes[entry->second];
    change.position = position++;
    change.words = merge_attribute_changes(change.words, pack_attributes(item.values()));
  }
  std::ranges::sort(changes, {}, &AttributeChange::position);
  return changes;
}

std::span<const ProductId> find_kept_products(const KeptProductLists& lists,
                                              MerchantId merchant_id) {
  const auto list =
      std::ranges::lower_bound(lists, merchant_id, {}, &pb::KeptProducts::merchant_id);
  if (list == lists.end() || list->merchant_id() != merchant_id) return {};
  return {list->product_ids().data(), static_cast<std::size_t>(list->product_ids_size())};
}

LogPosition round_up_to_boundary(const pb::Record& record, LogPosition position) {
  return record.write().upload_images().replaces_product() ? record.last_position() : position;
}

Result<RowBatch> decode_rows(const pb::Record& record) {
  const pb::ImageUpload& upload = record.write().upload_images();
  const auto& selected_indexes = upload.selected_images().indexes();
  std::vector<ImageRow> rows(upload.has_selected_images() ? selected_indexes.size()
                                                          : upload.image_ids_size());
  if (upload.vectors().size() != rows.size() * sizeof(HalfVector)) {
    return make_error(StatusCode::kInternal,
                      "record lacks vectors: first_position={} image_count={} vector_bytes={}",
                      record.first_position(), rows.size(), upload.vectors().size());
  }
  AttributeTable attributes;
  for (std::size_t row_index = 0; row_index < rows.size(); ++row_index) {
    const int index = upload.has_selected_images() ? selected_indexes.at(row_index) : row_index;
    if (std::cmp_greater_equal(index, list_added_images(upload).size())) {
      rows.resize(row_index);
      break;
    }
    ImageRow& row = rows[row_index];
    row = {.image_id = upload.image_ids(index),
           .product_id = upload.product_ids(index),
           .merchant_id = upload.merchant_ids(index),
           .position = record.first_position() + index,
           .uploaded_at_ms = record.time_ms()};
    if (index < upload.category_ids_size()) row.category_id = upload.category_ids(index);
    if (index < upload.attributes_size())
      row.attribute_id = attributes.add_values(pack_attributes(upload.attributes(index).values()));
    std::memcpy(&row.vector, &upload.vectors()[row_index * sizeof(HalfVector)], sizeof(HalfVector));
    row.is_delisted =
        std::ranges::binary_search(upload.delisted_indexes(), static_cast<std::uint32_t>(index));
  }
  std::erase_if(rows, [](const ImageRow& row) { return row.vector == HalfVector{}; });
  return RowBatch{std::move(rows), std::move(attributes)};
}

void apply_staged_delistings(const pb::Record& record, std::uint64_t import_id,
                             std::span<ImageRow> rows) {
  const pb::StagedDelistings& staged = record.write().upload_images().staged_delistings();
  if (staged.indexes().empty() || staged.import_id() != import_id) return;
  for (ImageRow& row : rows) {
    const auto index = static_cast<std::uint32_t>(row.position - record.first_position());
    if (std::ranges::binary_search(staged.indexes(), index)) row.is_delisted = true;
  }
}

}  // namespace kestrel::record

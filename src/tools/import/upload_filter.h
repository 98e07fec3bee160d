#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/image_row.h"
#include "cluster/log_client/log_client.h"
#include "cluster/record/attribute_changes.h"
#include "cluster/record/row_overrides.h"
#include "tools/import/imported_versions.h"
#include "tools/import/input_scan.h"

namespace kestrel::bulk_import {

// Follows the log from the origin's checked_position, to find the imported rows that must not be
// uploaded. Not thread-safe.
class UploadFilter {
 public:
  // Writes up to `overwritten_position` override no row, except erasures. `state` must outlive
  // this.
  UploadFilter(RowIds ids, const CatalogState& state, const pb::ImportOrigin& origin,
               TimeMs min_saved_time_ms, LogPosition overwritten_position);

  // Advances the origin's checked_position to the log's commit position.
  Status read_new_records(log_client::LogClient& client);

  const pb::ImportOrigin& get_origin() const { return origin_; }
  // Whether the last import of the image was one of the same source, since `min_saved_time_ms`,
  // and no write has to be overwritten.
  bool is_saved(const ImageRow& row) const {
    return saved_images_.get_flag(row.image_id) &&
           !(overwritten_ &&
             (overwritten_->contains(row.image_id, row.product_id, row.merchant_id) ||
              overwritten_->has_attribute_change(row.product_id)));
  }
  bool is_overridden(const ImageRow& row) const {
    return is_written(row) || erased_image_ids_.contains(row.image_id) ||
           erased_product_ids_.contains(row.product_id) ||
           erased_merchant_ids_.contains(row.merchant_id);
  }
  // Whether only the row's product or merchant is overridden. The row would then have replaced the
  // image of an earlier import, and been deleted, so that image must be deleted instead.
  bool needs_deletion(const ImageRow& row) const;
  // Gives the rows the values that clients have set, which are newer than those of any import.
  void apply_attribute_changes(RowBatch& batch) const;

 private:
  using Owner = std::pair<ProductId, MerchantId>;
  using Versions = absl::flat_hash_map<ProductId, record::ProductVersion>;  // Of the rows.

  bool is_written(const ImageRow& row) const {
    return overrides_.contains(row.image_id, row.product_id, row.merchant_id, get_version(row),
                               log_time_ms_);
  }
  // The one that the log stores for the row's product. The command's own precede its rows.
  record::ProductVersion get_version(const ImageRow& row) const;
  void add_versions(const pb::Write& write);
  Status adopt_committed_versions(log_client::LogClient& client);
  void add_record(const pb::Record& record);
  void add_imported_rows(const pb::Write& write, bool is_saved);
  void add_overrides(const pb::Write& write);
  void add_attribute_changes(const pb::Record& record);
  // Whether the files have a higher version of the product, so that such a write overrides nothing.
  bool is_superseded(ProductId product_id, std::uint64_t version) const {
    return version < file_versions_.find_version({pb::VERSION_KIND_IMAGES, product_id});
  }

  const ImportedVersions file_versions_;
  Versions stored_versions_;
  absl::flat_hash_map<std::uint64_t, Versions> staged_versions_;  // By the ID of a bulk import.
  TimeMs log_time_ms_ = 0;                                        // Of the last record.
  pb::ImportOrigin origin_;
  const TimeMs min_saved_time_ms_;
  const LogPosition overwritten_position_;
  record::IdFlags saved_images_;
  record::IdFlags deleted_images_;  // Like saved_images_, for imported deletions.
  // The images whose last import was an upload that only --overwrite permits.
  absl::flat_hash_map<ImageId, Owner> restored_owners_;
  // What the replacements have saved that override only their product. See add_overrides.
  absl::flat_hash_set<std::pair<ImageId, ProductId>> movable_images_;
  record::RowOverrides overrides_;
  // An erasure overrides rows even if it precedes overwritten_position_.
  absl::flat_hash_set<ImageId> erased_image_ids_;
  absl::flat_hash_set<ProductId> erased_product_ids_;
  absl::flat_hash_set<MerchantId> erased_merchant_ids_;
  record::AttributeChangeSet attribute_changes_;  // Of the rows' products.
  // The writes from the first saved row to overwritten_position_.
  std::optional<record::RowOverrides> overwritten_;
};

}  // namespace kestrel::bulk_import

// The net effect of consecutive log records on existing rows. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <vector>

#include "base/image_row.h"
#include "cluster/delta/hot_delta.h"
#include "cluster/record/attribute_changes.h"
#include "cluster/record/decoding.h"

namespace kestrel::builder {

// The imports whose rows record::list_import_masks applies to.
enum class ImportMask : std::uint8_t { kNone, kPendingAppend, kAll };

ImportMask get_import_mask(const pb::Write& write);

// `change` applies to ids[i] at position first_position + i.
struct ChangeRun {
  RowChange change;
  std::span<const std::uint64_t> ids;
  LogPosition first_position;  // Of the record.
  bool is_upload;
  const record::KeptProductLists* kept_products = nullptr;  // Of the record. May be null.
  ImportMask import_mask = ImportMask::kNone;    // Any other replaces the meaning of `change`.
  std::span<const ImageId> kept_image_ids = {};  // Of the record. kMaskProduct spares them.
};

class ChangeSet {
 public:
  using IdFilter = std::function<bool(std::uint64_t)>;

  // `manifest` describes an import of an earlier release, whose rows follow writes that mask them,
  // and the appended rows that records up to their base position do not apply to.
  // With either filter, the set is smaller, and valid only for the rows with the selected IDs.
  explicit ChangeSet(const pb::Manifest& manifest, IdFilter selects_image = nullptr,
                     IdFilter selects_product = nullptr);

  // These four require log order.
  void add_record(const pb::Record& record);
  void add_change(const ChangeRun& run, std::size_t id_index);
  // A delta omits the changes that matched no row, so its listing changes spare the later rows.
  void add_matched_change(const delta::Change& change);
  void add_attribute_change(ProductId product_id, LogPosition position, AttributeSpan words) {
    if (!selects_product_ || selects_product_(product_id))
      attribute_changes_.add_change(product_id, position, words);
  }
  std::size_t get_entry_count() const;
  void clear();

  // Removes the rows that a later delete or upload masks, and sets the listing state and the
  // attributes of the rest. For a row of such an import, every upload counts as later, and every
  // delete since it began. Applying records that the rows already reflect is harmless if every
  // later record follows.
  template <typename Allocator>
  void apply_to_rows(std::vector<ImageRow, Allocator>& rows, AttributeTable& attributes) const {
    rows.resize(compact_rows(rows));
    change_attributes(rows, attributes);
  }

 private:
  // Returns 0 unless an import has appended the row with a base position.
  LogPosition find_base_position(LogPosition row_position) const;
  void change_attributes(std::span<ImageRow> rows, AttributeTable& attributes) const;
  // Moves the remaining rows to the front, and returns their number.
  std::size_t compact_rows(std::span<ImageRow> rows) const;

  struct Mask {
    LogPosition position : 63;
    bool masks_imported_rows : 1;  // Whatever their position.
  };
  using Masks = absl::flat_hash_map<std::uint64_t, Mask>;

  struct PartialMask {
    Mask mask;
    std::vector<ProductId> kept_ids;  // Ascending.
  };

  // An append can store the ID again without masking its old row, so the earlier mask must remain.
  struct KeptImage {
    ImageId image_id;
    Mask earlier_mask;  // Of the last replacement that did not keep it, or zero.
  };

  // The replacements of one product that keep images.
  struct ReplacementMasks {
    Mask get_mask(ImageId image_id) const;

    Mask last_mask = {};
    std::vector<KeptImage> kept_images;  // Of the last replacement, by ascending ID.
  };

  struct AppendedRange {
    LogPosition first_position;
    LogPosition last_position;
    LogPosition base_position;
  };

  struct ListingState {
    LogPosition position;
    LogPosition end_position : 63;  // It applies to the rows before this.
    bool is_delisted : 1;
  };

  // The imported positions are (import_after_position_, import_through_position_].
  LogPosition import_after_position_;
  LogPosition import_through_position_;
  LogPosition import_start_position_;
  std::vector<AppendedRange> based_ranges_;  // With a base position, by descending position.
  AppendedRange pending_append_ = {};
  absl::flat_hash_set<MerchantId> append_masks_;  // For the rows of pending_append_.
  IdFilter selects_image_;
  IdFilter selects_product_;
  Masks image_masks_;
  Masks product_masks_;
  Masks merchant_masks_;
  absl::flat_hash_map<MerchantId, std::vector<PartialMask>> partial_merchant_masks_;
  absl::flat_hash_map<ProductId, ReplacementMasks> replacement_masks_;
  std::size_t kept_id_count_ = 0;  // Of both kinds of partial masks.
  absl::flat_hash_map<ProductId, ListingState> listing_states_;
  record::AttributeChangeSet attribute_changes_;
};

}  // namespace kestrel::builder

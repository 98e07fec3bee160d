#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

#include "tools/import/imported_versions.h"

namespace kestrel::bulk_import {

// Passes all rows of the import to the visitor, in blocks and possibly from several threads.
using InputReader = std::function<Status(const std::function<void(std::span<const ImageRow>)>&)>;

enum class ImportStep {
  kUploads,       // The state applies at once, and the rows follow as uploads.
  kStaging,       // The state and the rows apply at the commit.
  kSupersession,  // After that commit. See supersede_older_writes.
};

// Finds the items for which an import would let the lower version win: a client's write always
// overrides the import, and the import replaces the rows of an earlier one but not its versions.
// The images of a product are then superseded by those of the files. Any other such item is a
// conflict. Not thread-safe.
class VersionConflicts {
 public:
  static constexpr std::size_t kMaxSavedImageCount = 7'000'000;

  // The arguments must outlive this. The rules of `kept_merchant_ids` are not imported.
  VersionConflicts(const CatalogState& state,
                   const absl::flat_hash_set<MerchantId>& kept_merchant_ids,
                   ImportStep step = ImportStep::kUploads);

  // Takes the writes that have applied, in the log's order.
  void add_write(const pb::Write& write);
  // Likewise, for a write that --overwrite replaces. An imported version of the write's own kind is
  // not stored, but one of another kind would be, without the removal that it stands for.
  void add_overwritten_write(const pb::Write& write);
  // Bounds the memory of add_write. Calls `read_input` if it has collected `max_count` images.
  Status compact_saved_images(const InputReader& read_input,
                              std::size_t max_count = kMaxSavedImageCount);
  // Like check_conflicts, but omits the conflicts for which it would read the input.
  Status check_items() const;
  // Returns kInvalidArgument, which names an item, if there is a conflict. Calls `read_input` only
  // if a deletion or replacement since the last call may be one.
  Status check_conflicts(const InputReader& read_input);
  // A replacement masks the imported rows of its images, also those that the files have moved to
  // another product. It conflicts with that product's version until the cluster has received it.
  Status check_moves(const InputReader& read_input);
  // Completes the results of the next two methods. May call `read_input` like check_conflicts.
  Status find_superseded_writes(const InputReader& read_input);
  // The products whose rows a write with a lower version has masked or changed.
  const absl::flat_hash_set<ProductId>& get_superseded_products() const {
    return superseded_product_ids_;
  }
  // The images that the files lack, although they hold a newer set of the product that a client's
  // versioned replacement has saved them in.
  const absl::flat_hash_set<ImageId>& get_obsolete_images() const { return obsolete_image_ids_; }
  bool has_version(pb::VersionKind kind, std::uint64_t id) const {
    return find_imported_version({kind, id}).has_value();
  }

 private:
  using Item = ImportedVersions::Item;
  using Conflicts = std::map<Item, std::uint64_t>;  // The cluster's version, by imported item.
  // An image of a client's versioned replacement.
  struct SavedImage {
    ImageId image_id = 0;
    ProductId product_id = 0;
    std::uint64_t version = 0;
    // Of the image's newest row in the input.
    std::optional<TimeMs> row_time_ms = {};
    ProductId row_product_id = 0;
  };

  struct OlderChange {
    std::uint64_t version = 0;
    std::uint64_t imported_version = 0;
  };

  // Compares a write with the imported versions of other kinds that the log orders it against.
  void add_other_kinds(const pb::Write& write);
  void add_product_version(ProductId product_id, std::uint64_t version);
  // A client's values of attributes override the files', whose version makes the newer event stale.
  void add_product_changes(const pb::Write& write);
  void add_merchant_changes(const pb::Write& write);
  // The deletion of an image or merchant masks imported rows of products that it does not name.
  // Each newer version of a product's images that the cluster has not received supersedes it.
  Status find_superseded_deletions(const InputReader& read_input);
  // An earlier import's version of such a deletion has no masks, and makes the deletion's event
  // stale. It conflicts with each row that it names, unless the row's product has a higher version.
  Status check_imported_deletions(const InputReader& read_input);
  // Only the last write of an image counts.
  void update_saved_images(const pb::Write& write);
  // Whether the files are newer than `image`, if its row's product has `row_version`.
  bool is_superseded(const SavedImage& image, std::uint64_t row_version) const;
  // The highest version in the files of a product for which clients have sent none as high.
  std::optional<std::uint64_t> find_max_unsent_version() const;
  std::optional<std::uint64_t> find_imported_version(const Item& item) const;

  const absl::flat_hash_set<MerchantId>& kept_merchant_ids_;
  const CatalogState& state_;
  const ImportStep step_;
  const ImportedVersions imported_versions_;
  Conflicts conflicting_versions_;
  absl::flat_hash_map<MerchantId, std::uint64_t> merchant_attribute_versions_;  // In the files.
  std::map<MerchantId, OlderChange> older_changes_;  // Of attributes, and older than the files.
  // The lowest version of each deletion that find_superseded_deletions has not passed.
  absl::flat_hash_map<Item, std::uint64_t> deletion_versions_;
  // Likewise for check_imported_deletions. Only those that the files lack.
  absl::flat_hash_map<Item, std::uint64_t> imported_deletion_versions_;
  std::optional<std::uint64_t> max_product_version_;         // In the files.
  absl::flat_hash_map<ImageId, SavedImage> saved_images_;    // Not yet compared with the input.
  absl::flat_hash_map<ProductId, SavedImage> moved_images_;  // One, by the product of its row.
  // These two hold only products with an imported version.
  absl::flat_hash_set<ProductId> received_product_ids_;
  absl::flat_hash_map<ProductId, std::uint64_t> client_versions_;  // The last of each.
  absl::flat_hash_set<ProductId> superseded_product_ids_;
  absl::flat_hash_set<ImageId> obsolete_image_ids_;
};

}  // namespace kestrel::bulk_import

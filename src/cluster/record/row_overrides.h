// The rows of `kestrel import --as-uploads` are older than the writes of clients, and than the rows
// of an import that started later. These types find the rows that such writes override.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <span>
#include <vector>

#include "base/types.h"
#include "cluster/proto/record.pb.h"

namespace kestrel::record {

// One flag for each of a fixed set of IDs. Not thread-safe.
class IdFlags {
 public:
  explicit IdFlags(std::vector<std::uint64_t> ids);

  // Ignores unknown IDs.
  void set_flags(std::span<const std::uint64_t> ids, bool value);
  bool get_flag(std::uint64_t id) const;
  bool contains(std::uint64_t id) const;

 private:
  std::vector<std::uint64_t> ids_;  // Sorted and distinct.
  std::vector<bool> flags_;
};

// The version that the log stores for a product's images.
struct ProductVersion {
  std::uint64_t version = 0;
  TimeMs expiry_time_ms = 0;  // The log keeps it at least until then.

  std::uint64_t get_version(TimeMs time_ms) const { return time_ms < expiry_time_ms ? version : 0; }
};

// Its size depends on the imported rows and the deletions of their merchants. Not thread-safe.
class RowOverrides {
 public:
  RowOverrides(std::vector<ImageId> image_ids, std::vector<ProductId> product_ids,
               std::vector<MerchantId> merchant_ids, LogPosition start_position);

  void add_write(const pb::Write& write, TimeMs time_ms = 0);
  // The deletion of an image or merchant spares a row whose product has a higher version at
  // `time_ms`, and what it spared when it applied.
  bool contains(ImageId image_id, ProductId product_id, MerchantId merchant_id,
                const ProductVersion& stored = {}, TimeMs time_ms = 0) const;
  bool contains_image(ImageId image_id, std::uint64_t version = 0) const;
  // Such a change does not remove the product's rows, but overrides some of their values.
  bool has_attribute_change(ProductId product_id) const {
    return changed_products_.get_flag(product_id);
  }
  bool is_imported_product(ProductId product_id) const { return products_.contains(product_id); }

 private:
  struct MerchantDeletion {
    std::uint64_t version = 0;                // UINT64_MAX without one.
    std::vector<ProductId> kept_product_ids;  // Ascending.
    std::optional<TimeMs> scan_time_ms;       // Of a finished_scan, which has no such list.
  };

  void add_deletion(const pb::Write& write, std::uint64_t id, std::uint64_t version,
                    TimeMs time_ms);

  IdFlags images_;
  IdFlags products_;
  IdFlags changed_products_;
  // The highest version, for the images with a versioned deletion.
  absl::flat_hash_map<ImageId, std::uint64_t> image_deletion_versions_;
  IdFlags merchants_;  // Only the IDs are used.
  absl::flat_hash_map<MerchantId, std::vector<MerchantDeletion>> merchant_deletions_;
  LogPosition start_position_;  // See pb::ImportOrigin.
};

// Whether `write` is an upload or an image deletion of `kestrel import --as-uploads`.
bool is_imported_row_write(const pb::Write& write);

// Returns the part of `write` that RowOverrides reads, or an empty write.
pb::Write extract_row_overrides(const pb::Write& write);

}  // namespace kestrel::record

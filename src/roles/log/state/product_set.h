#pragma once

#include "base/persistent_set.h"
#include "base/types.h"
#include "roles/log/state/snapshot_sink.h"

namespace kestrel::log {

// A sorted set that stores the differences between neighboring IDs: 2 to 3 bytes per ID if IDs are
// assigned in sequence, and about 7 if they are random. A snapshot shares its memory. Not
// thread-safe.
class ProductSet {
 public:
  bool contains(ProductId product_id) const { return ids_.contains(product_id); }
  // Both accept unsorted and repeated IDs.
  void insert_ids(std::span<const ProductId> product_ids) { edit_ids(product_ids, true); }
  void erase_ids(std::span<const ProductId> product_ids) { edit_ids(product_ids, false); }

  std::size_t get_size() const { return ids_.get_size(); }
  // Returns the `limit` lowest IDs >= min_id.
  std::vector<ProductId> list_ids(ProductId min_id, std::size_t limit) const;
  // Writes at least one block if `is_staged`.
  SnapshotPart capture_snapshot(bool is_staged = false) const;

 private:
  class PackedLeaf {
   public:
    static constexpr std::size_t kMaxSize = 256;

    PackedLeaf() = default;
    explicit PackedLeaf(std::span<const ProductId> ids);
    std::span<const ProductId> get_items(std::vector<ProductId>& buffer) const;

   private:
    std::vector<std::uint8_t> differences_;  // Base-128 varints.
  };
  using IdSet = PersistentSet<ProductId, PackedLeaf>;

  void edit_ids(std::span<const ProductId> product_ids, bool is_insertion);

  IdSet ids_;
};

}  // namespace kestrel::log

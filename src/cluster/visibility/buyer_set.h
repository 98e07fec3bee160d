#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/types.h"

namespace kestrel::visibility {

// A sorted set at about 8 bytes per buyer. Copies share immutable leaves, so a new version of a
// large set allocates only the leaves that changed. Const methods are thread-safe.
class BuyerSet {
 public:
  bool contains(BuyerId buyer_id) const;
  std::size_t count_buyers() const;
  // Ascending.
  std::vector<BuyerId> list_buyers() const;

  // The IDs may be unsorted and repeated. An ID in both lists is removed.
  void update_buyers(std::span<const BuyerId> added_ids, std::span<const BuyerId> removed_ids);

 private:
  struct Leaf {
    BuyerId last_id;
    std::size_t size;
    std::shared_ptr<const BuyerId[]> ids;
  };

  void append_leaves(std::span<const BuyerId> sorted_ids);

  std::vector<Leaf> leaves_;  // Non-empty leaves in ascending order.
};

}  // namespace kestrel::visibility

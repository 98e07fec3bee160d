#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>

#include "base/types.h"

namespace kestrel::log {

// The products that writes tried to relist in the last 10 to 20 s, which covers the history that
// search nodes retain. Not thread-safe.
class RecentRelistings {
 public:
  // Returns true if an earlier call named one of `product_ids`.
  bool add_products(std::span<const ProductId> product_ids, Clock::time_point now);

 private:
  absl::flat_hash_set<ProductId> current_ids_;
  absl::flat_hash_set<ProductId> previous_ids_;
  Clock::time_point rotated_at_;
};

}  // namespace kestrel::log

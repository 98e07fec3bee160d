#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/types.h"
#include "cluster/proto/record.pb.h"

namespace kestrel::log {

// Recognizes toggles: relistings of a product that was relisted in the last 10 to 20 s, which
// covers the history that search nodes retain, and delisted since. Only admitted writes count, so
// a retry is a toggle only if its first attempt was one and was not admitted. Not thread-safe.
class ToggleTracker {
 public:
  // For each product.
  static constexpr std::uint8_t kMaxUnappliedToggleCount = 4;

  // Returns nothing unless relisting `products` is a toggle. Otherwise returns the total work that
  // the nodes must have applied before it.
  std::optional<std::uint64_t> find_awaited_work(const pb::IdList& products, Clock::time_point now);
  // `total_work` includes this relisting.
  void record_relisting(const pb::IdList& products, std::uint64_t total_work);
  void record_delisting(const pb::IdList& products);

 private:
  struct Product {
    std::uint64_t awaited_work = 0;
    std::uint8_t toggle_count = 0;  // Since awaited_work was set.
    bool is_delisted = false;
    bool is_expiring = false;
  };

  void expire_products(Clock::time_point now);

  absl::flat_hash_map<ProductId, Product> products_;
  Clock::time_point expired_at_;
};

}  // namespace kestrel::log

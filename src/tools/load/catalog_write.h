// The writes that the load generator makes to the synthetic catalog.
#pragma once

#include <cstdint>

#include "tools/synthetic/product_values.h"

namespace kestrel::load {

// Every kind before kUpload sets or clears one flag. The state file stores these values.
enum class WriteKind : std::uint16_t {
  kDelete = 0,         // subject: image.
  kDelist = 1,         // subject: product.
  kSuspend = 2,        // subject: merchant.
  kBlockBuyer = 3,     // subject: merchant; argument: buyer.
  kApproveBuyer = 4,   // subject: merchant; argument: buyer.
  kExcludeRegion = 5,  // subject: merchant; argument: index into synthetic::kRegions.
  kUpload = 6,         // subject: first image; argument: image count.
  kChangePrices = 7,   // subject: seed; argument: the end of the product IDs. See get_price_change.
};

struct CatalogWrite {
  WriteKind kind = WriteKind::kUpload;
  std::uint64_t subject = 0;
  std::uint64_t argument = 0;
  bool clears_flag = false;  // Relists, reinstates, unblocks, revokes or includes.

  bool operator==(const CatalogWrite&) const = default;
};

inline constexpr std::uint64_t kPriceChangesPerWrite = 100;

struct PriceChange {
  ProductId product_id;
  std::int32_t price_cents;
};

// Returns an item of a kChangePrices write.
inline PriceChange get_price_change(const CatalogWrite& write, std::uint64_t index) {
  const std::uint64_t seed = mix_bits(write.subject + index);
  return {seed % write.argument, synthetic::draw_price(seed)};
}

}  // namespace kestrel::load

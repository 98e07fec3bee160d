// The writes that the load generator makes to the synthetic catalog.
#pragma once

#include <cstdint>

#include "base/types.h"

namespace kestrel::load {

// Every kind but kUpload sets or clears one flag. The state file stores these values.
enum class WriteKind : std::uint16_t {
  kDelete = 0,         // subject: image.
  kDelist = 1,         // subject: product.
  kSuspend = 2,        // subject: merchant.
  kBlockBuyer = 3,     // subject: merchant; argument: buyer.
  kApproveBuyer = 4,   // subject: merchant; argument: buyer.
  kExcludeRegion = 5,  // subject: merchant; argument: index into synthetic::kRegions.
  kUpload = 6,         // subject: first image; argument: image count.
};

struct CatalogWrite {
  WriteKind kind = WriteKind::kUpload;
  std::uint64_t subject = 0;
  std::uint64_t argument = 0;
  bool clears_flag = false;  // Relists, reinstates, unblocks, revokes or includes.

  bool operator==(const CatalogWrite&) const = default;
};

}  // namespace kestrel::load

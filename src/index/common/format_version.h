#pragma once

#include <cstdint>

#include "base/tier.h"

namespace kestrel::index {

// The versions of the index files that this release writes. It serves older files as they are,
// and the controller has them rebuilt in the background.
inline constexpr PerTier<std::uint32_t> kFormatVersion = {3, 2};

}  // namespace kestrel::index
